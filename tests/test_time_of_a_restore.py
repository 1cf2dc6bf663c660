"""Writes that are sent again after a restore meet the rows that they met at first, whatever has expired since."""

import time
from pathlib import Path
from typing import Any

import pytest
from conftest import StartCluster
from harness import Cluster
from test_backup_holds import rows_of
from test_resending_after_a_restore import (
    EXPIRING,
    QUICK_EXPIRY,
    RETENTION_S,
    await_expiry,
    outwait_held_expiry,
    send,
    set_time,
)


def row(n: int, age_s: int, cents: int) -> dict[str, Any]:
    at = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(time.time() - age_s))
    return {"key": 1, "n": n, "version": 0, "cents": cents, "at": at}


@pytest.mark.parametrize("rule", ["replace", "skip", "reject", "update"])
def test_a_key_that_was_used_again_after_its_row_expired_keeps_its_new_row(
    start_cluster: StartCluster, tmp_path: Path, rule: str
) -> None:
    """The backup is half an hour old. Row 1 expired ten minutes after it, and was inserted anew just now."""
    source, target = (start_cluster(nodes=1, partitions=1, limits=QUICK_EXPIRY) for _ in range(2))
    set_time(source, ago_s=1800)
    source.create_table("notes", EXPIRING)
    source.insert("notes", [row(1, RETENTION_S + 1200, cents=100)])
    source.cli("backup", tmp_path / "backup")
    set_time(source, ago_s=0)
    await_expiry(source)
    rows = [row(1, 0, cents=700), row(2, 0, cents=800)]
    assert send(source, "anew", f"on_conflict={rule}", rows).ok()["inserted"] == 2

    target.cli("restore", tmp_path / "backup")
    outwait_held_expiry()
    answer = send(target, "anew", f"on_conflict={rule}", rows)
    target.cli("accept-time")
    await_expiry(target)
    assert rows_of(target) == rows, answer.body


@pytest.mark.parametrize("retention", ["before", "after"])
def test_an_update_is_sent_again_to_a_table_that_got_its_retention_after_the_backup(
    start_cluster: StartCluster, tmp_path: Path, retention: str
) -> None:
    def work(cluster: Cluster) -> None:
        cluster.create_table("notes", EXPIRING)
        await_expiry(cluster) if cluster is source else outwait_held_expiry()
        send(cluster, "update", "on_conflict=update", [{"key": 1, "n": n, "cents": 900} for n in (1, 2)])
        cluster.cli("accept-time")
        await_expiry(cluster)

    source, target = (start_cluster(nodes=1, partitions=1, limits=QUICK_EXPIRY) for _ in range(2))
    set_time(source, ago_s=1800)
    lasting = {name: value for name, value in EXPIRING.items() if name != "retention_s"}
    source.create_table("notes", EXPIRING if retention == "before" else lasting)
    source.insert("notes", [row(1, 0, cents=100), row(2, RETENTION_S + 1200, cents=100)])
    source.cli("backup", tmp_path / "backup")
    work(source)
    target.cli("restore", tmp_path / "backup")
    work(target)
    assert [[one["cents"] for one in rows_of(cluster)] for cluster in (source, target)] == [[900], [900]]


def test_an_overdue_row_keeps_out_no_later_row_and_a_live_one_still_does(
    start_cluster: StartCluster, tmp_path: Path
) -> None:
    """Rows 1 to 6 expired ten minutes after the backup, and row 7 lives. A row of 50 minutes ago came late."""
    columns = [*EXPIRING["columns"], {"name": "note", "type": "string", "nullable": True}]
    source, target = (start_cluster(nodes=1, partitions=1, limits=QUICK_EXPIRY) for _ in range(2))
    set_time(source, ago_s=1800)
    source.create_table("notes", {**EXPIRING, "columns": columns, "version_by": "version"})
    ages_s = dict.fromkeys(range(1, 7), RETENTION_S + 1200) | {7: 1800}
    source.insert("notes", [row(n, age_s, cents=100) | {"version": 5, "note": "old"} for n, age_s in ages_s.items()])
    source.cli("backup", tmp_path / "backup")
    assert "tallyhost accept-time" in target.cli("restore", tmp_path / "backup").stdout
    outwait_held_expiry()

    for n, rule, age_s, version, count in [
        (1, "skip", 3000, 0, "inserted"),
        (2, "replace", 3000, 0, "inserted"),
        (3, "update", 3000, 0, "inserted"),
        (4, "update", 0, 6, "updated"),
        (5, "update", 3000, 6, "updated"),
        (6, "replace", RETENTION_S + 1300, 4, "stale"),
        (7, "skip", 0, 6, "skipped"),
    ]:
        sent = row(n, age_s, cents=700) | {"version": version}
        assert send(target, f"write-{n}", f"on_conflict={rule}", [sent]).ok()[count] == 1, n
    target.cli("accept-time")
    await_expiry(target)
    kept = [(one["n"], one["cents"], one["note"]) for one in rows_of(target)]
    assert sorted(kept) == [*((n, 700, None) for n in range(1, 4)), (4, 700, "old"), (5, 700, "old"), (7, 100, "old")]
