"""Ends a seed that takes too long, and says what it was waiting for."""

from __future__ import annotations

import signal
import sys
import threading
import time
import traceback
from pathlib import Path
from types import FrameType

from tests import harness

from .target import Broken

TESTS = str(Path(harness.__file__).parent)
# Longer than any one wait of the harness, whose own message says more. The slowest step, a restore, takes about
# a minute on one core.
LONGEST_STEP_S = 4 * harness.PATIENCE_S
# A table takes 10 to 20 s on one core, on average.
SLOWEST_PACE_S_A_TABLE = harness.PATIENCE_S


def waits() -> str:
    """Where each thread is within the tests' code, outermost call first."""
    lines = []
    for frame in sys._current_frames().values():
        ours = [each for each in traceback.extract_stack(frame) if each.filename.startswith(TESTS)]
        if ours := [each for each in ours if each.filename != __file__]:
            lines.append(f"{' > '.join(each.name for each in ours)}: {ours[-1].line}")
    return "".join(f"\n  waiting   {line}" for line in sorted(set(lines)))


class Watchdog:
    """Raises Broken in the main thread, wherever that is, once a step or the whole seed is overdue."""

    def __init__(self, step_s: float, seed_s: float) -> None:
        assert threading.current_thread() is threading.main_thread()
        self._step_s, self._seed_s, self._end = step_s, seed_s, time.monotonic() + seed_s
        self._overdue = ""
        signal.signal(signal.SIGALRM, self._bark)

    def next_step(self) -> None:
        left_s = self._end - time.monotonic()
        whole = left_s < self._step_s
        self._overdue = f"the seed took over {self._seed_s:g} s" if whole else f"a step took over {self._step_s:g} s"
        signal.setitimer(signal.ITIMER_REAL, max(min(left_s, self._step_s), 1e-6))

    def stop(self) -> None:
        signal.setitimer(signal.ITIMER_REAL, 0)

    def _bark(self, _signal: int, _frame: FrameType | None) -> None:
        raise Broken(self._overdue + waits())
