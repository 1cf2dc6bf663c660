"""A folder's follower stops rather than lose values to files that it no longer sees, or never saw."""

import time
from pathlib import Path

import pytest
from feeds import MOVING, NUMBERED, stored
from fees import ask
from folders import await_a_look, link, put, text_of
from harness import Cluster
from servers import following, rejects_in
from small_tables import create, create_with, refusal


@pytest.mark.parametrize("runs", [True, False])
def test_a_late_file_stops_it_after_the_newer_has_gone(cluster: Cluster, tmp_path: Path, runs: bool) -> None:
    table, newer = create(cluster, MOVING), put(tmp_path / "b.csv", text_of([(1, 1, 2)]), modified_s=2000)
    with following(cluster, table, tmp_path) as follower:
        await_a_look(cluster, table, follower)
        if not runs:
            follower.stop()
        newer.unlink()
        late = put(tmp_path / "a.csv", text_of([(1, 1, 1)]), modified_s=1000)
        if not runs:
            follower.start()
        assert "was loaded and has gone" in follower.failure()
        assert stored(cluster, table) == [(1, 1, 2)]
        late.touch()
        follower.start()
        follower.until(lambda: stored(cluster, table) == [(1, 1, 1)])


@pytest.mark.parametrize("runs", [True, False])
def test_so_it_does_after_the_newer_was_renamed(cluster: Cluster, tmp_path: Path, runs: bool) -> None:
    table, folder, done = create(cluster, MOVING), tmp_path / "in", tmp_path / "done"
    folder.mkdir()
    done.mkdir()
    newer = put(folder / "b.csv", text_of([(1, 1, 2)]), modified_s=2000)
    with following(cluster, table, folder) as follower:
        await_a_look(cluster, table, follower)
        if not runs:
            follower.stop()
        newer.rename(done / newer.name)
        cluster.cli("source", "rename", table, f"{folder}/", f"{done}/")
        put(folder / "a.csv", text_of([(1, 1, 1)]), modified_s=1000)
        if not runs:
            follower.start()
        assert "was loaded and has gone" in follower.failure()
    assert stored(cluster, table) == [(1, 1, 2)]


def test_a_gone_file_from_the_future_stops_no_new_one(cluster: Cluster, tmp_path: Path) -> None:
    table = create(cluster, MOVING)
    early = put(tmp_path / "a.csv", text_of([(1, 1, 1)]), modified_s=int(time.time()) + 9 * 3600)
    with following(cluster, table, tmp_path) as follower:
        follower.until(lambda: stored(cluster, table))
        await_a_look(cluster, table, follower)
        early.unlink()
        put(tmp_path / "b.csv", text_of([(2, 1, 1)]))
        follower.until(lambda: len(stored(cluster, table)) == 2)
        put(tmp_path / "late.csv", text_of([(1, 1, 0)]), modified_s=1000)
        assert "was loaded and has gone" in follower.failure()


def test_a_log_that_its_link_has_named_unseen_stops_it(cluster: Cluster, tmp_path: Path) -> None:
    table, folder = create(cluster, NUMBERED), tmp_path / "in"
    folder.mkdir()

    def rotate(hour: int) -> None:
        link(folder / "live.csv", put(tmp_path / f"log-{hour}.csv", text_of([(hour, 1, 1)])))
        put(tmp_path / f"other-{hour}.csv", "a\n1\n")

    rotate(9)
    with following(cluster, table, folder) as follower:
        await_a_look(cluster, table, follower)
        follower.stop()
        rotate(10)
        rotate(11)
        follower.start()
        assert "log-10.csv" in follower.failure()
        cluster.cli("load", table, tmp_path / "log-10.csv", "--on-conflict=replace")
        follower.start()
        follower.until(lambda: [row[0] for row in stored(cluster, table)] == [9, 10, 11])


def test_a_tie_is_a_bad_record(cluster: Cluster, tmp_path: Path) -> None:
    table, folder = create_with(cluster, version="int64", v="string"), tmp_path / "in"
    cluster.create_table(table, {**cluster.retrying("GET", f"/v1/tables/{table}").ok(), "version_by": "version"})
    folder.mkdir()
    put(folder / "a.csv", "k,id,version,v\n1,1,1,pending\n1,1,1,settled\n")
    with following(cluster, table, folder, "--rejects", tmp_path / "rejects") as follower:
        await_a_look(cluster, table, follower)
    assert "line 3" in rejects_in(tmp_path / "rejects")[0]["cause"]


def test_a_refill_takes_a_followed_folder_oldest_first(cluster: Cluster, tmp_path: Path) -> None:
    table = create(cluster, MOVING)
    for number in 9, 10:
        put(tmp_path / f"batch-{number}.csv", text_of([(1, 1, number)]), modified_s=number)
    with following(cluster, table, tmp_path) as follower:
        await_a_look(cluster, table, follower)
    cluster.cli("load", table, tmp_path, "--replace", "--on-conflict=replace")
    assert stored(cluster, table) == [(1, 1, 10)]


def test_a_load_of_its_folder_keeps_the_newer_value(cluster: Cluster, tmp_path: Path) -> None:
    table = create(cluster, MOVING)
    for number in 9, 10:
        put(tmp_path / f"batch-{number}.csv", text_of([(1, 1, number)]), modified_s=number)
    for flags in ["--on-conflict=replace"], ["--on-conflict=update"], ["--on-conflict=replace", "--replace"]:
        assert "--order=times" in refusal(cluster, table, tmp_path, *flags)
    assert stored(cluster, table) == []
    for order, value in ("times", 10), ("names", 9):
        cluster.cli("load", table, tmp_path, "--replace", "--on-conflict=replace", f"--order={order}")
        assert stored(cluster, table) == [(1, 1, value)]


def test_a_folder_needs_no_order_where_none_decides(cluster: Cluster, tmp_path: Path) -> None:
    table = create(cluster, MOVING)
    put(tmp_path / "a.csv", text_of([(1, 1, 1), (1, 1, 2), (2, 1, 2)]), modified_s=20)
    put(tmp_path / "b.csv", text_of([(2, 1, 2), (3, 1, 3)]), modified_s=10)
    put(tmp_path / "c.csv", text_of([(3, 1, 4)]), modified_s=30)
    cluster.cli("load", table, tmp_path, "--on-conflict=replace")
    assert stored(cluster, table) == [(1, 1, 2), (2, 1, 2), (3, 1, 4)]


@pytest.mark.parametrize(
    ("on_conflict", "files", "expected"),
    [
        ("replace", [("v", "1", 20), ("v", "2", 10), ("v", "3", 30)], (3, None)),
        ("replace", [("v", "1\n1,2", 20), ("v", "2", 10)], (2, None)),
        ("replace", [("v", "2\n1,1", 20), ("v", "2", 10)], None),
        ("replace", [("v", "1", 20), ("w", "2", 10)], None),
        ("update", [("v", "1", 20), ("w", "2", 10)], (1, 2)),
        ("update", [("v", "1", 20), ("v,w", ",2", 10)], None),
        ("update", [("v", "1", 20), ("v", "2", 10), ("w", "3", 30)], None),
    ],
    ids=["last file", "last row", "first row", "whole rows", "other columns", "null", "last file of another column"],
)
def test_a_folder_is_refused_only_if_the_orders_give_other_rows(
    cluster: Cluster,
    tmp_path: Path,
    on_conflict: str,
    files: list[tuple[str, str, int]],
    expected: tuple[int, int | None] | None,
) -> None:
    columns = [{"name": name, "type": "int64", "nullable": name != "k"} for name in "kvw"]
    table = create(cluster, {"columns": columns, "partition_by": "k", "primary_key": ["k"]})
    for number, (names, values, modified_s) in enumerate(files):
        put(tmp_path / f"{number}.csv", f"k,{names}\n1,{values}\n", modified_s=modified_s)
    if expected is None:
        assert "--order=times" in refusal(cluster, table, tmp_path, f"--on-conflict={on_conflict}")
    else:
        cluster.cli("load", table, tmp_path, f"--on-conflict={on_conflict}")
        assert [(row["v"], row["w"]) for row in ask(cluster, f"select v, w from {table}")] == [expected]
