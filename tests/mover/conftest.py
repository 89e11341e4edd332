from collections.abc import AsyncIterator
from pathlib import Path

import pytest

from tests.mover.rig import Rig


@pytest.fixture
def bare_rig(tmp_path: Path) -> Rig:
    """A square. A file that wants another backbone replaces this."""
    return Rig(tmp_path, "a-b a-c b-d c-d")


@pytest.fixture
async def idle_rig(bare_rig: Rig) -> AsyncIterator[Rig]:
    """With its leader running, and no mover started."""
    await bare_rig.start_leader()
    yield bare_rig
    await bare_rig.close()


@pytest.fixture
async def rig(idle_rig: Rig) -> Rig:
    await idle_rig.start(*idle_rig.sites)
    return idle_rig
