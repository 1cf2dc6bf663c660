"""Spreads work over forked processes, which see the record without its being sent to them."""

import multiprocessing
import os
from collections.abc import Callable, Sequence
from concurrent.futures import ProcessPoolExecutor
from typing import Any, TypeVar

MOST_PROCESSES = 8

Outcome = TypeVar("Outcome")

_work: list[Callable[[int], Any]] = []  # In a child, its one function.


def _call(number: int) -> Any:
    return _work[0](number)


def forked_map(work: Callable[[int], Outcome], numbers: Sequence[int]) -> list[Outcome]:
    processes = min(MOST_PROCESSES, len(os.sched_getaffinity(0)), len(numbers))
    if processes < 2:
        return [work(number) for number in numbers]
    with ProcessPoolExecutor(processes, multiprocessing.get_context("fork"), _work.append, (work,)) as pool:
        return list(pool.map(_call, numbers))
