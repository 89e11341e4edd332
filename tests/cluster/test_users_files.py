"""Users edit, copy, publish and delete files where Duecast works. Complete stays true, and nothing of theirs is lost.

All goes through the API or the command line, on one cluster: `a` publishes, `b` has one mover, and `c` has two.
"""

import os
import random
import re
import shutil
import tomllib
from collections.abc import Callable, Iterator
from contextlib import ExitStack
from pathlib import Path

import pytest
import tomli_w

from duecast.audit.trees import digest_tree
from duecast.lab import Lab
from duecast.model.api import RequestView, Submission
from duecast.model.dataset import Dataset
from duecast.model.errors import Invalid
from duecast.model.settings import Settings
from tests.cli.running import Shell
from tests.cluster.fixtures import Labs, backbone, eventually
from tests.cluster.witness import events
from tests.mover.trees import TWINS, twin

pytestmark = pytest.mark.cluster

Edit = Callable[[Path], object]
PRECIOUS = "a week of somebody's work"


@pytest.fixture(scope="module")
def lab(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Lab]:
    """Each site's root is its whole disk, so that what lies in its store can be published too."""
    with ExitStack() as ending:
        lab = Labs(tmp_path_factory.mktemp("users-files"), ending).make(
            backbone("a-b a-c", rate_bps=10**8),
            Settings(slot_s=4, chunk_bytes=125_000),
            shaped=False,
            controllers=1,
            members=1,
            movers={"c": 2},
        )
        file = tomllib.loads(lab.layout.daemons_file.read_text())
        for site in file["sites"]:
            site["roots"] = [str(lab.layout.disk(site["name"]))]
        lab.layout.daemons_file.write_text(tomli_w.dumps(file))
        lab.reread_cluster_file()
        lab.start()
        yield lab
        lab.raise_if_crashed()


@pytest.fixture
def name(request: pytest.FixtureRequest) -> str:
    """A dataset's name that no other test uses."""
    return f"set-{random.Random(request.node.name).getrandbits(32):x}"


def model(top: Path) -> Path:
    for folder in "empty", "conf":
        (top / folder).mkdir(parents=True)
    (top / "weights").write_bytes(random.Random(1).randbytes(400_000))
    (top / "conf" / "settings").write_text("{}")
    (top / "run").write_text("#!/bin/sh")
    (top / "run").chmod(0o755)
    (top / "latest").symlink_to("weights")
    return top


def cp_a(source: Path, target: Path) -> Path:
    return shutil.copytree(source, target, symlinks=True)


def submit(lab: Lab, dataset: Dataset, *sites: str) -> RequestView:
    return lab.client.submit(Submission(dataset=dataset.id, destinations=sites, within_s=60))


def deliver(lab: Lab, dataset: Dataset, *sites: str) -> list[Path]:
    """Returns where each site says that the copy is."""
    assert lab.client.wait(submit(lab, dataset, *sites), timeout_s=40).state == "complete"
    checks = [lab.client.verify(dataset.id, site) for site in sites]
    assert not any(check.damaged_chunks for check in checks)
    return [Path(check.path) for check in checks]


def remove(lab: Lab, dataset: Dataset, site: str) -> None:
    Shell(lab.environment()).run(f"remove {dataset.id} --at {site} --yes")


def append(path: Path) -> None:
    with path.open("a") as file:
        file.write(PRECIOUS)


def swap(path: Path, make: Edit) -> None:
    shutil.rmtree(path) if path.is_dir() and not path.is_symlink() else path.unlink()
    make(path)


def folder_with_work(path: Path) -> None:
    path.mkdir()
    (path / "work").write_text(PRECIOUS)


def holds_the_work(top: Path) -> bool:
    return any(PRECIOUS.encode() in path.read_bytes() for path in top.rglob("*") if path.is_file())


EDITS: dict[str, Edit] = {
    "appended to": lambda top: append(top / "weights"),
    "link deleted": lambda top: (top / "latest").unlink(),
    "link retargeted": lambda top: swap(top / "latest", lambda path: path.symlink_to("run")),
    "empty folder removed": lambda top: (top / "empty").rmdir(),
    "mode changed": lambda top: (top / "run").chmod(0o644),
    "file swapped for a link": lambda top: swap(top / "run", lambda path: path.symlink_to("weights")),
    "file swapped for a folder": lambda top: swap(top / "run", folder_with_work),
    "folder swapped for a file": lambda top: swap(top / "empty", lambda path: path.write_text(PRECIOUS)),
    "file added": lambda top: (top / "notes").write_text(PRECIOUS),
    "file added below": lambda top: (top / "empty" / "notes").write_text(PRECIOUS),
}


def ask_for_all(lab: Lab, datasets: dict[str, Dataset]) -> None:
    """At both destinations, and all at once, to save time."""
    for what, request in [(what, submit(lab, dataset, "b", "c")) for what, dataset in datasets.items()]:
        assert lab.client.wait(request, timeout_s=40).state == "complete", what


@pytest.mark.parametrize("verified_first", [False, True])
def test_a_tree_that_was_published_at_the_destination_and_edited_since_is_not_the_copy(
    lab: Lab, name: str, verified_first: bool
) -> None:
    source, datasets, edited = model(lab.layout.root("a") / name), {}, {}
    for number, (what, edit) in enumerate(EDITS.items()):
        for site in "bc":
            there = cp_a(source, lab.layout.root(site) / f"{name}-{number}")
            same = lab.client.publish(site, there)
            edit(there)
            edited[there] = digest_tree(there)
            assert not verified_first or lab.client.verify(same.id, site).damaged_chunks, what
        datasets[what] = lab.client.publish("a", source, same.name)
        assert datasets[what] == same
    ask_for_all(lab, datasets)
    for what, dataset in datasets.items():
        for site in "bc":
            assert digest_tree(Path(lab.client.verify(dataset.id, site).path)) == digest_tree(source), what
    assert edited == {there: digest_tree(there) for there in edited}


def test_an_edited_replica_is_repaired_and_nothing_that_a_user_wrote_is_deleted(lab: Lab, name: str) -> None:
    source = model(lab.layout.root("a") / name)
    datasets = {what: lab.client.publish("a", source, f"{name}-{number}") for number, what in enumerate(EDITS)}
    ask_for_all(lab, datasets)
    had_work = {}
    for what, dataset in datasets.items():
        for site in "bc":
            EDITS[what](replica := lab.layout.replica(site, dataset))
            had_work[what] = holds_the_work(replica)
    ask_for_all(lab, datasets)
    for what, dataset in datasets.items():
        for site in "bc":
            places = lab.layout.store(site).rglob(dataset.folder)
            assert any(map(holds_the_work, places)) == had_work[what], what
            for added in (replica := lab.layout.replica(site, dataset)).rglob("notes"):
                added.unlink()
            assert digest_tree(replica) == digest_tree(source), what


@pytest.mark.parametrize("site", "bc")
def test_what_a_user_put_in_a_replica_stays_there_through_a_repair_and_a_removal(
    lab: Lab, name: str, site: str
) -> None:
    source = model(lab.layout.root("a") / name)
    dataset = lab.client.publish("a", source)
    (replica,) = deliver(lab, dataset, site)
    (replica / "conf" / "notes").write_text(PRECIOUS)
    folder_with_work(replica / "tuned")
    tuned = lab.client.publish(site, replica / "tuned", f"{name}-tuned")
    (replica / "weights").unlink()
    assert deliver(lab, dataset, site) == [replica]
    assert (replica / "weights").read_bytes() == (source / "weights").read_bytes()
    remove(lab, dataset, site)
    eventually(lambda: not (replica / "weights").exists(), 20, "the removal")
    left = sorted(str(path.relative_to(replica)) for path in replica.rglob("*"))
    assert left == ["conf", "conf/notes", "tuned", "tuned/work"]
    assert (deliver(lab, tuned, "a")[0] / "work").read_text() == PRECIOUS


def test_a_removal_deletes_only_what_landed_and_the_folder_can_be_used_again(lab: Lab, name: str) -> None:
    source = model(lab.layout.root("a") / name)
    dataset = lab.client.publish("a", source)
    (replica,) = deliver(lab, dataset, "b")
    (replica / "notes").write_text("notes")
    append(replica / "run")
    remove(lab, dataset, "b")
    eventually(lambda: [path.name for path in replica.glob("*")] == ["notes"], 20, "the removal")
    assert any(map(holds_the_work, lab.layout.store("b").rglob(dataset.folder)))
    assert deliver(lab, dataset, "b") == [replica]
    (replica / "notes").unlink()
    assert digest_tree(replica) == digest_tree(source)


def test_a_replica_that_was_edited_and_published_is_neither_repaired_nor_removed(lab: Lab, name: str) -> None:
    source = model(lab.layout.root("a") / name)
    dataset = lab.client.publish("a", source)
    (replica,) = deliver(lab, dataset, "b")
    append(replica / "weights")
    second, edited = lab.client.publish("b", replica, f"{name}-2"), digest_tree(replica)
    (elsewhere,) = deliver(lab, dataset, "b")
    assert digest_tree(elsewhere) == digest_tree(source)
    remove(lab, dataset, "b")
    eventually(lambda: not elsewhere.exists(), 20, "the removal")
    assert digest_tree(deliver(lab, second, "a")[0]) == edited


@pytest.mark.parametrize("path", ["..", ".", "replicas", "scrap", "datasets"])
def test_the_store_itself_cannot_be_published(lab: Lab, path: str) -> None:
    with pytest.raises(Invalid, match="store"):
        lab.client.publish("b", lab.layout.store("b") / path)


@pytest.mark.parametrize("site", "bc")
def test_two_datasets_whose_names_and_short_ids_agree_land_apart(lab: Lab, site: str) -> None:
    sources = [twin(lab.layout.root("a") / f"twin-{site}-{content}", content) for content in TWINS]
    one, other = (lab.client.publish("a", source, "twin") for source in sources)
    assert (one.folder, one.id != other.id) == (other.folder, True)
    (first,), (second,) = deliver(lab, one, site), deliver(lab, other, site)
    assert first == lab.layout.replica(site, one)
    assert [(replica / "number").read_text() for replica in (first, second)] == list(TWINS)
    lab.daemons.restart(site)
    lab.wait_ready()
    remove(lab, one, site)
    eventually(lambda: not first.exists(), 20, "the removal")
    assert deliver(lab, other, site) == [second]


@pytest.mark.parametrize("site", "ac")
def test_a_tree_that_is_published_from_two_places_survives_the_loss_of_either(lab: Lab, name: str, site: str) -> None:
    expected, requests = digest_tree(model(lab.layout.root(site) / name)), {}
    harms: list[Edit] = [shutil.rmtree, lambda top: (top / "weights").write_bytes(bytes(400_000))]
    for number, (harm, harmed) in enumerate((harm, harmed) for harm in harms for harmed in (0, 1)):
        places = [cp_a(lab.layout.root(site) / name, lab.layout.root(site) / f"{name}-{number}-{n}") for n in (0, 1)]
        (dataset,) = {lab.client.publish(site, place, f"{name}-{number}") for place in places}
        harm(places[harmed])
        requests[dataset] = submit(lab, dataset, "b")
    for dataset, request in requests.items():
        assert lab.client.wait(request, timeout_s=40).state == "complete"
        assert digest_tree(lab.layout.replica("b", dataset)) == expected
        assert not lab.client.verify(dataset.id, site).damaged_chunks
    assert not {event.request for event in events(lab, "will_miss")} & {request.id for request in requests.values()}


def test_publishing_an_intact_twin_does_not_pass_off_a_damaged_replica(lab: Lab, name: str) -> None:
    source = model(lab.layout.root("a") / name)
    dataset = lab.client.publish("a", source)
    (replica,) = deliver(lab, dataset, "b")
    (replica / "weights").unlink()
    lab.client.publish("b", cp_a(source, lab.layout.root("b") / name))
    lab.client.publish("a", source)
    deliver(lab, dataset, "b")
    assert digest_tree(replica) == digest_tree(source)


def snapshot(top: Path) -> Path:
    """As in Hugging Face's cache."""
    (top / "blobs" / "tokenizer").mkdir(parents=True)
    (top / "blobs" / "b1").write_bytes(random.Random(1).randbytes(300_000))
    (top / "blobs" / "tokenizer" / "words").write_text("words")
    (top / "blobs" / "tokenizer" / "same").symlink_to("words")
    (snapshot := top / "snapshots" / "main").mkdir(parents=True)
    (snapshot / "config").write_text("{}")
    links = {"model.safetensors": "../../blobs/b1", "tokenizer": f"{top}/blobs/tokenizer", "inside": "config"}
    for link, target in links.items():
        (snapshot / link).symlink_to(target)
    return snapshot


@pytest.mark.parametrize(("source", "site"), ["ab", "ca"])
def test_links_that_leave_the_tree_are_refused_unless_they_are_to_be_kept_or_followed(
    lab: Lab, name: str, source: str, site: str
) -> None:
    shell, top = Shell(lab.environment()), snapshot(lab.layout.root(source) / name)
    command = f"copy {source}:{top} --to {site} --within 1m --name {name}"
    assert re.search(r"'model\.safetensors' -> '\.\./\.\./blobs/b1'.*--symlinks", shell.error(command))

    def land(line: str) -> Path:
        shell.run(line)
        return lab.layout.replica(site, lab.client.dataset(name).dataset)

    assert digest_tree(land(f"{command} --symlinks keep")) == digest_tree(top)
    replica = land(f"{command} --symlinks follow")
    assert sorted(path.name for path in replica.rglob("*") if path.is_symlink()) == ["inside", "same"]
    assert (replica / "tokenizer" / "same").read_text() == "words"
    alone = land(f"copy {source}:{top}/model.safetensors --to {site} --within 1m --name {name}")
    for landed in replica, alone:
        assert (landed / "model.safetensors").read_bytes() == (top / "model.safetensors").read_bytes()


@pytest.mark.parametrize(
    ("links", "leaves"),
    [
        ({"link": "/etc/passwd"}, True),
        ({"link": "{top}/weights"}, True),
        ({"link": ".."}, True),
        ({"link": "../{name}/weights"}, True),
        ({"link": "missing/../../weights"}, True),
        ({"conf/up": "..", "link": "conf/up/../weights"}, True),
        ({"here": ".", "link": "here/here/.."}, True),
        ({"conf/up": "..", "link": "conf/up/conf/../weights"}, False),
        ({"link": "nowhere", "other": "weights/below"}, False),
        ({"link": "other", "other": "link"}, False),
    ],
)
def test_a_link_is_judged_by_where_it_really_leads(lab: Lab, name: str, links: dict[str, str], leaves: bool) -> None:
    top = model(lab.layout.root("a") / name)
    for link, target in links.items():
        (top / link).symlink_to(target.format(top=top, name=name))
    if leaves:
        with pytest.raises(Invalid, match=r"the link 'link' -> .* leaves the tree"):
            lab.client.publish("a", top)
    else:
        lab.client.publish("a", top)


@pytest.mark.parametrize(
    ("target", "why"),
    [
        ("/etc/passwd", "outside this site's roots"),
        ("../hop", "outside this site's roots"),
        ("../../../store/lock", "store"),
        ("../nothing", "leads nowhere"),
        ("../loop", "leads nowhere"),
        ("..", "loop"),
        ("../pipe", "not a file"),
    ],
)
def test_a_link_is_not_followed_to_what_cannot_be_published(lab: Lab, name: str, target: str, why: str) -> None:
    top = model(lab.layout.root("a") / name / "a-tree")
    (top / "link").symlink_to(target)
    (top.parent / "hop").symlink_to("/etc/passwd")
    (top.parent / "loop").symlink_to("loop")
    os.mkfifo(top.parent / "pipe")
    with pytest.raises(Invalid, match=why):
        lab.client.publish("a", top, symlinks="follow")
