"""An insert that is sent again after a restore is not kept out by a row that had expired before it first came."""

from pathlib import Path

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
from test_time_of_a_restore import row

LOST = pytest.mark.xfail(reason="the expired row does not count as overdue", raises=AssertionError, strict=True)


@pytest.mark.parametrize("order", ["insert_first", pytest.param("alteration_first", marks=LOST)])
def test_a_key_that_was_used_again_after_a_longer_retention_keeps_its_new_row(
    start_cluster: StartCluster, tmp_path: Path, order: str
) -> None:
    """Row 1 expired ten minutes after the backup. Then the retention was lengthened, and the key was used again."""

    def work(cluster: Cluster) -> None:
        steps = [
            lambda: cluster.create_table("notes", {**EXPIRING, "retention_s": 24 * RETENTION_S}),
            lambda: send(cluster, "anew", "on_conflict=skip", rows).ok(),
        ]
        await_expiry(cluster) if cluster is source else outwait_held_expiry()
        for step in steps if order == "alteration_first" else reversed(steps):
            step()

    source, target = (start_cluster(nodes=1, partitions=1, limits=QUICK_EXPIRY) for _ in range(2))
    set_time(source, ago_s=1800)
    source.create_table("notes", EXPIRING)
    source.insert("notes", [row(1, RETENTION_S + 1200, cents=100)])
    source.cli("backup", tmp_path / "backup")
    set_time(source, ago_s=0)
    rows = [row(1, 0, cents=700)]
    work(source)
    target.cli("restore", tmp_path / "backup")
    work(target)
    target.cli("accept-time")
    await_expiry(target)
    assert [rows_of(source), rows_of(target)] == [rows, rows]


@pytest.mark.parametrize("stood_s", [0, 86400])
def test_an_insert_is_sent_again_to_a_spare_cluster_that_had_been_stopped(
    start_cluster: StartCluster, tmp_path: Path, stood_s: int
) -> None:
    """The time of a cluster stands still while it is stopped."""
    source, target = (start_cluster(nodes=1, partitions=1, limits=QUICK_EXPIRY) for _ in range(2))
    set_time(source, ago_s=1800)
    set_time(target, ago_s=stood_s)
    source.create_table("notes", EXPIRING)
    source.insert("notes", [row(1, RETENTION_S + 1200, cents=100)])
    source.cli("backup", tmp_path / "backup")
    set_time(source, ago_s=0)
    await_expiry(source)
    rows = [row(1, 0, cents=700)]
    send(source, "anew", "on_conflict=skip", rows).ok()
    target.cli("restore", tmp_path / "backup")
    send(target, "anew", "on_conflict=skip", rows).ok()
    target.cli("accept-time")
    await_expiry(target)
    assert [rows_of(source), rows_of(target)] == [rows, rows]
