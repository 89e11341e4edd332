from pathlib import Path

import pytest

from duecast.config import load_cluster
from duecast.model.errors import Invalid

EXAMPLE = Path(__file__).parents[2] / "deploy" / "cluster.toml"


def test_units_become_numbers_and_a_link_may_have_hosts_of_its_own() -> None:
    cluster = load_cluster(EXAMPLE)
    assert (cluster.settings.slot_s, cluster.settings.chunk_bytes) == (300, 10**9)
    assert (cluster.topology.sites[1].disk_bps, cluster.space_bytes("fra")) == (16 * 10**9, 500 * 10**12)
    assert cluster.address_over_link("fra", "nyc") == ("10.9.0.1", 7401)
    assert cluster.address_over_link("fra", "ams") == ("mover.fra.example.net", 7401)


@pytest.mark.parametrize(
    ("right", "wrong", "field"),
    [
        ('slot = "5m"', 'slot = "5"', "settings.slot"),
        ('slot = "5m"', 'slots = "5m"', "slots"),
        ('name = "c2"', 'name = "c1"', "controllers[1].name"),
        ("ctl2.example.net:7380", "ctl2.example.net", "ledger.members[1].peer_address"),
        ("mover.lon.example.net:7401", "mover.lon.example.net:74010", "sites[2].address"),
        ('"2GB/s"', '"16Gbps"', "sites[1].disk_rate"),
        ('"500TB"', '"500"', "sites[1].space"),
        ('"/data"', '"s3://data"', "sites[0].s3"),
        ('"2Gbps"', '"2GB/s"', "links[2].rate"),
    ],
)
def test_a_mistake_names_its_field(tmp_path: Path, right: str, wrong: str, field: str) -> None:
    (path := tmp_path / "cluster.toml").write_text(EXAMPLE.read_text().replace(right, wrong))
    with pytest.raises(Invalid) as raised:
        load_cluster(path)
    assert field in raised.value.problem


def test_settings_that_no_longer_exist_are_accepted_and_change_nothing(tmp_path: Path) -> None:
    text = EXAMPLE.read_text().replace("[settings]", "[settings]\nelbow_room = 0.05")
    (path := tmp_path / "cluster.toml").write_text(text.replace("[policy]", "[policy]\ncongestion_prices = true"))
    assert load_cluster(path).settings == load_cluster(EXAMPLE).settings
