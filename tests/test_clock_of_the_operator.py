"""A wrong clock on the machine that runs `backup` or `restore` loses nothing."""

import itertools
import os
import time
from collections.abc import Callable
from datetime import UTC, datetime, timedelta
from pathlib import Path

import pytest
from harness import eventually, tallyhost
from test_first_moment_of_a_backup import printed_start
from test_restore_beside_a_fast_clock import fast_clock

COLUMNS = [{"name": "k", "type": "int64"}, {"name": "ts", "type": "timestamp"}]
TABLE = {"columns": COLUMNS, "partition_by": "k", "order_by": "ts", "primary_key": ["k"], "retention_s": 3600}
LIFE_S = 20


def on_a_machine(folder: Path, ahead: timedelta) -> dict[str, str]:
    return {**os.environ, "LD_PRELOAD": fast_clock(folder, int(ahead.total_seconds()))}


def test_the_start_that_restore_prints_lies_within_the_backup(start_cluster, tmp_path):
    cluster, fast = start_cluster(nodes=1, partitions=2), on_a_machine(tmp_path, timedelta(minutes=5))
    before = datetime.now(UTC)
    tallyhost("backup", tmp_path / "backup", "--dir", cluster.dir, env=fast)
    assert before < printed_start(tmp_path / "backup") < datetime.now(UTC)


def back_up_on_a_fast_node(start_cluster, tmp_path, monkeypatch, ahead: timedelta) -> Callable[[], bool]:
    """Gives a function that takes a backup on the machine of node 1, and says whether its start has passed."""
    cluster, fast, numbers = start_cluster(nodes=3, partitions=2), on_a_machine(tmp_path, ahead), itertools.count()
    cluster.stop(1)
    with monkeypatch.context() as machine:
        machine.setenv("LD_PRELOAD", fast["LD_PRELOAD"])
        cluster.start(1)

    def has_started() -> bool:
        folder = tmp_path / f"backup-{next(numbers)}"
        tallyhost("backup", folder, "--url", cluster.url(1), "--token", cluster.token, env=fast)
        return timedelta(0) < datetime.now(UTC) - printed_start(folder) < timedelta(minutes=1)

    return has_started


def test_a_backup_on_a_node_with_a_fast_clock_is_dated_by_the_others(start_cluster, tmp_path, monkeypatch):
    has_started = back_up_on_a_fast_node(start_cluster, tmp_path, monkeypatch, timedelta(minutes=5))
    eventually(has_started, "the node to hear the others' time")


@pytest.mark.xfail(reason="the others' time is known only roughly", raises=AssertionError, strict=False)
def test_a_backup_on_a_node_with_a_slightly_fast_clock_is_not_dated_late(start_cluster, tmp_path, monkeypatch):
    """The mark is not strict, since a slow backup outlasts the lead."""
    assert back_up_on_a_fast_node(start_cluster, tmp_path, monkeypatch, timedelta(seconds=20))()


def test_no_row_expires_after_a_restore_by_a_slow_clock(start_cluster, tmp_path):
    old, new = (start_cluster(nodes=1, partitions=1, limits={"expire_rows_interval": "200ms"}) for _ in range(2))
    old.create_table("t", TABLE)
    due = datetime.now(UTC) + timedelta(seconds=LIFE_S)
    old.insert("t", [{"k": 1, "ts": (due - timedelta(seconds=TABLE["retention_s"])).isoformat()}])
    old.cli("backup", tmp_path / "backup")
    old.down()

    tallyhost("restore", tmp_path / "backup", "--dir", new.dir, env=on_a_machine(tmp_path, timedelta(days=-8)))
    time.sleep(max((due - datetime.now(UTC)).total_seconds(), 0) + 5)
    assert len(new.retrying("GET", "/v1/tables/t/rows?key=1").ok()["rows"]) == 1
