"""The steps of a restore keep the old rows that were written once a longer retention had made room for them."""

from pathlib import Path

from conftest import StartCluster
from harness import Cluster, eventually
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
from test_time_of_a_restore import row


def keep_for(cluster: Cluster, key: str, retention_s: int) -> None:
    table = {**EXPIRING, "retention_s": retention_s}
    cluster.retrying("PUT", "/v1/tables/notes", table, headers={"Idempotency-Key": key}).ok()


def test_a_reused_key_and_history_that_followed_a_longer_retention_outlive_a_restore(
    start_cluster: StartCluster, tmp_path: Path
) -> None:
    """Row 1 expired ten minutes after the backup. Then the retention grew, and the hours before were filled in."""
    source, target = (start_cluster(nodes=1, partitions=1, limits=QUICK_EXPIRY) for _ in range(2))
    set_time(source, ago_s=1800)
    source.create_table("notes", EXPIRING)
    source.insert("notes", [row(1, RETENTION_S + 1200, cents=100)])
    source.cli("backup", tmp_path / "backup")
    set_time(source, ago_s=0)
    await_expiry(source)
    anew, history = [row(1, 0, cents=700)], [row(n, n * RETENTION_S, cents=100) for n in (2, 3, 4)]
    keep_for(source, "longer", 24 * RETENTION_S)
    send(source, "anew", "on_conflict=skip", anew).ok()
    send(source, "history", "", history).ok()

    target.cli("restore", tmp_path / "backup")
    send(target, "anew", "on_conflict=skip", anew).ok()
    keep_for(target, "longer", 24 * RETENTION_S)
    send(target, "history", "", history).ok()
    outwait_held_expiry()
    target.cli("accept-time")
    await_expiry(target)
    assert [rows_of(source), rows_of(target)] == [anew + history] * 2


def test_a_key_that_was_used_again_after_filled_in_history_outlives_a_restore_with_it(
    start_cluster: StartCluster, tmp_path: Path
) -> None:
    """The longer retention is put off past the history, since row 1 of the backup would keep out the later insert."""
    source, target = (start_cluster(nodes=1, partitions=1, limits=QUICK_EXPIRY) for _ in range(2))
    set_time(source, ago_s=1800)
    source.create_table("notes", EXPIRING)
    source.insert("notes", [row(1, RETENTION_S + 1200, cents=100)])
    source.cli("backup", tmp_path / "backup")
    set_time(source, ago_s=0)
    await_expiry(source)
    anew, history = [row(1, 0, cents=700)], [row(n, n * RETENTION_S, cents=100) for n in (2, 3, 4)]
    keep_for(source, "longer", 24 * RETENTION_S)
    send(source, "history", "", history).ok()
    send(source, "anew", "on_conflict=skip", anew).ok()

    target.cli("restore", tmp_path / "backup")
    send(target, "history", "", history).ok()
    outwait_held_expiry()
    send(target, "anew", "on_conflict=skip", anew).ok()
    keep_for(target, "longer", 24 * RETENTION_S)
    target.cli("accept-time")
    await_expiry(target)
    assert [rows_of(source), rows_of(target)] == [anew + history] * 2


def test_rows_that_step_7_erases_can_be_sent_again(start_cluster: StartCluster, tmp_path: Path) -> None:
    """The retention was an hour for a while. Afterwards a row of two hours ago was written."""

    def work(cluster: Cluster) -> None:
        keep_for(cluster, "short", RETENTION_S)
        await_expiry(cluster) if cluster is source else outwait_held_expiry()
        keep_for(cluster, "long", 24 * RETENTION_S)
        send(cluster, "first", "", late).ok()

    source, target = (start_cluster(nodes=1, partitions=1, limits=QUICK_EXPIRY) for _ in range(2))
    source.create_table("notes", {**EXPIRING, "retention_s": 24 * RETENTION_S})
    source.cli("backup", tmp_path / "backup")
    late = [row(1, 2 * RETENTION_S, cents=100)]
    work(source)

    target.cli("restore", tmp_path / "backup")
    work(target)
    target.cli("accept-time")
    keep_for(target, "short-again", RETENTION_S)
    eventually(lambda: not rows_of(target), "the rows to go")
    keep_for(target, "long-again", 24 * RETENTION_S)
    assert send(target, "new", "", late).ok()["inserted"] == 1
    assert [rows_of(source), rows_of(target)] == [late, late]
