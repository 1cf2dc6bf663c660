"""What was sent during a backup, sent again after its restore, gives the rows that the old cluster had."""

import time
from collections.abc import Mapping
from pathlib import Path
from typing import Any

import pytest
from conftest import StartCluster
from harness import Cluster, Response, eventually
from test_backup_holds import back_up_around, restored, rows_of

PLAIN = {
    "columns": [{"name": name, "type": "int64"} for name in ("key", "n", "version", "cents")],
    "partition_by": "key",
    "primary_key": ["key", "n"],
}
VERSIONED = {**PLAIN, "version_by": "version"}
WIDER = {**PLAIN, "columns": [*PLAIN["columns"], {"name": "extra", "type": "string", "nullable": True}]}
RETENTION_S = 3600
EXPIRING = {
    **PLAIN,
    "columns": [*PLAIN["columns"], {"name": "at", "type": "timestamp"}],
    "order_by": "at",
    "retention_s": RETENTION_S,
}
DUE_AFTER_S = 10
QUICK_EXPIRY = {"expire_rows_interval": "200ms"}


def send(cluster: Cluster, key: str, query: str, rows: list[dict[str, Any]]) -> Response:
    return cluster.retrying("POST", f"/v1/tables/notes/rows?{query}", rows, headers={"Idempotency-Key": key})


@pytest.mark.parametrize(
    ("before", "after", "version", "cents"),
    [(VERSIONED, PLAIN, 4, 100), (PLAIN, VERSIONED, 5, 700)],
    ids=["removed", "set"],
)
def test_a_write_is_sent_again_under_the_version_by_of_its_time(
    start_cluster: StartCluster,
    tmp_path: Path,
    before: Mapping[str, Any],
    after: Mapping[str, Any],
    version: int,
    cents: int,
) -> None:
    def work(cluster: Cluster) -> None:
        send(cluster, "write", "on_conflict=replace", [{"key": 1, "n": 1, "version": version, "cents": 700}]).ok()
        cluster.retrying("PUT", "/v1/tables/notes", after, headers={"Idempotency-Key": "alter"}).ok()

    source = start_cluster(nodes=1, partitions=1)
    source.create_table("notes", before)
    source.insert("notes", [{"key": 1, "n": 1, "version": 5, "cents": 100}])
    back_up_around(source, tmp_path / "backup", lambda: work(source))
    target = restored(start_cluster, tmp_path / "backup")
    work(target)
    assert rows_of(target) == rows_of(source) == [{"key": 1, "n": 1, "version": 5, "cents": cents}]


def test_a_write_is_sent_again_under_the_columns_of_its_time(start_cluster: StartCluster, tmp_path: Path) -> None:
    def work(cluster: Cluster) -> list[Any]:
        rows = [{"key": 1, "n": n, "version": 1, "cents": 1, "extra": "x"} for n in range(2)]
        return [
            send(cluster, "refused", "", rows).status,
            send(cluster, "narrow", "unknown_columns=ignore", rows).ok(),
            cluster.retrying("PUT", "/v1/tables/notes", WIDER, headers={"Idempotency-Key": "alter"}).ok(),
            send(cluster, "wide", "on_conflict=update", [{"key": 1, "n": 1, "extra": "y"}]).ok(),
        ]

    source = start_cluster(nodes=1, partitions=1)
    source.create_table("notes", PLAIN)
    answers: list[Any] = []
    back_up_around(source, tmp_path / "backup", lambda: answers.extend(work(source)))
    target = restored(start_cluster, tmp_path / "backup")
    assert work(target) == answers
    assert rows_of(target) == rows_of(source) and [row["extra"] for row in rows_of(target)] == [None, "y"]


def update_both(cluster: Cluster) -> int:
    return send(cluster, "update", "on_conflict=update", [{"key": 1, "n": n, "cents": 900} for n in (1, 2)]).status


def await_expiry(cluster: Cluster) -> None:
    """Waits for two rounds, since the first may have read the cluster's time before the call."""
    for _ in range(2):
        cluster.insert("notes", [{"key": 2, "n": 0, "version": 0, "cents": 0, "at": "2001-01-01T00:00:00Z"}])
        eventually(lambda: not rows_of(cluster, key=2), "a round of expiry")


def outwait_held_expiry() -> None:
    """A restored cluster drops no row that could show a round, so this lets ten of QUICK_EXPIRY pass."""
    time.sleep(2)


def set_time(cluster: Cluster, ago_s: int) -> None:
    cluster.retrying("POST", "/v1/cluster/time", {"time_us": int((time.time() - ago_s) * 1e6)}).ok()


def restore_after_an_expiry(start_cluster: StartCluster, folder: Path) -> tuple[Cluster, Cluster]:
    """The backup is half an hour old. Rows 1 and 2 were updated during it, and row 2 expired ten minutes later."""

    def row(n: int, age_s: int) -> dict[str, Any]:
        at = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(time.time() - age_s))
        return {"key": 1, "n": n, "version": 0, "cents": 100, "at": at}

    source, target = (start_cluster(nodes=1, partitions=1, limits=QUICK_EXPIRY) for _ in range(2))
    set_time(source, ago_s=1800)
    source.create_table("notes", EXPIRING)
    source.insert("notes", [row(1, 0), row(2, RETENTION_S + 1200)])
    back_up_around(source, folder, lambda: update_both(source))
    set_time(source, ago_s=0)
    await_expiry(source)
    target.cli("restore", folder)
    outwait_held_expiry()
    return source, target


def test_an_update_can_be_sent_again_though_one_of_its_rows_has_expired_since_the_backup(
    start_cluster: StartCluster, tmp_path: Path
) -> None:
    source, target = restore_after_an_expiry(start_cluster, tmp_path / "backup")
    assert update_both(target) == 200
    target.cli("accept-time")
    await_expiry(target)
    assert rows_of(target) == rows_of(source) and [row["cents"] for row in rows_of(target)] == [900]


def test_an_update_can_be_sent_again_though_one_of_its_rows_has_expired_since_the_restore(
    start_cluster: StartCluster, tmp_path: Path
) -> None:
    """Row 2 is due some seconds after the backup, and the resending takes longer to come to the update."""
    source, target = (start_cluster(nodes=1, partitions=1, limits=QUICK_EXPIRY) for _ in range(2))
    source.create_table("notes", EXPIRING)
    set_time(source, ago_s=1800)
    due_s = time.time() - 1800 + DUE_AFTER_S
    times = [time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(at_s)) for at_s in (time.time(), due_s - RETENTION_S)]
    source.insert("notes", [{"key": 1, "n": n, "version": 0, "cents": 100, "at": at} for n, at in enumerate(times, 1)])
    source.cli("backup", tmp_path / "backup")
    target.cli("restore", tmp_path / "backup")
    time.sleep(DUE_AFTER_S + 2)
    outwait_held_expiry()
    assert update_both(target) == 200
    target.cli("accept-time")
    await_expiry(target)
    assert [row["cents"] for row in rows_of(target)] == [900]
