"""Writes that are sent again after a restore meet the rows that they met at first, whatever has expired since."""

import time
from pathlib import Path
from typing import Any

import pytest
from conftest import StartCluster
from harness import Cluster
from test_backup_holds import rows_of
from test_resending_after_a_restore import EXPIRING, QUICK_EXPIRY, RETENTION_S, await_expiry, send, set_time

LINGERS = pytest.mark.xfail(reason="the earlier row has yet to expire again", raises=AssertionError, strict=True)
TODAY = pytest.mark.xfail(reason="the backup had no retention, so time is today's", raises=AssertionError, strict=True)


def row(n: int, age_s: int, cents: int) -> dict[str, Any]:
    at = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(time.time() - age_s))
    return {"key": 1, "n": n, "version": 0, "cents": cents, "at": at}


@pytest.mark.parametrize(
    "rule", ["replace", pytest.param("skip", marks=LINGERS), pytest.param("reject", marks=LINGERS)]
)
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
    await_expiry(target)
    answer = send(target, "anew", f"on_conflict={rule}", rows)
    target.cli("accept-time")
    await_expiry(target)
    assert rows_of(target) == rows, answer.body


@pytest.mark.parametrize("retention", ["before", pytest.param("after", marks=TODAY)])
def test_an_update_is_sent_again_to_a_table_that_got_its_retention_after_the_backup(
    start_cluster: StartCluster, tmp_path: Path, retention: str
) -> None:
    def work(cluster: Cluster) -> None:
        cluster.create_table("notes", EXPIRING)
        await_expiry(cluster)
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
