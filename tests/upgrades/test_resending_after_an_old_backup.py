"""Keyed writes from during a backup of b4b186c, sent again after its restore, give the rows that they gave at first."""

import tarfile
from pathlib import Path

import pytest
from conftest import StartCluster
from harness import ROOT, Cluster

# Each has two partitions. `work` ran after the backup had opened partition 0, and before it opened partition 1.
BACKUPS = ROOT / "tests" / "fixtures" / "logs" / "backups-during-writes.tar.xz"


def work(cluster: Cluster) -> None:
    def send(path: str, key: str, **row: int) -> None:
        cluster.retrying("POST", f"/v1/tables/t/{path}", [{"k": 0, **row}], headers={"Idempotency-Key": key}).ok()

    for n in range(20):
        for v in (1, 2):
            send("rows?on_conflict=replace", f"set-{n}-{v}", n=n, v=v)
    for n in range(20, 40):
        send("deletions", f"clear-{n}", n=n)
        send("rows", f"put-{n}", n=n, v=2)


def resent_rows(start_cluster: StartCluster, folder: Path, backup: str) -> dict[int, int]:
    with tarfile.open(BACKUPS) as archive:
        archive.extractall(folder, filter="tar")
    cluster = start_cluster(nodes=1, partitions=2)
    cluster.cli("restore", folder / backup)
    work(cluster)
    return {row["n"]: row["v"] for row in cluster.retrying("GET", "/v1/tables/t/rows?key=0").ok()["rows"]}


@pytest.mark.parametrize("backup", ["0.4.0", "keyed", "with-numbered"])
def test_keyed_writes_from_during_an_old_backup_undo_no_later_one(
    start_cluster: StartCluster, tmp_path: Path, backup: str
) -> None:
    """The first is the control. The others are of b4b186c, and the last also has an empty table without a key."""
    rows = resent_rows(start_cluster, tmp_path, backup)
    assert [rows.get(n) for n in range(20)] == [2] * 20


@pytest.mark.parametrize("backup", ["0.4.0", "keyed", "with-numbered"])
def test_an_empty_deletion_from_during_an_old_backup_takes_no_later_row(
    start_cluster: StartCluster, tmp_path: Path, backup: str
) -> None:
    rows = resent_rows(start_cluster, tmp_path, backup)
    assert [rows.get(n) for n in range(20, 40)] == [2] * 20
