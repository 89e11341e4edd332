"""A controller's decisions, as a state machine with no I/O and no clock. The daemon and the simulator both run it.

Commands and reports go in, each with the time. `drain` gives back what must be saved, and the events and orders that
may go out once it has been. Work that takes long, the replan, is done in small steps through `work`, so that a request
never waits behind it. Any prefix of the saved changes is a state from which a successor can carry on.

There is one way in which the state is built. A state machine begins by following: `apply` takes the ledger's changes,
all of them at a cold start and then batch by batch, and `report` takes standby inventories. It decides nothing and
saves nothing until `lead` is called, which is a cheap switch.
"""

from duecast.controller.state_machine.core import Core, Output
from duecast.controller.state_machine.warm_up import warm_up

__all__ = ["Core", "Output", "warm_up"]
