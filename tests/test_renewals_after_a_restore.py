"""An update that is sent again after a restore keeps the values that it does not name."""

import time
from pathlib import Path

import pytest
from conftest import StartCluster
from harness import Cluster
from test_backup_holds import rows_of
from test_resending_after_a_restore import QUICK_EXPIRY, await_expiry, send, set_time

SUBSCRIPTIONS = {
    "columns": [
        {"name": "key", "type": "int64"},
        {"name": "n", "type": "int64"},
        {"name": "at", "type": "timestamp"},
        {"name": "plan", "type": "string", "nullable": True},
    ],
    "partition_by": "key",
    "primary_key": ["key", "n"],
    "order_by": "at",
    "retention_s": 3600,
}


def utc(seconds: float) -> str:
    return time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(seconds))


@pytest.mark.parametrize("renewed_by_s", [1800, 86400])
def test_a_renewal_that_is_sent_again_keeps_the_other_values_of_its_row(
    start_cluster: StartCluster, tmp_path: Path, renewed_by_s: int
) -> None:
    """`at` is when a subscription ends. It was renewed half an hour ago, ten minutes before its row was due."""

    def renew(cluster: Cluster) -> tuple[object, object]:
        answer = send(cluster, "renew", "on_conflict=update", [{"key": 1, "n": 1, "at": utc(end + renewed_by_s)}])
        return answer.ok().get("updated"), rows_of(cluster)

    source, target = (start_cluster(nodes=1, partitions=1, limits=QUICK_EXPIRY) for _ in range(2))
    set_time(source, ago_s=1800)
    source.create_table("notes", SUBSCRIPTIONS)
    end = time.time() - 3600 - 1200
    source.insert("notes", [{"key": 1, "n": 1, "at": utc(end), "plan": "gold"}])
    source.cli("backup", tmp_path / "backup")
    first = renew(source)
    target.cli("restore", tmp_path / "backup")
    assert renew(target) == first


@pytest.mark.xfail(reason="it looks like a renewal that came in time", raises=AssertionError, strict=True)
def test_an_update_that_made_an_expired_row_anew_brings_no_old_value_back(
    start_cluster: StartCluster, tmp_path: Path
) -> None:
    source, target = (start_cluster(nodes=1, partitions=1, limits=QUICK_EXPIRY) for _ in range(2))
    set_time(source, ago_s=1800)
    source.create_table("notes", SUBSCRIPTIONS)
    source.insert("notes", [{"key": 1, "n": 1, "at": utc(time.time() - 3600 - 1200), "plan": "gold"}])
    source.cli("backup", tmp_path / "backup")
    set_time(source, ago_s=0)
    await_expiry(source)
    target.cli("restore", tmp_path / "backup")
    rows = [{"key": 1, "n": 1, "at": utc(time.time())}]
    for cluster in (source, target):
        send(cluster, "anew", "on_conflict=update", rows).ok()
    assert rows_of(target) == rows_of(source)
