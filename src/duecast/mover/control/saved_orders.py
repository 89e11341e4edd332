"""The last orders, kept on disk with the leader's clock, so that a mover that restarts goes on without a controller."""

import time
from pathlib import Path

import msgspec
from msgspec.structs import replace

from duecast.model.orders import Orders
from duecast.mover.protocol import decode, encode

_BOOT_ID = Path("/proc/sys/kernel/random/boot_id")


class _Saved(msgspec.Struct):
    orders: Orders
    ahead_s: float
    """How far the leader's clock was ahead of this machine's date."""
    boot: str = ""
    booted_s: float = 0.0
    """When that boot of the machine was, on the leader's clock."""


def _uptime_s() -> float:
    return time.clock_gettime(time.CLOCK_BOOTTIME)


def _boot() -> str:
    return _BOOT_ID.read_text() if _BOOT_ID.exists() else ""


def pack(orders: Orders, leader_s: float) -> bytes:
    return encode(_Saved(orders, leader_s - time.time(), booted_s=leader_s - _uptime_s(), boot=_boot()))


def unpack(data: bytes) -> Orders:
    """Their clock is brought up to now. The date may have been set meanwhile, so it counts only after a reboot."""
    saved = decode(msgspec.msgpack.Decoder(_Saved), data)
    same_boot = saved.boot and saved.boot == _boot()
    return replace(saved.orders, clock_s=saved.booted_s + _uptime_s() if same_boot else time.time() + saved.ahead_s)
