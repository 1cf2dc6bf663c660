"""Starts each step, in the order given, as soon as those before it have passed and its lane has room."""

import signal
from collections.abc import Sequence
from concurrent.futures import FIRST_COMPLETED, Future, ThreadPoolExecutor, wait
from dataclasses import dataclass
from functools import partial

from . import processes
from .report import Report
from .step import Lane, Outcome, Running, Step, Verdict

# With fewer jobs, steps run in turn.
MANY_JOBS = 8
# The busiest timed test keeps two workers of each of three nodes spinning. Their loops and the clients need cores too.
TIMED_CORES = 8
# How long interrupted tests get to stop their clusters.
INTERRUPT_GRACE_S = 20


@dataclass(frozen=True)
class Machine:
    jobs: int
    cores: set[int]
    # Lets compilers and sweeps go on while other work fills the machine. It is off because they then take time from the
    # clusters under test, which the idle class does not. journal/quick-tests.md has a run that needed it.
    niceness: int | None = None

    @property
    def timed_cores(self) -> set[int]:
        """None if too few would be left: then a timed step runs alone."""
        enough = min(self.jobs, len(self.cores)) >= 2 * TIMED_CORES
        return set(sorted(self.cores)[-TIMED_CORES:]) if enough else set()

    def priority(self, step: Step) -> list[str]:
        """The words before its command. The kernel takes a core from the idle class when another process wakes."""
        if step.lane in (Lane.LIVE, Lane.TIMED):
            return []
        return ["chrt", "--idle", "0"] if self.niceness is None else ["nice", f"-n{self.niceness}"]

    def has_room(self, step: Step, running: Sequence[Step]) -> bool:
        alone = not self.timed_cores and any(each.lane == Lane.TIMED for each in (step, *running))
        if self.jobs < MANY_JOBS or alone:
            return not running
        widths = [each.width for each in running if each.lane == step.lane]
        return not widths or (step.lane == Lane.LIVE and sum(widths) + step.width <= self.jobs)


class Graph:
    def __init__(self, steps: Sequence[Step], machine: Machine, report: Report) -> None:
        for index, step in enumerate(steps):
            assert {*step.after} <= {each.name for each in steps[:index]}, f"{step.name} comes before what it needs"
        self._waiting = list(steps)
        self._machine, self._report = machine, report
        self._running: dict[Future[Outcome], Running] = {}
        self._outcomes: dict[str, Outcome] = {}
        self._shared_cores = machine.cores

    def run(self) -> dict[str, Outcome]:
        """A failure holds back only the steps that need what failed."""
        with ThreadPoolExecutor(len(self._waiting)) as followers:
            try:
                while self._waiting or self._running:
                    self._start_what_is_ready(followers)
                    for future in wait(self._running, timeout=1, return_when=FIRST_COMPLETED).done:
                        self._end(self._running.pop(future).step, future.result())
                    self._share_cores()
                    self._report.progress(list(self._running.values()), self._waiting)
            finally:
                for number in (signal.SIGINT, signal.SIGKILL):
                    for each in self._running.values():
                        each.send(number)
                    wait(self._running, timeout=INTERRUPT_GRACE_S)
        return self._outcomes

    def _start_what_is_ready(self, followers: ThreadPoolExecutor) -> None:
        for step in list(self._waiting):
            verdicts = [self._outcomes[name].verdict for name in step.after if name in self._outcomes]
            running = [each.step for each in self._running.values()]
            if any(verdict != Verdict.PASSED for verdict in verdicts):
                self._waiting.remove(step)
                self._end(step, Outcome(Verdict.NOT_RUN))
            elif len(verdicts) == len(step.after) and self._machine.has_room(step, running):
                self._waiting.remove(step)
                own_cores = self._machine.timed_cores if step.lane == Lane.TIMED else None
                cores = own_cores or self._shared_cores
                started = Running(step, cores, self._machine.priority(step), self._report.log(step))
                self._running[followers.submit(started.follow, partial(self._report.failure, step))] = started
                self._share_cores()
                self._report.started(step)

    def _end(self, step: Step, outcome: Outcome) -> None:
        self._outcomes[step.name] = outcome
        self._report.ended(step, outcome)

    def _share_cores(self) -> None:
        """Keeps all else off the timed cores for as long as a timed step runs."""
        others = [each for each in self._running.values() if each.step.lane != Lane.TIMED]
        cores = self._machine.cores - (self._machine.timed_cores if len(others) < len(self._running) else set())
        if cores != self._shared_cores:
            for each in others * 2:  # The second pass finds what was being started during the first.
                processes.move_family(each.process.pid, self._shared_cores, cores)
            self._shared_cores = cores
