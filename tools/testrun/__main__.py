"""Builds, lints and tests. It runs every step even if another fails, and exits with 1 if any did."""

import argparse
import contextlib
import os
import shutil
import signal
import sys
import tempfile
from pathlib import Path

from .graph import MANY_JOBS, Graph, Machine
from .report import Report
from .stages import COSTLY_STAGES, QUICK, STAGES, Plan, select, stage_of
from .step import Verdict

LOGS = Path("build/logs")


def run(names: list[str], plan: Plan, machine: Machine) -> int:
    steps = list(plan.all_steps())
    known = [*dict.fromkeys([*map(stage_of, steps), *(step.name for step in steps)])]
    if unknown := [name for name in names if name not in known]:
        print(f"dev: there is no stage or step called {unknown[0]}. There are: {' '.join(known)}", file=sys.stderr)
        return 2
    names = [*names, *QUICK] if "quick" in names else names
    few = plan.jobs < MANY_JOBS
    steps = select(steps, names or [stage for stage in STAGES if not (few and stage in COSTLY_STAGES)])
    LOGS.mkdir(parents=True, exist_ok=True)
    for reports in filter(None, (step.reports for step in steps)):
        shutil.rmtree(reports, ignore_errors=True)
    report = Report(LOGS)
    outcomes = Graph(steps, machine, report).run()
    report.summary(steps, outcomes, plan.jobs)
    if few and "asan-smoke" in outcomes:
        print(f"With fewer than {MANY_JOBS} jobs, only tests of real processes ran under the address sanitizer")
    if few and not names:
        print(f"Not run, with fewer than {MANY_JOBS} jobs: ./dev test {' '.join(COSTLY_STAGES)}")
    return 0 if all(outcome.verdict == Verdict.PASSED for outcome in outcomes.values()) else 1


def main() -> int:
    parser = argparse.ArgumentParser(prog="./dev test", description=__doc__)
    parser.add_argument("names", nargs="*", metavar="STAGE", help=f"quick, {', '.join(STAGES)}, or one step of a stage")
    parser.add_argument("--workers", type=int, help="system tests at once; by default five for every eight jobs")
    parser.add_argument("--nice", type=int, help="of compilers and sweeps, which otherwise use only idle cores")
    options = parser.parse_args()
    jobs = int(os.environ["JOBS"])
    machine = Machine(jobs, os.sched_getaffinity(0), options.nice)
    for number in (signal.SIGINT, signal.SIGTERM):
        signal.signal(number, signal.default_int_handler)
    scratch = Path(tempfile.mkdtemp(prefix="tallyhost-"))
    try:
        return run(options.names, Plan(jobs, options.workers or jobs * 5 // 8, scratch, LOGS), machine)
    except KeyboardInterrupt:
        return 130
    finally:
        with contextlib.suppress(OSError):
            scratch.rmdir()


if __name__ == "__main__":
    sys.exit(main())
