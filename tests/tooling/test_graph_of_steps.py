"""`./dev test` must neither lose a test nor miss a failure."""

import os
import sys
from pathlib import Path

import pytest
from harness import PATIENCE_S, eventually
from testrun import graph, processes, step
from testrun.graph import Graph, Machine
from testrun.report import Report
from testrun.stages import STAGES, Plan, select, stage_of
from testrun.step import Lane, Step, Verdict

CORES = os.sched_getaffinity(0)


def run(logs: Path, *steps: Step, jobs: int = 8) -> dict[str, Verdict]:
    outcomes = Graph(steps, Machine(jobs, CORES), report := Report(logs)).run()
    report.summary(steps, outcomes, jobs)
    return {name: outcome.verdict for name, outcome in outcomes.items()}


def bash(script: str) -> list[str]:
    return ["bash", "-ec", script]


@pytest.mark.parametrize("jobs", [1, 2, 32])
def test_a_failure_holds_back_only_what_needs_it(tmp_path: Path, capsys: pytest.CaptureFixture[str], jobs: int) -> None:
    verdicts = run(
        tmp_path,
        Step("a", Lane.COMPILE, bash("echo FAILED one; echo 1 failed, 2 passed in 0.1s; false")),
        Step("b", Lane.LIVE, ["true"], after=["a"]),
        Step("c", Lane.LIVE, ["true"], after=["b"]),
        Step("d", Lane.TIMED, ["true"]),
        Step("e", Lane.COMPUTE, bash("kill -KILL $$")),
        jobs=jobs,
    )
    assert [verdicts[name] for name in "abcde"] == ["FAILED", "NOT RUN", "NOT RUN", "passed", "FAILED"]
    live, summary = capsys.readouterr().out.split("==> Summary")
    assert "] a: FAILED one\n" in live
    assert "\n1 failed, 2 passed in 0.1s\n" in summary
    assert summary.endswith("Not passed: a, b, c, e\n")


def test_a_sanitizers_report_fails_a_step(tmp_path: Path) -> None:
    reporting = Step("a", Lane.LIVE, bash(f"echo a race > {tmp_path}/reports/tsan.1"), reports=tmp_path / "reports")
    assert run(tmp_path, reporting) == {"a": Verdict.FAILED}
    assert "a race" in (tmp_path / "a.log").read_text()


def test_a_process_that_is_left_fails_a_step_and_is_ended(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(step, "LEFTOVER_GRACE_S", 0)
    scratch = tmp_path / "scratch"
    command = bash(f"{sys.executable} -c 'import time; time.sleep(600)' {scratch}/node &")
    assert run(tmp_path, Step("a", Lane.LIVE, command, scratch=scratch)) == {"a": Verdict.FAILED}
    assert scratch.exists()
    eventually(lambda: not processes.naming(scratch), "the process to end")


@pytest.mark.skipif(len(CORES) < 2, reason="it divides the cores")
def test_a_timed_step_has_cores_of_its_own_until_it_ends(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(graph, "TIMED_CORES", 1)
    own, moved = {max(CORES)}, tmp_path / "moved"

    def awaiting(*conditions: str) -> list[str]:
        waits = "".join(f"\nwhile not ({condition}): time.sleep(0.01)" for condition in conditions)
        return ["timeout", str(PATIENCE_S), sys.executable, "-c", f"import os, time{waits}"]

    cores = "os.sched_getaffinity(0)"
    other = awaiting(f"{cores} == {CORES - own}", f"open('{moved}', 'w')", f"{cores} == {CORES}")
    timed = awaiting(f"os.path.exists('{moved}')", f"{cores} == {own}")
    verdicts = run(tmp_path, Step("other", Lane.LIVE, other), Step("timed", Lane.TIMED, timed))
    assert verdicts == {"other": Verdict.PASSED, "timed": Verdict.PASSED}


def test_a_timed_step_runs_alone_on_a_small_machine() -> None:
    timed, other = Step("timed", Lane.TIMED, []), Step("other", Lane.COMPILE, [])
    machine = Machine(8, set(range(8)))
    assert not machine.has_room(timed, [other])
    assert not machine.has_room(other, [timed])


@pytest.mark.parametrize("jobs", [1, 2, 8, 32])
def test_the_stages_cover_every_step(tmp_path: Path, jobs: int) -> None:
    steps = [each for each in Plan(jobs, jobs, tmp_path, tmp_path).all_steps() if stage_of(each) != "quick"]
    assert select(steps, STAGES) == steps
    assert {*map(stage_of, steps)} == {"build", *STAGES}
    assert [each.name for each in select(steps, ["bundle-smoke"])] == ["build", "bundle-pack", "bundle-smoke"]
