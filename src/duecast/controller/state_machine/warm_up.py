"""Compiling the kernels takes seconds, which must not fall on the first request or the first fault."""

from duecast.controller.state_machine.core import Core
from duecast.model.api import Caller, CapacityChange, Submission
from duecast.model.dataset import Dataset
from duecast.model.orders import Holding, Inventory
from duecast.model.settings import Settings
from duecast.model.topology import Link, Site, Topology


def warm_up() -> None:
    """Take a tiny cluster through a yes, a no and a repair.

    A kernel is compiled again for other types, or if an argument is left to its default. A test watches for both.
    """
    sites, caller = ("a", "b", "c"), Caller()
    topology = Topology(tuple(map(Site, sites)), (Link("a", "b", 8000), Link("b", "c", 8000), Link("a", "c", 8000)))
    core = Core(topology, Settings(slot_s=4, chunk_bytes=100), 1, {}, 0)
    datasets = [Dataset(str(size_bytes), "warm", size_bytes, 100) for size_bytes in (10_000, 10**6)]
    for dataset in datasets:
        core.publish(dataset, "a", caller, 0)
    for site in sites:
        held = {dataset.id: Holding(((0, dataset.chunks),), landed=True) for dataset in datasets if site == "a"}
        core.report(Inventory(site, "", 0, True, held, 10**9), 0)
    for change in CapacityChange("a", "b", 0, failure=True), CapacityChange("a", "c", 0, failure=True):
        while core.work(0):
            core.drain(0)
        for dataset in datasets:
            core.submit(Submission(dataset=dataset.id, destinations=("b", "c"), within_s=40), dataset.id, caller, 0)
        core.declare(change, caller, 0)
    while core.work(0):
        core.drain(0)
