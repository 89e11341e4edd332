import time
from pathlib import Path

import pytest

from duecast.model.orders import Orders
from duecast.mover.control import saved_orders


@pytest.mark.parametrize(("boot", "clock_s"), [("first", 5000), ("second", 5300)])
def test_the_date_moves_the_saved_clock_only_across_a_reboot(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, boot: str, clock_s: float
) -> None:
    monkeypatch.setattr(saved_orders, "_BOOT_ID", tmp_path / "boot")
    (tmp_path / "boot").write_text("first")
    data, date = saved_orders.pack(Orders("a", 1, 1, 0.0, (), {}, ()), leader_s=5000), time.time
    (tmp_path / "boot").write_text(boot)
    monkeypatch.setattr(time, "time", lambda: date() + 300)
    assert saved_orders.unpack(data).clock_s == pytest.approx(clock_s, abs=30)
