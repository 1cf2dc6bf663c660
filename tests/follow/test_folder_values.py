"""A followed folder gives the table of its files applied once each, oldest first, or the follower stops."""

import gzip
import json
import os
import shutil
import subprocess
from pathlib import Path

import pytest
from conftest import StartCluster
from feeds import MOVING, NUMBERED, Row, as_object, stored
from folders import append, await_a_look, link, put, text_of
from harness import Cluster, eventually
from servers import catches_up, following
from small_tables import create

OLD = [(1, 1, 10), (2, 1, 20)]
NEW = [(1, 1, 11), (2, 1, 21), (3, 1, 31)]
NOTE = {"name": "note", "type": "string", "nullable": True}


@pytest.mark.parametrize("second", ["a.csv", "b.csv"])
def test_new_values_of_known_keys_are_stored(cluster: Cluster, tmp_path: Path, second: str) -> None:
    table = create(cluster, MOVING)
    with following(cluster, table, tmp_path) as follower:
        for name, rows in (("a.csv", OLD), (second, NEW), ("a.csv", OLD[:1]), ("a.csv", OLD)):
            put(tmp_path / name, text_of(rows))
            await_a_look(cluster, table, follower)
            assert stored(cluster, table)[: len(rows)] == rows


@pytest.mark.parametrize("how", ["packed", "renamed"])
def test_old_files_undo_nothing_under_other_names(cluster: Cluster, tmp_path: Path, how: str) -> None:
    table = create(cluster, MOVING)
    logs = [put(tmp_path / f"{n}.csv", text_of([(0, 1, 1), (n, 1, 1)]), 100 + n) for n in range(1, 21)]
    paid = [(n, 1, 2) for n in range(21)]
    put(tmp_path / "last.csv", text_of(paid), 200)
    cluster.cli("load", table, tmp_path, "--on-conflict=replace")
    for log in logs:
        subprocess.run(["gzip", log] if how == "packed" else ["mv", log, f"{log}.1"], check=True)
    with following(cluster, table, tmp_path) as follower:
        assert catches_up(cluster, table, follower) if how == "packed" else "source rename" in follower.failure()
    assert stored(cluster, table) == paid


def test_a_late_file_stops_it_only_if_it_would_undo_a_newer_one(cluster: Cluster, tmp_path: Path) -> None:
    table = create(cluster, MOVING)
    put(tmp_path / "new.csv", text_of(NEW), 300)
    with following(cluster, table, tmp_path) as follower:
        await_a_look(cluster, table, follower)
        put(tmp_path / "other.csv", text_of([(9, 1, 1)]), 200)
        await_a_look(cluster, table, follower)
        late = put(tmp_path / "late.csv", text_of(OLD), 100)
        assert "late.csv: it is older than" in follower.failure()
    with following(cluster, table, tmp_path) as follower:
        assert "`touch` it" in follower.failure()
    assert stored(cluster, table) == [*NEW, (9, 1, 1)]
    late.touch()
    with following(cluster, table, tmp_path) as follower:
        follower.until(lambda: stored(cluster, table)[:2] == OLD)


@pytest.mark.parametrize("text", ["", text_of([]), text_of([(9, 1, 1)])], ids=["empty", "header", "new row"])
@pytest.mark.parametrize("copied_s", [100, 200, 300])
def test_the_copy_of_a_truncated_log_undoes_none_of_its_later_rows(
    cluster: Cluster, tmp_path: Path, text: str, copied_s: int
) -> None:
    """They were written between the copy and the truncation, so only the table has them."""
    table, log = create(cluster, MOVING), put(tmp_path / "log.csv", text_of(OLD + NEW), 200)
    with following(cluster, table, tmp_path) as follower:
        await_a_look(cluster, table, follower)
    copy = put(tmp_path / "log.csv.1", text_of(OLD), copied_s)
    log.write_text(text)
    for _ in range(2):
        with following(cluster, table, tmp_path) as follower:
            assert not catches_up(cluster, table, follower) and "log.csv.1: it is older than" in follower.failure()
    copy.unlink()
    with following(cluster, table, tmp_path) as follower:
        await_a_look(cluster, table, follower)
    assert stored(cluster, table)[:3] == NEW


@pytest.mark.parametrize(("copied_s", "grown_s"), [(200, 0), (300, 0), (300, 400)])
@pytest.mark.parametrize("is_loaded", [True, False])
def test_the_copy_of_a_log_undoes_nothing_before_the_truncation(
    cluster: Cluster, tmp_path: Path, copied_s: int, grown_s: int, is_loaded: bool
) -> None:
    """The log gained rows between the copy's last read and its last write, so the copy is the newer file."""
    table, log = create(cluster, MOVING), put(tmp_path / "log.csv", text_of(OLD + NEW * is_loaded), 200)
    with following(cluster, table, tmp_path) as follower:
        await_a_look(cluster, table, follower)
    put(log, text_of(OLD + NEW + [(9, 1, 1)] * bool(grown_s)), grown_s or 200)
    copy = put(tmp_path / "log.csv.1", text_of(OLD), copied_s)
    with following(cluster, table, tmp_path) as follower:
        if grown_s and not is_loaded:  # The log is applied last.
            await_a_look(cluster, table, follower)
        else:
            assert not catches_up(cluster, table, follower) and "log.csv.1: it may be a copy" in follower.failure()
    copy.unlink()
    with following(cluster, table, tmp_path) as follower:
        await_a_look(cluster, table, follower)
    assert stored(cluster, table)[:3] == NEW


def test_a_whole_copy_undoes_no_row_of_its_own_tick(cluster: Cluster, tmp_path: Path) -> None:
    """The log was truncated and written again before the clock moved on, and its name comes first."""
    table, log = create(cluster, MOVING), put(tmp_path / "log.csv", text_of(OLD), 200)
    with following(cluster, table, tmp_path) as follower:
        await_a_look(cluster, table, follower)
    copy = put(tmp_path / "log.csv.1", text_of(OLD), 300)
    put(log, text_of(NEW), 300)
    with following(cluster, table, tmp_path) as follower:
        assert not catches_up(cluster, table, follower) and "log.csv.1: it is older than" in follower.failure()
    copy.unlink()
    with following(cluster, table, tmp_path) as follower:
        await_a_look(cluster, table, follower)
    assert stored(cluster, table) == NEW


@pytest.mark.parametrize(
    ("first", "second", "flags"),
    [(NEW, NEW[:2], []), (OLD + NEW, NEW[:2], []), (OLD + NEW, OLD, ["--if-alike=other"])],
    ids=["shorter list", "other values", "said to be another"],
)
def test_a_file_that_only_begins_like_another_is_loaded(
    cluster: Cluster, tmp_path: Path, first: list[Row], second: list[Row], flags: list[str]
) -> None:
    table = create(cluster, MOVING)
    put(tmp_path / "1.csv", text_of(first), 100)
    put(tmp_path / "2.csv", text_of(second), 200)
    with following(cluster, table, tmp_path, *flags) as follower:
        await_a_look(cluster, table, follower)
    assert stored(cluster, table) == [*second, NEW[2]]


def test_the_late_tail_of_an_older_file_undoes_no_newer_one(cluster: Cluster, tmp_path: Path) -> None:
    table = create(cluster, MOVING)
    old = put(tmp_path / "old.csv", text_of(OLD[:1]), 100)
    put(tmp_path / "new.csv", text_of(NEW), 300)
    with following(cluster, table, tmp_path) as follower:
        await_a_look(cluster, table, follower)
        put(old, text_of([OLD[0], (9, 1, 1)]), 150)
        await_a_look(cluster, table, follower)
        put(old, text_of([OLD[0], (9, 1, 1), OLD[1]]), 200)
        assert "old.csv: it is older than" in follower.failure()
    assert stored(cluster, table) == [*NEW, (9, 1, 1)]


@pytest.mark.parametrize("files_between", [0, 300])
def test_a_newer_file_is_known_after_it_has_grown_and_been_packed(
    cluster: Cluster, tmp_path: Path, files_between: int
) -> None:
    table, new = create(cluster, MOVING), put(tmp_path / "new.csv", text_of(NEW), 300)
    with following(cluster, table, tmp_path) as follower:
        await_a_look(cluster, table, follower)
    append(new, "9,1,1\n")
    subprocess.run(["gzip", new], check=True)
    put(tmp_path / "late.csv", text_of(OLD[1:]), 100)
    for number in range(files_between):
        put(tmp_path / f"{number}.csv", text_of([(10 + number, 1, 1)]), 200)
    for _ in range(2):
        with following(cluster, table, tmp_path) as follower:
            assert "late.csv: it is older than" in follower.failure()
    assert stored(cluster, table) == NEW


def test_a_packed_file_with_a_new_time_makes_no_file_late(cluster: Cluster, tmp_path: Path) -> None:
    table, log = create(cluster, MOVING), put(tmp_path / "1.csv", text_of(OLD), 100)
    with following(cluster, table, tmp_path) as follower:
        await_a_look(cluster, table, follower)
        (tmp_path / "1.csv.gz").write_bytes(gzip.compress(log.read_bytes()))
        log.unlink()
        await_a_look(cluster, table, follower)
    put(tmp_path / "2.csv", text_of(NEW), 200)
    with following(cluster, table, tmp_path) as follower:
        await_a_look(cluster, table, follower)
    assert stored(cluster, table) == NEW


def test_a_held_line_is_not_overtaken(cluster: Cluster, tmp_path: Path) -> None:
    table = create(cluster, MOVING)
    put(tmp_path / "1.csv", text_of(OLD).rstrip())
    put(tmp_path / "2.csv", text_of(NEW[1:]))
    with following(cluster, table, tmp_path) as follower:
        assert "--last-line=whole" in follower.failure()
    assert stored(cluster, table) == OLD[:1]
    with following(cluster, table, tmp_path, "--last-line=whole") as follower:
        await_a_look(cluster, table, follower)
    assert stored(cluster, table) == [OLD[0], *NEW[1:]]


@pytest.mark.parametrize("keyed", [True, False])
def test_no_pause_makes_half_a_line_a_row(cluster: Cluster, tmp_path: Path, keyed: bool) -> None:
    table = create(cluster, MOVING if keyed else NUMBERED)
    log = put(tmp_path / "log.csv", text_of(OLD)[:-2], 100)
    with following(cluster, table, tmp_path) as follower:
        follower.until(lambda: stored(cluster, table))
        assert stored(cluster, table) == OLD[:1]
        assert "--last-line=whole" in follower.said()
        append(log, "0\n")
        follower.until(lambda: stored(cluster, table) == OLD)


def test_a_line_that_was_taken_whole_is_replaced_when_it_grows(cluster: Cluster, tmp_path: Path) -> None:
    table, log = create(cluster, MOVING), put(tmp_path / "log.csv", text_of(OLD)[:-2], 100)
    with following(cluster, table, tmp_path, "--last-line=whole") as follower:
        follower.until(lambda: len(stored(cluster, table)) == 2)
        append(log, "0\n")
        await_a_look(cluster, table, follower)
    assert stored(cluster, table) == OLD


@pytest.mark.parametrize("keyed", [True, False])
def test_a_copy_that_lacks_the_last_rows_stops_it(cluster: Cluster, tmp_path: Path, keyed: bool) -> None:
    table, log = create(cluster, MOVING if keyed else NUMBERED), put(tmp_path / "log.csv", text_of(OLD), 100)
    shutil.copy2(log, tmp_path / ".copy")
    with following(cluster, table, tmp_path) as follower:
        append(log, "1,1,11\n")
        await_a_look(cluster, table, follower)
        (tmp_path / ".copy").rename(f"{log}.1")
        assert "log.csv.1: " in follower.failure()
    assert stored(cluster, table) == sorted([*OLD[keyed:], NEW[0]])


@pytest.mark.parametrize("keyed", [True, False])
def test_an_edit_of_a_growing_file_is_noticed(cluster: Cluster, tmp_path: Path, keyed: bool) -> None:
    rows = [(n, 1, 1) for n in range(2000)]
    table, log = create(cluster, MOVING if keyed else NUMBERED), put(tmp_path / "log.csv", text_of(rows[:-1]))
    with following(cluster, table, tmp_path) as follower, log.open("r+b", buffering=0) as file:
        await_a_look(cluster, table, follower)
        rows[5] = (5, 1, 2)
        file.write(text_of(rows).encode())
        if keyed:
            follower.until(lambda: stored(cluster, table) == rows)
        else:
            assert "table delete" in follower.failure()


def test_hourly_logs_are_read_and_other_files_are_named(cluster: Cluster, tmp_path: Path) -> None:
    table = create(cluster, MOVING)
    put(tmp_path / "log.csv.2027-01-08_21", text_of(OLD))
    put(tmp_path / "events.log", text_of(NEW))
    with following(cluster, table, tmp_path) as follower:
        await_a_look(cluster, table, follower)
        assert follower.said().count("events.log: it is left out") == 1
    assert stored(cluster, table) == OLD


def test_empty_logs_stop_nothing(cluster: Cluster, tmp_path: Path) -> None:
    table = create(cluster, NUMBERED)
    for name, content in {"a.ndjson.gz": gzip.compress(b""), "b.csv.gz": gzip.compress(b""), "c.csv": b"\n"}.items():
        (tmp_path / name).write_bytes(content)
        os.utime(tmp_path / name, (100, 100))
    with following(cluster, table, tmp_path) as follower:
        await_a_look(cluster, table, follower)
        append(tmp_path / "c.csv", text_of(OLD))
        follower.until(lambda: stored(cluster, table) == OLD)


def test_a_row_with_a_column_that_was_just_added_is_not_rejected(cluster: Cluster, tmp_path: Path) -> None:
    table, folder = create(cluster, NUMBERED), tmp_path / "in"
    folder.mkdir()
    with following(cluster, table, folder, "--rejects", tmp_path / "rejects") as follower:
        await_a_look(cluster, table, follower)
        cluster.create_table(table, {**NUMBERED, "columns": [*NUMBERED["columns"], NOTE]})
        put(folder / "a.ndjson", json.dumps({**as_object(OLD[0]), "note": "new"}) + "\n")
        await_a_look(cluster, table, follower)
    assert stored(cluster, table) == OLD[:1]
    assert not (tmp_path / "rejects").read_text()


def test_a_follower_vouches_for_no_rows_under_new_options(cluster: Cluster, tmp_path: Path) -> None:
    table = create(cluster, {**MOVING, "columns": [*MOVING["columns"], NOTE]})
    file = put(tmp_path / "a.csv", "id,account,step,note\n1,1,10,x\n")
    cluster.cli("load", table, file)
    with following(cluster, table, tmp_path, "--null=x") as follower:
        await_a_look(cluster, table, follower)
        append(file, "2,1,20,y\n")
        await_a_look(cluster, table, follower)
    assert "other values" in cluster.cli("load", table, file, "--null=x", check=False).stderr


def test_an_earlier_rescue_brings_no_erased_row_back(start_cluster: StartCluster, tmp_path: Path) -> None:
    cluster, folder = start_cluster(partitions=4), tmp_path / "folder"
    cluster.await_healthy()
    cluster.kill(2, 3)
    eventually(lambda: cluster.cli("declare-lost", 2, 3, "--yes", check=False).returncode == 0)
    folder.mkdir()
    table, file = create(cluster, MOVING), put(folder / "a.csv", text_of(OLD[:1]))
    with following(cluster, table, folder) as follower:
        await_a_look(cluster, table, follower)
    assert stored(cluster, table) == OLD[:1]
    cluster.cli("table", "delete", table, "--key", 1)
    cluster.cli("load", table, file)
    assert stored(cluster, table) == []


def test_a_renamed_file_is_not_doubled_by_other_options(cluster: Cluster, tmp_path: Path) -> None:
    table = create(cluster, {**NUMBERED, "columns": [*NUMBERED["columns"], {"name": "at", "type": "timestamp"}]})
    log = put(tmp_path / "a.csv", "id,account,step,at\n1,1,1,2026-03-24\n")
    with following(cluster, table, tmp_path) as follower:
        await_a_look(cluster, table, follower)
    log.rename(f"{log}.1")
    with following(cluster, table, tmp_path, "--timezone=+02:00") as follower:
        assert "loaded with no options" in follower.failure()
    assert len(stored(cluster, table)) == 1


def test_a_row_that_ties_with_the_stored_version_is_named(cluster: Cluster, tmp_path: Path) -> None:
    table = create(cluster, {**MOVING, "columns": [*MOVING["columns"], NOTE], "version_by": "step"})
    with following(cluster, table, tmp_path) as follower:
        put(tmp_path / "a.csv", "id,account,step,note\n1,1,1,a\n")
        await_a_look(cluster, table, follower)
        put(tmp_path / "b.csv", "id,account,step,note\n1,1,1,b\n")
        assert follower.failure().count("but other values") == 1


def test_one_file_under_two_values_is_refused(cluster: Cluster, tmp_path: Path) -> None:
    table = create(cluster, {**MOVING, "columns": [*MOVING["columns"], NOTE]})
    for note in "ab":
        (tmp_path / f"note={note}").mkdir()
    link(tmp_path / "note=b/log.csv", put(tmp_path / "note=a/log.csv", text_of(OLD)))
    with following(cluster, table, tmp_path, "--folders=columns") as follower:
        assert "are one file" in follower.failure()
    assert stored(cluster, table) == []
