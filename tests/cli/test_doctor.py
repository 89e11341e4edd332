import shutil
from datetime import UTC, datetime, timedelta
from pathlib import Path

import pytest

from duecast.cli.doctor import certificates
from duecast.cli.exits import Exit
from duecast.config import load_cluster
from duecast.net.certificates import DAEMON_LIFE
from tests.cli.running import Shell


@pytest.fixture(autouse=True)
def _set_up(shell: Shell) -> None:
    shell.run("certs")
    shell.run("token alice --add")


def troubles(shell: Shell, ends: Exit) -> list[str]:
    return [finding["detail"] for finding in shell.json("doctor --offline", ends) if finding["result"] != "ok"]


def test_the_documented_example_is_in_order(shell: Shell) -> None:
    assert troubles(shell, Exit.OK) == []


@pytest.mark.parametrize(
    ("right", "wrong", "told", "ends"),
    [
        ('b = "lon"', 'b = "lom"', "links[1].b: unknown site 'lom'", Exit.ERROR),
        ("ctl1.example.net:7380", "ctl1.example.net:7400", "listen on ctl1.example.net:7400", Exit.ERROR),
        ('sha256 = "', 'sha256 = "duecast_', "alice cannot sign in", Exit.ERROR),
        ('chunk = "1GB"', 'chunk = "10GB"', "make it 1.5 GB or less", Exit.OK),
        ("[policy]", "[policy]\ncongestion_prices = true", "congestion_prices has no effect", Exit.OK),
        ('a = "fra"\nb = "nyc"', 'a = "fra"\nb = "lon"', "only one link reaches nyc", Exit.OK),
    ],
)
def test_a_mistake_in_the_file_is_found(
    shell: Shell, example: Path, right: str, wrong: str, told: str, ends: Exit
) -> None:
    example.write_text(example.read_text().replace(right, wrong))
    (trouble,) = troubles(shell, ends)
    assert told in trouble


def test_mixed_up_and_exposed_certificates_are_found(shell: Shell, example: Path, tmp_path: Path) -> None:
    folder, other = tmp_path / "certificates", tmp_path / "other"
    other.mkdir()
    shell.run(f"certs --cluster {shutil.copy(example, other)}")
    for name in "site-ams.crt", "site-ams.key":
        shutil.copy(other / "certificates" / name, folder)
    shutil.copy(folder / "site-nyc.key", folder / "site-fra.key")
    (folder / "site-lon.key").chmod(0o644)

    assert troubles(shell, Exit.ERROR) == [
        "site-ams.crt was signed by another authority",
        "site-fra.key is missing, or is not the key of site-fra.crt",
        "every user can read site-lon.key",
    ]


@pytest.mark.parametrize(("days_left", "result"), [(40, "ok"), (20, "warning"), (-1, "failed")])
def test_expiry_is_foreseen(example: Path, days_left: int, result: str) -> None:
    then = datetime.now(UTC) + DAEMON_LIFE - timedelta(days=days_left)
    assert {finding.result for finding in certificates.check(load_cluster(example), then)} == {result}
