"""A plugin of pytest that hands workers the longest tests first, by what each took the last time on this machine."""

import json
import math
import os
import statistics
import subprocess
from collections import Counter, defaultdict
from collections.abc import Generator, Iterable, Mapping, Sequence
from pathlib import Path

import pytest
from harness import CACHE, ROOT
from xdist.workermanage import WorkerController

DURATIONS = CACHE / "test-durations.json"
# For a test that has never passed here: about the mean.
UNKNOWN_S = 8.0


def name_of(node_id: str) -> str:
    """Without the folders, so that a file may move, and without the batch that xdist appends."""
    file, _, test = node_id.partition("::")
    return f"{os.path.basename(file)}::{test.partition('@batch')[0]}"


def read_durations() -> dict[str, float]:
    try:
        return dict(json.loads(DURATIONS.read_text()))
    except (OSError, ValueError):
        return {}


def shares_a_fixture(item: pytest.Item) -> bool:
    fixtures = item._fixtureinfo.name2fixturedefs.values()
    return any(each[-1].scope in ("class", "module") for each in fixtures)


def batches(items: Iterable[pytest.Item], seconds: Mapping[pytest.Item, float]) -> list[list[pytest.Item]]:
    """The longest first. The tests of a file that share a fixture are one batch, so that it is set up only once."""
    made = defaultdict[object, list[pytest.Item]](list)
    for item in items:
        made[item.path if shares_a_fixture(item) else item].append(item)
    return sorted(made.values(), key=lambda batch: -sum(seconds[item] for item in batch))


def changed_files() -> set[Path]:
    """Since the last commit."""
    commands = (["diff", "--name-only", "HEAD"], ["ls-files", "--others", "--exclude-standard"])
    lists = (subprocess.check_output(["git", *command], cwd=ROOT, text=True) for command in commands)
    return {ROOT / name for names in lists for name in names.splitlines()}


def quick_ones(items: Sequence[pytest.Item], seconds: Mapping[pytest.Item, float], budget_s: float) -> set[pytest.Item]:
    """The smoke tests and those of changed files, and then the batches that check the most in a second."""
    changed = changed_files()
    chosen = {item for item in items if item.get_closest_marker("smoke") or item.path in changed}
    budget_s -= math.fsum(seconds[item] for item in chosen)
    for batch in sorted(batches(items, seconds), key=lambda batch: statistics.fmean(seconds[item] for item in batch)):
        budget_s -= sum(seconds[item] for item in batch if item not in chosen)
        if budget_s < 0:
            break
        chosen.update(batch)
    return chosen


class Scheduling:
    def __init__(self, config: pytest.Config) -> None:
        self._config = config
        self._is_worker = hasattr(config, "workerinput")
        # Every worker must come to the same order, even if another run writes the file meanwhile.
        self._known = config.workerinput["durations"] if self._is_worker else read_durations()
        self._measured = Counter[str]()
        self._failed: set[str] = set()

    def pytest_configure_node(self, node: WorkerController) -> None:
        node.workerinput["durations"] = self._known

    @pytest.hookimpl(wrapper=True)
    def pytest_collection_modifyitems(self, items: list[pytest.Item]) -> Generator[None]:
        seconds = {item: self._known.get(name_of(item.nodeid), UNKNOWN_S) for item in items}
        if budget_s := self._config.getoption("quickest"):
            chosen = quick_ones(items, seconds, budget_s)
            self._config.hook.pytest_deselected(items=[item for item in items if item not in chosen])
            items[:] = [item for item in items if item in chosen]
        if self._is_worker:
            ordered = batches(items, seconds)
            for number, batch in enumerate(ordered):
                for item in batch if len(batch) > 1 else []:
                    item.add_marker(pytest.mark.xdist_group(f"batch{number}"))
            items[:] = [item for batch in ordered for item in batch]
        return (yield)

    def pytest_runtest_logreport(self, report: pytest.TestReport) -> None:
        self._measured[name_of(report.nodeid)] += report.duration
        if report.failed:
            self._failed.add(name_of(report.nodeid))
            if self._config.getoption("failures_at_once") and not self._is_worker:
                terminal = self._config.pluginmanager.get_plugin("terminalreporter")
                terminal.write(f"\nFAILED: {report.nodeid}\n{report.longreprtext[-3000:]}\n", flush=True)

    def pytest_sessionfinish(self) -> None:
        passed = {name: round(seconds, 2) for name, seconds in self._measured.items() if name not in self._failed}
        if passed and not self._is_worker and not os.environ.get("TALLYHOST_SANITIZED"):
            CACHE.mkdir(parents=True, exist_ok=True)
            draft = DURATIONS.with_suffix(f".{os.getpid()}")
            draft.write_text(json.dumps(read_durations() | passed, indent=0))
            draft.replace(DURATIONS)
