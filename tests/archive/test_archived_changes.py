"""Writes after a base are restored under the definitions and the keys of their time."""

import time
from collections.abc import Callable, Mapping
from pathlib import Path
from typing import Any

import pytest
from archives import PLAIN, VERSIONED, WIDER, Archived, rows_of, send
from conftest import StartCluster
from harness import Cluster
from test_backup_holds import back_up_around, restored


def restore_both_ways(start_cluster: StartCluster, old: Archived, work: Callable[[], object]) -> list[Cluster]:
    """The archive has all of the work, and the backup, during which it is done, none of it."""
    old.start()
    back_up_around(old.source, old.folder.parent / "backup", work)
    from_archive = old.restore()
    assert rows_of(from_archive) == rows_of(old.source)
    return [from_archive, restored(start_cluster, old.folder.parent / "backup")]


@pytest.mark.parametrize(
    ("before", "after", "version", "cents"),
    [(VERSIONED, PLAIN, 4, 100), (PLAIN, VERSIONED, 5, 700)],
    ids=["removed", "set"],
)
def test_a_write_is_restored_under_the_version_by_of_its_time(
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

    old = Archived(start_cluster, tmp_path)
    old.source.create_table("notes", before)
    old.source.insert("notes", [{"key": 1, "n": 1, "version": 5, "cents": 100}])
    for target in restore_both_ways(start_cluster, old, lambda: work(old.source)):
        work(target)
        assert rows_of(target) == rows_of(old.source) == [{"key": 1, "n": 1, "version": 5, "cents": cents}]


def test_a_write_is_restored_under_the_columns_of_its_time(start_cluster: StartCluster, tmp_path: Path) -> None:
    def work(cluster: Cluster) -> list[Any]:
        rows = [{"key": 1, "n": n, "version": 1, "cents": 1, "extra": "x"} for n in range(2)]
        return [
            send(cluster, "refused", "", rows).status,
            send(cluster, "narrow", "unknown_columns=ignore", rows).ok(),
            cluster.retrying("PUT", "/v1/tables/notes", WIDER, headers={"Idempotency-Key": "alter"}).ok(),
            send(cluster, "wide", "on_conflict=update", [{"key": 1, "n": 1, "extra": "y"}]).ok(),
        ]

    old = Archived(start_cluster, tmp_path)
    old.source.create_table("notes", PLAIN)
    answers: list[Any] = []
    from_archive, from_backup = restore_both_ways(start_cluster, old, lambda: answers.extend(work(old.source)))
    assert work(from_backup) == answers
    assert work(from_archive) == [409, *answers[1:]]  # The refused rows now fit the table, and meet the stored ones.
    for target in (from_archive, from_backup):
        assert rows_of(target) == rows_of(old.source) and [row["extra"] for row in rows_of(target)] == [None, "y"]


def test_a_deletion_under_a_key_that_had_been_forgotten_is_restored(
    start_cluster: StartCluster, tmp_path: Path
) -> None:
    def clear() -> Any:
        return old.source.retrying("DELETE", "/v1/tables/notes/rows?key=7", headers={"Idempotency-Key": "clear"}).ok()

    limits = {"result_retention": "1s", "write_deadline": "1s", "write_id_tick": "200ms"}
    old = Archived(start_cluster, tmp_path, limits)
    old.source.create_table("notes", PLAIN)
    clear()
    old.start()
    time.sleep(70)  # A key is kept for a minute longer than `result_retention`.
    send(old.source, "insert", "", [{"key": 7, "n": 0, "version": 0, "cents": 0}]).ok()
    assert clear()["deleted"] == 1
    assert rows_of(old.restore(limits), key=7) == []
