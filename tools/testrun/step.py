"""One command of the graph, with its log, and what makes it fail."""

import contextlib
import enum
import os
import re
import shutil
import signal
import subprocess
import time
from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass, field
from pathlib import Path

from . import processes

# How ninja, clang, ctest, pytest and the runners of seeds name a failure when it happens.
FAILURE = re.compile(
    r"^(FAILED|ERROR)\b|^\S+: (fatal )?error: |\*\*\*(Failed|Timeout|Exception|Not Run)|^seed \d+ FAILED"
)
# How long a node may take to end after its test has.
LEFTOVER_GRACE_S = 30.0


class Lane(enum.Enum):
    """What a step needs of the machine."""

    COMPILE = enum.auto()  # Much CPU and memory, at no particular time.
    COMPUTE = enum.auto()  # Much CPU and little memory, at no particular time.
    LIVE = enum.auto()  # It has real timers, so it needs a core as soon as it asks for one.
    TIMED = enum.auto()  # It compares times, so it needs cores that nothing else uses.


@dataclass(frozen=True)
class Step:
    name: str
    lane: Lane
    command: Sequence[str]
    after: Sequence[str] = ()
    width: int = 1  # The jobs that it takes of the live lane.
    environment: Mapping[str, str] = field(default_factory=dict)
    # Kept only after a failure. A process that still names it when the command has ended fails the step.
    scratch: Path | None = None
    # Nodes run in the background, so sanitizers report to files here, and any one fails the step.
    reports: Path | None = None


class Verdict(enum.StrEnum):
    PASSED = "passed"
    FAILED = "FAILED"
    NOT_RUN = "NOT RUN"


@dataclass(frozen=True)
class Outcome:
    verdict: Verdict
    seconds: float = 0
    cpu_s: float = 0  # Without that of nodes, which nobody waits for.


class Running:
    """A step's process. One thread calls `follow`, and any may call the rest."""

    def __init__(self, step: Step, cores: set[int], priority: Sequence[str], log: Path) -> None:
        self.step, self.log, self.began = step, log, time.monotonic()
        for folder in filter(None, (step.scratch, step.reports)):
            folder.mkdir(parents=True)
        # It inherits this thread's cores, so it has them before anyone may move it.
        own_cores = os.sched_getaffinity(0)
        os.sched_setaffinity(0, cores)
        self.process = subprocess.Popen(
            ["env", *priority, *step.command],
            env={**os.environ, "PYTHONUNBUFFERED": "1", **step.environment},
            stdin=subprocess.DEVNULL,
            stdout=(output := log.open("wb")),
            stderr=subprocess.STDOUT,
            process_group=0,
        )
        os.sched_setaffinity(0, own_cores)
        output.close()

    def send(self, number: signal.Signals) -> None:
        if self.process.returncode is None:
            with contextlib.suppress(ProcessLookupError):
                os.killpg(self.process.pid, number)

    def follow(self, on_failure: Callable[[str], None]) -> Outcome:
        """Waits for the end, and passes on each line that names a failure as soon as it is written."""
        unfinished, ended = "", 0
        with self.log.open(errors="replace") as log:
            while not ended:
                time.sleep(0.1)
                ended, status, usage = os.wait4(self.process.pid, os.WNOHANG)
                *lines, unfinished = (unfinished + log.read()).split("\n")
                for line in filter(FAILURE.search, lines):
                    on_failure(line)
        self.process.returncode = os.waitstatus_to_exitcode(status)
        complaints = self._end_leftovers() + self._read_reports()
        passed = status == 0 and not complaints
        if self.step.scratch and passed:
            shutil.rmtree(self.step.scratch, ignore_errors=True)
        elif self.step.scratch:
            complaints.append(f"The tests' files are in {self.step.scratch}")
        with self.log.open("a") as log:
            log.writelines(f"{line}\n" for line in complaints)
        verdict = Verdict.PASSED if passed else Verdict.FAILED
        return Outcome(verdict, time.monotonic() - self.began, usage.ru_utime + usage.ru_stime)

    def _end_leftovers(self) -> list[str]:
        if not self.step.scratch:
            return []
        deadline = time.monotonic() + LEFTOVER_GRACE_S
        while (left := processes.naming(self.step.scratch)) and time.monotonic() < deadline:
            time.sleep(0.2)
        for pid in left:
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, signal.SIGKILL)
        return [f"ERROR The tests left process {pid} running: {command}" for pid, command in left.items()]

    def _read_reports(self) -> list[str]:
        reports = sorted(self.step.reports.iterdir()) if self.step.reports else []
        return [f"{file.read_text(errors='replace')}\nERROR A sanitizer wrote {file}" for file in reports]
