"""A leader that compiles a kernel answers nothing, and makes no deadline check, for seconds."""

import subprocess
import sys
from pathlib import Path

from numba.core.dispatcher import Dispatcher

from duecast.controller.state_machine import warm_up
from tests.seeded.trial import run_trial


def compiled() -> set[tuple[str, str, str]]:
    modules = [module for name, module in sys.modules.items() if name.startswith("duecast.")]
    kernels = [each for module in modules for each in vars(module).values() if isinstance(each, Dispatcher)]
    return {
        (each.py_func.__module__, each.py_func.__name__, str(types)) for each in kernels for types in each.signatures
    }


def print_what_the_warm_up_misses() -> None:
    warm_up()
    warm = compiled()
    assert warm
    for seed in range(20):
        run_trial(seed)
    for late in sorted(compiled() - warm):
        print(*late)


def test_no_kernel_is_compiled_after_the_warm_up() -> None:
    """In a process of its own, since other tests have compiled everything in this one."""
    script = f"from {__name__} import *; print_what_the_warm_up_misses()"
    assert not subprocess.check_output([sys.executable, "-c", script], cwd=Path(__file__).parents[3], text=True)
