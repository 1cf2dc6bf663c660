"""The steps of each stage. Runners find their own tests, so a new test needs no line here."""

import sys
from collections.abc import Iterator, Sequence
from dataclasses import dataclass, replace
from pathlib import Path

from .graph import MANY_JOBS
from .step import Lane, Step

STAGES = ["lint", "unit", "system", "differential", "bundle", "asan", "tsan", "fuzz"]
# With fewer than MANY_JOBS these run only when they are named.
COSTLY_STAGES = ["tsan", "fuzz"]
QUICK = ["quick", "lint", "unit-modules"]
# Two minutes of eight workers.
QUICK_SYSTEM_S = 960
SANITIZERS = {"asan": "address,undefined", "tsan": "thread", "fuzz": "address,undefined,fuzzer-no-link"}
SANITIZER_OPTIONS = {"ASAN_OPTIONS": "", "UBSAN_OPTIONS": "print_stacktrace=1", "TSAN_OPTIONS": "halt_on_error=1"}
# The other modules' tests run on one thread.
THREADED_MODULES = ["os", "sandbox"]
# These tests have no real timers, so they can wait for a core.
SIMULATIONS = "^sim_"
SEEDS = "^sim_seeds$"


def stage_of(step: Step) -> str:
    return step.name.partition("-")[0]


def shell(commands: str) -> list[str]:
    """Runs functions of tools/dev."""
    return ["bash", "-euo", "pipefail", "-c", f"source tools/dev/all.sh; {commands}"]


def build(name: str, targets: str) -> Step:
    stage = name.removesuffix("-build")
    folder = f"build-{stage}" if stage in SANITIZERS else "build"
    return Step(
        name, Lane.COMPILE, shell(f"configure {folder} {SANITIZERS.get(stage, '')}; build {folder} -k 0 {targets}")
    )


def after(first: Step, *steps: Step) -> Iterator[Step]:
    return (replace(step, after=[first.name]) for step in steps)


@dataclass(frozen=True)
class Plan:
    jobs: int
    workers: int  # Of the system tests. Each runs a cluster, which mostly waits.
    scratch: Path
    logs: Path

    def share(self, parts: int) -> int:
        """Of the jobs. With few, steps run in turn, and each has all."""
        return self.jobs if self.jobs < MANY_JOBS else self.jobs // parts

    def ctest(self, name: str, folder: str, lane: Lane, *selection: str) -> Step:
        width = self.share(4) if lane == Lane.LIVE else self.jobs
        command = ["ctest", "--test-dir", folder, "--parallel", str(width), "--output-on-failure", "--no-tests=error"]
        return Step(name, lane, [*command, "--timeout", "1800", *selection], width=width, environment=SANITIZER_OPTIONS)

    def pytest(self, name: str, folder: str, workers: int, *selection: str, lane: Lane = Lane.LIVE) -> Step:
        scratch = self.scratch / name
        command = [sys.executable, "-m", "pytest", "-q", "--durations=10", "--failures-at-once", *selection]
        command += [f"--basetemp={scratch}", f"--numprocesses={workers if workers > 1 else 0}"]
        environment = {"TALLYHOST_BUILD": str(Path(folder).absolute())}
        return Step(name, lane, command, width=max(workers, 1), environment=environment, scratch=scratch)

    def smoke(self, name: str, folder: str) -> Step:
        return self.pytest(name, folder, self.jobs // MANY_JOBS, "-m", "smoke")

    def differential(self, name: str, folder: str, seeds: int, tables: int, first: int = 1) -> Step:
        """From a fixed seed, so that a failure belongs to the change under test."""
        scratch = self.scratch / name
        command = [sys.executable, "-m", "tests.differential", f"--build={folder}"]
        command += [f"--seed={first}", f"--seeds={seeds}", f"--tables={tables}", f"--jobs={seeds}"]
        return Step(name, Lane.LIVE, command, width=seeds, environment={"TMPDIR": str(scratch)}, scratch=scratch)

    def sanitized(self, step: Step) -> Step:
        reports = (self.logs / f"{step.name}-reports").absolute()
        options = {
            variable: f"{value}:log_path={reports}/{variable.removesuffix('_OPTIONS').lower()}".lstrip(":")
            for variable, value in SANITIZER_OPTIONS.items()
        }
        return replace(step, environment={**step.environment, **options, "TALLYHOST_SANITIZED": "1"}, reports=reports)

    def all_steps(self) -> Iterator[Step]:
        """Each lane takes its steps in this order: first those that are long, or that long ones wait for."""
        many = self.jobs >= MANY_JOBS
        yield (product := build("build", "product tallybench tallyhost-next"))
        yield Step("lint-style", Lane.COMPUTE, shell("lint_style"))
        yield from after(
            product,
            self.pytest("system-shared", "build", self.workers, "-m", "not serial"),
            self.pytest("system-timed", "build", 1, "-m", "serial", lane=Lane.TIMED),
            self.differential("differential", "build", min(self.jobs, MANY_JOBS), 24),
            self.differential("differential-lexicons", "build", 1, 1, first=9),
            pack := Step("bundle-pack", Lane.COMPUTE, shell("assemble_bundle; pack build/tallyhost.tar.gz")),
        )
        yield from after(product, tests := build("unit-build", "all"))
        yield (asan := build("asan-build", "all" if many else "product"))
        if many:
            yield from after(
                asan,
                # Two of these take one core for some eight minutes each, so they must not wait for it.
                self.ctest("asan-simulations", "build-asan", Lane.LIVE, "-R", SIMULATIONS, "-E", SEEDS),
                self.ctest("asan-modules", "build-asan", Lane.LIVE, "-E", SIMULATIONS),
                self.ctest("asan-seeds", "build-asan", Lane.COMPUTE, "-R", SEEDS),
            )
        yield from after(
            tests,
            self.ctest("unit-modules", "build", Lane.LIVE, "-E", SIMULATIONS),
            self.ctest("unit-simulations", "build", Lane.COMPUTE, "-R", SIMULATIONS),
        )
        yield from after(
            asan,
            self.sanitized(self.differential("asan-differential", "build-asan", 4 if many else 1, 4)),
            self.sanitized(self.smoke("asan-smoke", "build-asan")),
        )
        yield (tsan := build("tsan-build", " ".join(["product", *(f"{name}_test" for name in THREADED_MODULES)])))
        yield from after(
            tsan,
            self.sanitized(self.smoke("tsan-smoke", "build-tsan")),
            replace(
                self.ctest("tsan-modules", "build-tsan", Lane.LIVE, "-R", f"^({'|'.join(THREADED_MODULES)})"), width=2
            ),
        )
        yield from after(pack, self.smoke("bundle-smoke", "build/bundle"))
        yield (fuzzers := build("fuzz-build", "$(fuzzer_names)"))
        # With a fixed seed, so that a failure belongs to the change under test. ./dev fuzz explores.
        fuzz = shell(f"jobs={self.share(8)} run_built_fuzzers 5 -seed=1")
        yield from after(fuzzers, Step("fuzz-run", Lane.LIVE, fuzz, width=self.share(8)))
        yield Step("lint-tidy", Lane.COMPILE, shell("lint_tidy"))

        short = self.pytest("quick-system", "build", self.jobs, "-m", "not serial", f"--quickest={QUICK_SYSTEM_S}")
        yield from after(product, replace(short, width=self.share(2)))
        seeds = ["build/bin/tallysim", "--seeds=1..40", f"--jobs={self.jobs}"]
        yield from after(
            tests,
            self.ctest("quick-simulations", "build", Lane.COMPUTE, "-R", SIMULATIONS, "-E", SEEDS),
            Step("quick-seeds", Lane.COMPUTE, seeds),
        )


def select(steps: Sequence[Step], names: Sequence[str]) -> list[Step]:
    """The steps that have one of these names or belong to such a stage, and those that they need."""
    wanted = set(names)
    for step in reversed(steps):
        if step.name in wanted or stage_of(step) in names:
            wanted.update([step.name, *step.after])
    return [step for step in steps if step.name in wanted]
