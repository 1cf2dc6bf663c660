"""The rows of a restored cluster are overdue by the time that most nodes' clocks have reached."""

import subprocess
from pathlib import Path

import pytest
from conftest import StartCluster
from harness import tallyhost
from test_backup_holds import rows_of
from test_resending_after_a_restore import EXPIRING, QUICK_EXPIRY, RETENTION_S, await_expiry, send
from test_time_of_a_restore import row

FAST_CLOCK = """
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t id, struct timespec* now) {
  const long failed = syscall(SYS_clock_gettime, id, now);
  if (!failed && id == CLOCK_REALTIME) now->tv_sec += AHEAD_S;
  return (int)failed;
}
"""


def fast_clock(folder: Path, ahead_s: int) -> str:
    library = folder / "fast_clock.so"
    command = ["clang-19", "-shared", "-fPIC", f"-DAHEAD_S={ahead_s}", "-xc", "-", "-o", str(library)]
    subprocess.run(command, input=FAST_CLOCK, text=True, check=True)
    return str(library)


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

    answers = [
        send(target, rule, f"on_conflict={rule}", [row(n, 0, cents=700) | {"version": 4}]).body
        for n, rule in enumerate(["reject", "skip", "replace", "update"])
    ]
    target.cli("accept-time")
    await_expiry(target)
    assert [(one["version"], one["cents"]) for one in rows_of(target)] == [(5, 100)] * 4, answers


@pytest.mark.parametrize(
    ("cause", "count"),
    [
        ("a_long_stop", "inserted"),
        pytest.param(
            "wrong_clocks",
            "skipped",
            marks=pytest.mark.xfail(reason="it looks like a long stop", raises=AssertionError, strict=True),
        ),
    ],
)
def test_a_restored_cluster_starts_again_with_later_clocks(
    start_cluster: StartCluster, tmp_path: Path, monkeypatch: pytest.MonkeyPatch, cause: str, count: str
) -> None:
    """To the node, two hours in which the row expired are the same as a clock that has jumped by so much."""
    source, target = (start_cluster(nodes=1, partitions=1, limits=QUICK_EXPIRY) for _ in range(2))
    source.create_table("notes", EXPIRING)
    source.insert("notes", [row(1, 60, cents=100)])
    source.cli("backup", tmp_path / "backup")
    target.cli("restore", tmp_path / "backup")
    target.stop(1)
    monkeypatch.setenv("LD_PRELOAD", fast_clock(tmp_path, 2 * RETENTION_S))
    target.start(1)
    assert send(target, "anew", "on_conflict=skip", [row(1, 0, cents=700)]).ok().get(count) == 1, cause
