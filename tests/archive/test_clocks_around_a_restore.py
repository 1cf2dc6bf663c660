"""Wrong clocks around a backup or a restore cost no row, and misdate nothing."""

import os
import re
import time
from datetime import UTC, datetime, timedelta
from pathlib import Path

import pytest
from archives import (
    EXPIRING,
    QUICK_EXPIRY,
    RETENTION_S,
    Archived,
    await_expiry,
    confirm_retentions,
    fast_clock,
    now,
    row,
    rows_of,
    send,
)
from conftest import StartCluster
from harness import Cluster, eventually, tallyhost
from test_archive import refusal, restored
from test_first_moment_of_a_backup import printed_start

GATEWAYS = (4, 5, 6)


def on_a_machine(folder: Path, ahead: timedelta) -> dict[str, str]:
    return {**os.environ, "LD_PRELOAD": fast_clock(folder, int(ahead.total_seconds()))}


def test_the_start_that_restore_prints_lies_within_the_backup(start_cluster: StartCluster, tmp_path: Path) -> None:
    cluster, fast = start_cluster(nodes=1, partitions=2), on_a_machine(tmp_path, timedelta(minutes=5))
    before = datetime.now(UTC)
    tallyhost("backup", tmp_path / "backup", "--dir", cluster.dir, env=fast)
    assert before < printed_start(tmp_path / "backup") < datetime.now(UTC)


def restart_on(machine: dict[str, str], cluster: Cluster, node: int) -> None:
    cluster.stop(node)
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("LD_PRELOAD", machine["LD_PRELOAD"])
        cluster.start(node)


@pytest.mark.parametrize("ahead_s", [20, 300])
def test_a_backup_on_a_node_with_a_fast_clock_is_dated_by_the_others(
    start_cluster: StartCluster, tmp_path: Path, ahead_s: int
) -> None:
    cluster, fast = start_cluster(nodes=3, partitions=2), on_a_machine(tmp_path, timedelta(seconds=ahead_s))
    restart_on(fast, cluster, 1)
    before = datetime.now(UTC)
    tallyhost("backup", tmp_path / "backup", "--url", cluster.url(1), "--token", cluster.token, env=fast)
    assert before < printed_start(tmp_path / "backup") < datetime.now(UTC)


def test_an_archive_beside_a_fast_clock_is_restored_to_the_true_time(
    start_cluster: StartCluster, tmp_path: Path
) -> None:
    source, target = (start_cluster(nodes=nodes, partitions=3) for nodes in (3, 1))
    source.create_table("notes", EXPIRING)
    source.cli("archive", "start", tmp_path / "archive")
    restart_on(on_a_machine(tmp_path, timedelta(days=400)), source, 1)
    source.insert("notes", first := [row(1, 0, cents=1)])
    between = now()
    source.insert("notes", [row(2, 0, cents=1)])
    source.cli("archive", "stop")
    target.cli("restore", tmp_path / "archive", "--to", between)
    assert rows_of(target) == first


@pytest.mark.parametrize(("gateways", "wrong", "ahead_s"), [(1, 4, -3), (0, 2, -3), (0, 1, -3), (0, 2, 3)])
def test_an_archive_beside_a_wrong_clock_and_a_stopped_node_is_restored_to_the_true_time(
    start_cluster: StartCluster, tmp_path: Path, gateways: int, wrong: int, ahead_s: int
) -> None:
    source, target = start_cluster(nodes=3, gateways=gateways, partitions=2), start_cluster(nodes=1, partitions=2)
    source.create_table("notes", EXPIRING)
    source.cli("archive", "start", tmp_path / "archive")
    time.sleep(3)  # The nodes compare their clocks each second.
    restart_on(on_a_machine(tmp_path, timedelta(seconds=ahead_s)), source, wrong)
    source.stop(3)
    time.sleep(4)
    source.insert("notes", first := [row(1, 0, cents=1)], node=1)
    time.sleep(1)
    between = now()
    time.sleep(1)
    source.insert("notes", [row(2, 0, cents=1)], node=1)
    time.sleep(3)  # Even the slow clock passes that time.
    source.cli("archive", "stop")
    target.cli("restore", tmp_path / "archive", "--to", between)
    assert rows_of(target) == first


def test_no_live_row_expires_after_a_restore_by_a_slow_clock(start_cluster: StartCluster, tmp_path: Path) -> None:
    old, new = (start_cluster(nodes=1, partitions=1, limits=QUICK_EXPIRY) for _ in range(2))
    old.create_table("notes", EXPIRING)
    old.insert("notes", rows := [row(1, RETENTION_S - 600, cents=1)])
    old.cli("backup", tmp_path / "backup")
    tallyhost("restore", tmp_path / "backup", "--dir", new.dir, env=on_a_machine(tmp_path, timedelta(days=-8)))
    confirm_retentions(new)
    await_expiry(new)
    assert rows_of(new) == rows


@pytest.mark.parametrize("ahead_s", [0, 2 * RETENTION_S])
def test_a_live_row_keeps_out_older_ones_after_a_restore_on_a_machine_with_a_fast_clock(
    start_cluster: StartCluster, tmp_path: Path, monkeypatch: pytest.MonkeyPatch, ahead_s: int
) -> None:
    """The restore is run on the machine of node 1. The two other clocks are right, and the rows are a minute old."""
    source, target = (start_cluster(nodes=nodes, partitions=1, limits=QUICK_EXPIRY) for nodes in (1, 3))
    source.create_table("notes", {**EXPIRING, "version_by": "version"})
    source.insert("notes", [row(n, 60, cents=100) | {"version": 5} for n in range(4)])
    source.cli("backup", tmp_path / "backup")

    target.stop(1)
    with monkeypatch.context() as machine:
        machine.setenv("LD_PRELOAD", fast_clock(tmp_path, ahead_s))
        target.start(1)
        tallyhost("restore", tmp_path / "backup", "--url", target.url(1), "--token", target.token)
    confirm_retentions(target)

    answers = [
        send(target, rule, f"on_conflict={rule}", [row(n, 0, cents=700) | {"version": 4}]).body
        for n, rule in enumerate(["reject", "skip", "replace", "update"])
    ]
    await_expiry(target)
    assert [(one["version"], one["cents"]) for one in rows_of(target)] == [(5, 100)] * 4, answers


@pytest.mark.parametrize(("cause", "count"), [("a_long_stop", "inserted"), ("wrong_clocks", "skipped")])
def test_a_restored_cluster_starts_again_with_later_clocks(
    start_cluster: StartCluster, tmp_path: Path, cause: str, count: str
) -> None:
    """As in any cluster, only the operator can tell two hours in which the row expired from a clock that has jumped."""
    old, later = Archived(start_cluster, tmp_path), on_a_machine(tmp_path, timedelta(seconds=2 * RETENTION_S))
    old.source.create_table("notes", EXPIRING)
    old.source.insert("notes", [row(1, 60, cents=100)])
    old.start()
    target = old.restore()
    restart_on(later, target, 1)
    if cause == "a_long_stop":
        tallyhost("accept-time", "--dir", target.dir, env=later)
    await_expiry(target)
    assert send(target, "anew", "on_conflict=skip", [row(1, 0, cents=700)]).ok().get(count) == 1


def standby(start_cluster: StartCluster, backup: Path) -> Cluster:
    source = start_cluster(nodes=1, partitions=2)
    source.create_table("notes", EXPIRING)
    source.insert("notes", [row(1, 60, cents=100)])
    source.cli("backup", backup)
    return start_cluster(nodes=3, gateways=3, partitions=2)


@pytest.mark.parametrize("down", [2, 3])
def test_a_restored_node_takes_inserts_after_a_restart_without_gateways(
    start_cluster: StartCluster, tmp_path: Path, down: int
) -> None:
    cluster = standby(start_cluster, tmp_path / "backup")
    cluster.cli("restore", tmp_path / "backup")
    cluster.kill(*GATEWAYS[:down])
    time.sleep(3)
    cluster.stop(2)
    cluster.start(2)
    deadline = time.monotonic() + 20
    while (answer := cluster.request("POST", "/v1/tables/notes/rows", [row(2, 0, cents=1)], node=2)).retryable:
        assert time.monotonic() < deadline, answer.body
        time.sleep(0.2)
    answer.ok()


def test_two_wrong_clocks_of_six_overwrite_no_live_row(
    start_cluster: StartCluster, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    cluster = standby(start_cluster, tmp_path / "backup")
    cluster.cli("restore", tmp_path / "backup")
    cluster.kill(*GATEWAYS)
    with monkeypatch.context() as machines:
        machines.setenv("LD_PRELOAD", fast_clock(tmp_path, 2 * RETENTION_S))
        for node in (2, 3):
            cluster.stop(node)
            cluster.start(node)
    time.sleep(2)
    cluster.pause(1)
    time.sleep(1.5)
    cluster.resume(1)
    time.sleep(5)  # All three answer again, and disagree.
    for node in (1, 2, 3):
        answer = cluster.request("POST", "/v1/tables/notes/rows?on_conflict=skip", [row(1, 0, cents=1)], node=node)
        assert answer.retryable or answer.ok().get("skipped") == 1, (node, answer.body)


def test_a_restart_beside_a_fast_clock_and_a_stopped_node_keeps_the_true_time(
    start_cluster: StartCluster, tmp_path: Path
) -> None:
    source, target = start_cluster(nodes=3, partitions=2), start_cluster(nodes=1, partitions=2)
    source.create_table("notes", EXPIRING)
    source.cli("archive", "start", tmp_path / "archive")
    time.sleep(3)
    restart_on(on_a_machine(tmp_path, timedelta(hours=1)), source, 2)
    time.sleep(4)
    source.stop(3)
    source.stop(1)
    source.start(1)
    time.sleep(6)
    source.insert("notes", first := [row(1, 0, cents=1)], node=1)
    time.sleep(1)
    between = now()
    time.sleep(1)
    source.insert("notes", [row(2, 0, cents=1)], node=1)
    source.cli("archive", "stop")
    target.cli("restore", tmp_path / "archive", "--to", between)
    assert rows_of(target) == first


def test_two_restarts_beside_a_stopped_node_keep_the_true_time(start_cluster: StartCluster, tmp_path: Path) -> None:
    """A slow clock beside a right one looks like a right one beside a fast one, so those times are refused."""
    source, folder = start_cluster(nodes=3, partitions=2), tmp_path / "archive"
    source.create_table("notes", EXPIRING)
    source.insert("notes", rows := [row(0, 0, cents=1)])
    source.cli("archive", "start", folder)
    source.kill(*source.ids)
    source.start(1)
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("LD_PRELOAD", fast_clock(tmp_path, -10))
        source.start(2)
    time.sleep(12)
    source.insert("notes", first := [row(1, 0, cents=1)], node=1)
    time.sleep(1)
    between = now()
    time.sleep(1)
    source.insert("notes", second := [row(2, 0, cents=1)], node=1)
    written = now()
    eventually(lambda: (source.status()["archive"]["until"] or "") > written, "the archive to pass that time")
    assert "cannot date the latest writes" in str(source.status()["problems"])
    assert "clocks disagreed" in refusal(folder, "--to", between)
    assert rows_of(restored(start_cluster, folder)) == rows + first + second

    source.start(3)
    eventually(lambda: "cannot date" not in str(source.status()["problems"]), "a dated point")
    time.sleep(1)
    dated = now()
    time.sleep(1)
    source.insert("notes", [row(3, 0, cents=1)], node=1)
    source.cli("archive", "stop")
    before, after = re.findall(r"--to (\S+Z)", refusal(folder, "--to", between))
    assert rows_of(restored(start_cluster, folder, "--to", before)) == rows
    for moment in (after, dated):
        assert rows_of(restored(start_cluster, folder, "--to", moment)) == rows + first + second


@pytest.mark.parametrize("ahead_s", [-10, 0])
def test_a_new_keeper_knows_whether_the_clocks_disagreed_while_the_archive_was_held_up(
    start_cluster: StartCluster, tmp_path: Path, ahead_s: int
) -> None:
    source, folder = start_cluster(nodes=3, partitions=2), tmp_path / "archive"
    source.create_table("notes", EXPIRING)
    source.insert("notes", rows := [row(0, 0, cents=1)])
    source.cli("archive", "start", folder)
    source.kill(*source.ids)
    folder.rename(tmp_path / "aside")
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("LD_PRELOAD", fast_clock(tmp_path, ahead_s))
        source.start(2)
    source.start(1)
    time.sleep(12)
    source.insert("notes", first := [row(1, 0, cents=1)], node=1)
    time.sleep(1)
    between = now()
    time.sleep(1)
    second = [row(n, 0, cents=1) for n in range(2, 10)]
    source.insert("notes", second, node=1)
    source.start(3)
    for node in (2, 1):
        time.sleep(2)  # The nodes compare their clocks each second.
        source.stop(node)
        source.start(node)
    (tmp_path / "aside").rename(folder)
    written = now()
    eventually(lambda: (source.status()["archive"]["until"] or "") > written, "the archive to catch up")
    source.cli("archive", "stop")
    if ahead_s == 0:
        assert rows_of(restored(start_cluster, folder, "--to", between)) == rows + first
        return
    before, after = re.findall(r"--to (\S+Z)", refusal(folder, "--to", between))
    assert rows_of(restored(start_cluster, folder, "--to", before)) == rows
    assert rows_of(restored(start_cluster, folder, "--to", after)) == rows + first + second


def test_an_archive_that_begins_undated_refuses_its_first_times(start_cluster: StartCluster, tmp_path: Path) -> None:
    source, folder = start_cluster(nodes=3, partitions=2), tmp_path / "archive"
    source.create_table("notes", EXPIRING)
    source.kill(*source.ids)
    source.start(1)
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("LD_PRELOAD", fast_clock(tmp_path, 10))
        source.start(2)
    source.insert("notes", rows := [row(1, 0, cents=1)], node=1)
    source.cli("archive", "start", folder)
    between = now()
    time.sleep(1.5)
    source.cli("archive", "stop")
    assert "clocks disagreed" in refusal(folder, "--to", between)
    assert rows_of(restored(start_cluster, folder)) == rows
