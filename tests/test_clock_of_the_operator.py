"""A wrong clock on the machine that runs `backup` or `restore` loses nothing."""

import os
import time
from datetime import UTC, datetime, timedelta
from pathlib import Path

from harness import tallyhost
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
