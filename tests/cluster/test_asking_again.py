"""Asking again is what a user does after deleting or editing a replica. Complete must then mean that it is right."""

import os
import shutil
from pathlib import Path

import pytest

from duecast.audit.trees import digest_tree
from duecast.model.api import Submission
from duecast.model.dataset import Dataset
from duecast.model.errors import Invalid
from tests.cluster.fixtures import Labs, backbone, publish_noise
from tests.cluster.witness import MB, events, recorded

pytestmark = pytest.mark.cluster


def change_a_byte_and_hide_it(replica: Path) -> None:
    before = (path := replica / "data.bin").stat()
    with path.open("r+b") as file:
        flipped = bytes([file.read(1)[0] ^ 1])
        file.seek(0)
        file.write(flipped)
    os.utime(path, ns=(before.st_atime_ns, before.st_mtime_ns))


def test_a_replica_is_checked_for_each_request_and_only_what_is_wrong_is_fetched(labs: Labs) -> None:
    lab = labs.start(backbone("a-r r-b", relays="r"), shaped=False, controllers=1, members=1)
    dataset = publish_noise(lab, "a", "data", MB)
    replica, original = lab.layout.replica("b", dataset), digest_tree(lab.layout.root("a") / "data")

    def chunks_fetched_by_asking() -> int:
        before = len(recorded(lab, "b", "transfer"))
        request = lab.client.submit(Submission(dataset=dataset.id, destinations=("b",), within_s=60))
        assert lab.client.wait(request, timeout_s=60).state == "complete"
        assert digest_tree(replica) == original
        return len(recorded(lab, "b", "transfer")) - before

    assert chunks_fetched_by_asking() == dataset.chunks
    assert chunks_fetched_by_asking() == 0
    change_a_byte_and_hide_it(replica)
    assert chunks_fetched_by_asking() == 1
    shutil.rmtree(replica)
    assert chunks_fetched_by_asking() == dataset.chunks
    lab.daemons.kill("b")
    lab.daemons.start("b")
    lab.wait_ready()
    change_a_byte_and_hide_it(replica)
    assert chunks_fetched_by_asking() == 1
    assert not events(lab, "will_miss")


def test_an_original_that_was_removed_or_lost_is_restored_from_a_replica(labs: Labs) -> None:
    lab = labs.start(backbone("a-b"), shaped=False, controllers=1, members=1)
    removed, deleted, edited = (publish_noise(lab, "a", name, MB) for name in ("removed", "deleted", "data"))
    digests = {dataset: digest_tree(lab.layout.root("a") / dataset.name) for dataset in (removed, deleted, edited)}

    def copy(dataset: Dataset, site: str) -> None:
        request = lab.client.submit(Submission(dataset=dataset.id, destinations=(site,), within_s=60))
        ended = lab.client.wait(request, timeout_s=60)
        assert (ended.state, [each.site for each in ended.destinations]) == ("complete", [site])
        assert digest_tree(lab.layout.replica(site, dataset)) == digests[dataset]

    for dataset in digests:
        copy(dataset, "b")
    with pytest.raises(Invalid, match="a is the source"):
        copy(removed, "a")

    lab.client.remove_replica(removed.id, "a")
    copy(removed, "a")

    shutil.rmtree(lab.layout.root("a") / deleted.name)
    change_a_byte_and_hide_it(lab.layout.root("a") / edited.name)
    as_edited = digest_tree(lab.layout.root("a") / edited.name)
    for dataset in deleted, edited:
        lab.client.verify(dataset.id, "a")
        copy(dataset, "a")
    assert digest_tree(lab.layout.root("a") / edited.name) == as_edited
    assert not events(lab, "will_miss")
