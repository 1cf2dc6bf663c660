"""What `./dev test` prints."""

import re
import time
from collections.abc import Mapping, Sequence
from pathlib import Path

from .step import Outcome, Running, Step, Verdict

# The lines in which ctest, pytest, clang-tidy and the differential test name their failures and count their tests.
CLOSING = re.compile(
    r"\d+% tests passed|\s+\d+ - \S+ \(|(FAILED|ERROR) |\d+ [a-z]+.* in [\d.]+s|seeds \d|clang-tidy: \d+ findings"
)
# How far ninja, pytest and ctest say that they are.
PROGRESS = re.compile(r"^\[(\d+/\d+)\]|\[ *(\d+%)\]$|^ *(\d+/\d+) Test", re.MULTILINE)
PROGRESS_EVERY_S = 60
# On CI the logs are gone afterwards, so this must do to find the cause.
SHOWN_LINES = 1000


class Report:
    def __init__(self, logs: Path) -> None:
        self._logs = logs
        self._began = self._last_progress = time.monotonic()
        self._starts: dict[str, str] = {}

    def log(self, step: Step) -> Path:
        return self._logs / f"{step.name}.log"

    def _text(self, step: Step) -> str:
        return self.log(step).read_text(errors="replace")

    def _clock(self) -> str:
        return "{:2}:{:02}".format(*divmod(int(time.monotonic() - self._began), 60))

    def _say(self, text: str) -> None:
        print(f"[{self._clock()}] {text}\n", end="", flush=True)

    def started(self, step: Step) -> None:
        self._starts[step.name] = self._clock().strip()
        self._say(f"{step.name} starts")

    def failure(self, step: Step, line: str) -> None:
        self._say(f"{step.name}: {line[:400]}")

    def ended(self, step: Step, outcome: Outcome) -> None:
        text = self._describe(step, outcome)
        if outcome.verdict == Verdict.FAILED:
            text += f". The end of {self.log(step)}:"
            text += "".join(f"\n  | {line[:2000]}" for line in self._text(step).splitlines()[-SHOWN_LINES:])
        self._say(text)

    def progress(self, running: Sequence[Running], waiting: Sequence[Step]) -> None:
        if not running or time.monotonic() < self._last_progress + PROGRESS_EVERY_S:
            return
        self._last_progress = time.monotonic()
        states = []
        for each in running:
            marks = PROGRESS.findall(self._text(each.step))
            states.append(f"{each.step.name} {''.join(marks[-1])}" if marks else each.step.name)
        self._say(f"running: {', '.join(states)}; {len(waiting)} to start")

    def _describe(self, step: Step, outcome: Outcome) -> str:
        if outcome.verdict == Verdict.NOT_RUN:
            return f"{step.name}: {outcome.verdict}, since it needs {' and '.join(step.after)}"
        times = f"{outcome.seconds:.0f} s from {self._starts[step.name]}, with {outcome.cpu_s:.0f} s of CPU"
        return f"{step.name}: {outcome.verdict} in {times}"

    def summary(self, steps: Sequence[Step], outcomes: Mapping[str, Outcome], jobs: int) -> None:
        print(f"\n==> Summary, after {time.monotonic() - self._began:.0f} s with {jobs} jobs; logs are in {self._logs}")
        for step in steps:
            print(self._describe(step, outcomes[step.name]))
            if outcomes[step.name].verdict != Verdict.NOT_RUN:
                for line in filter(CLOSING.match, self._text(step).splitlines()):
                    print(line[:400])
        failed = [step.name for step in steps if outcomes[step.name].verdict != Verdict.PASSED]
        print(f"Not passed: {', '.join(failed)}" if failed else f"All {len(steps)} steps passed")
