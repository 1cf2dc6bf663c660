"""Runs seeds of the differential test. It exits with 1 if any fails."""

from __future__ import annotations

import argparse
import math
import os
import shutil
import sys
import tempfile
import time
import traceback
from collections import Counter
from concurrent.futures import FIRST_COMPLETED, Future, ProcessPoolExecutor, wait
from pathlib import Path

from tests import harness

from .run import Outcome, Run

# Then no more seeds start: the build is broken, and each failure leaves a folder behind.
MOST_FAILED_SEEDS = 20
CORES = len(os.sched_getaffinity(0))
# A seed waits for the nodes' timers about half of the time.
JOBS_A_CORE = 2


def run_seed(seed: int, options: argparse.Namespace, until: float) -> Outcome:
    harness.TALLYHOST = options.build.resolve() / "bin" / "tallyhost"
    folder = Path(tempfile.mkdtemp(prefix=f"differential-{seed}-"))
    outcome = Outcome(seed)
    try:
        run = Run(seed, folder, options.tables, options.verbose, until)
        outcome = run.outcome
        run.run()
    except Exception:
        outcome.failures.append(f"seed {seed} failed: {traceback.format_exc()}")
    if outcome.failures:
        for data in folder.glob("cluster-*/node-*/"):
            shutil.rmtree(data)
        outcome.failures.append(f"The service and logs of seed {seed} are in {folder}")
    else:
        shutil.rmtree(folder)
    return outcome


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="python3 -m tests.differential", description=__doc__)
    parser.add_argument("--build", type=Path, default=harness.BUILD, help="a build folder or a bundle")
    parser.add_argument("--seed", type=int, default=1, help="the first seed")
    length = parser.add_mutually_exclusive_group()
    length.add_argument("--seeds", type=int, default=1, help="how many seeds to run")
    length.add_argument("--minutes", type=float, help="run seeds for this long, and then end each after its step")
    parser.add_argument("--tables", type=int, default=40, help="for each seed; with fewer it only ends sooner")
    parser.add_argument("--jobs", type=int, default=JOBS_A_CORE * CORES, help="seeds at once; two a core")
    parser.add_argument("--verbose", action="store_true", help="print every step and call")
    options = parser.parse_args()
    if not (options.build / "bin" / "tallyhost").exists():
        parser.error(f"{options.build} has no bin/tallyhost")
    return options


def report(outcome: Outcome) -> None:
    verdict = "FAILED" if outcome.failures else "passed"
    figures = f"{outcome.counts['answers']} answers of {outcome.counts['tables']} tables"
    line = f"seed {outcome.seed} {verdict}: {figures} in {outcome.seconds:.0f} s, {outcome.cpu_s:.0f} s of CPU"
    print(*outcome.failures, line, sep="\n", flush=True)


def main() -> int:
    options, began = parse_options(), time.monotonic()
    until = began + 60 * options.minutes if options.minutes else math.inf
    seed = options.seed
    outcomes: list[Outcome] = []
    failed: list[int] = []
    running: set[Future[Outcome]] = set()

    def wants_more() -> bool:
        if len(failed) >= MOST_FAILED_SEEDS:
            return False
        return bool(time.monotonic() < until if options.minutes else seed < options.seed + options.seeds)

    with ProcessPoolExecutor(options.jobs) as pool:
        while running or wants_more():
            while len(running) < options.jobs and wants_more():
                running.add(pool.submit(run_seed, seed, options, until))
                seed += 1
            done, running = wait(running, return_when=FIRST_COMPLETED)
            for outcome in (each.result() for each in done):
                report(outcome)
                outcomes.append(outcome)
                if outcome.failures:
                    failed.append(outcome.seed)
    counts = sum((each.counts for each in outcomes), Counter[str]())
    answers, wrong = counts.pop("answers", 0), counts.pop("wrong", 0)
    seconds, cpu_s = time.monotonic() - began, sum(each.cpu_s for each in outcomes)
    print(", ".join(f"{name} {count}" for name, count in sorted(counts.items())))
    print(
        f"seeds {options.seed}..{seed - 1}: {answers} answers checked, {wrong} wrong, {len(failed)} seeds failed"
        f"{f' {sorted(failed)}' if failed else ''}, in {seconds:.0f} s with {options.jobs} jobs"
        f" and {cpu_s / 3600:.2f} hours of CPU, {cpu_s / seconds / CORES:.0%} of {CORES} cores"
    )
    return 1 if failed or answers == 0 else 0


if __name__ == "__main__":
    sys.exit(main())
