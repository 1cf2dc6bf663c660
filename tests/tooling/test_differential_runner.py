"""What a long run of the differential test rests on: a seed that hangs fails, and says where."""

from __future__ import annotations

import sys
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor

import pytest
from harness import ROOT

sys.path.insert(0, str(ROOT))

from tests.differential.target import Broken
from tests.differential.watchdog import Watchdog

# The watchdog takes the alarm signal.
pytestmark = pytest.mark.timeout(method="thread")


@pytest.fixture
def never() -> Iterator[threading.Event]:
    event = threading.Event()
    yield event
    event.set()


def test_a_step_that_hangs_fails_with_what_each_thread_waits_for(never: threading.Event) -> None:
    def read_an_answer() -> None:
        started.set()
        never.wait()

    started = threading.Event()
    answer = ThreadPoolExecutor(1).submit(read_an_answer)
    started.wait()
    with pytest.raises(Broken, match=r"a step took over 0\.5 s") as failure:
        Watchdog(step_s=0.5, seed_s=3600).next_step()
        answer.result()
    assert "read_an_answer: never.wait()" in str(failure.value)
    assert "answer.result()" in str(failure.value)


def test_a_seed_whose_steps_never_run_out_fails() -> None:
    watchdog = Watchdog(step_s=3600, seed_s=0.2)
    with pytest.raises(Broken, match=r"the seed took over 0\.2 s"):
        while True:
            watchdog.next_step()
            time.sleep(0.01)
