"""A piece of a file whose rows have keys never undoes a later command on that file."""

import re
import subprocess
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from harness import Cluster, Response, tallyhost
from relay import relay
from small_tables import create_with, refusal, values
from test_racing_loads import before
from tills import count, load, sources, unload, write

FIRST, SECOND = "k,id,v\n1,1,1\n", "k,id,v\n1,1,2\n"


def run_through(
    cluster: Cluster, admit: Callable[[str, str, bytes], bool], *words: object, piped: str | None = None
) -> subprocess.CompletedProcess[str]:
    with relay(cluster, admit) as url:
        return tallyhost(*words, "--url", url, "--token", cluster.token, check=False, input=piped)


def late_piece(cluster: Cluster, *words: object, piped: str | None = None) -> Callable[[], Response]:
    """Ends the command at its first piece, and gives a way to let that arrive."""
    copies: list[Callable[[], Response]] = []
    with relay(cluster, lambda _method, path, _body: not re.search(r"/(rows|deletions)\?", path), copies) as url:
        assert tallyhost(*words, "--url", url, "--token", cluster.token, check=False, input=piped).returncode == 1
    return copies[-1]


@pytest.mark.parametrize("rule", ["--on-conflict=replace", "--on-conflict=update"])
def test_a_late_piece_does_not_undo_the_next_load(cluster: Cluster, tmp_path: Path, rule: str) -> None:
    table, file = create_with(cluster, v="int64"), write(tmp_path / "a.csv", FIRST)
    arrive = late_piece(cluster, "load", table, file, rule)
    cluster.cli("load", table, write(file, SECOND), rule)
    assert values(cluster, table) == [2]
    assert (arrive().status, values(cluster, table)) == (409, [2])


@pytest.mark.parametrize("repeat", [SECOND, "k,id,v\n2,1,0\n1,1,2\n"], ids=["alike", "with another first key"])
def test_a_late_piece_of_a_pipe_does_not_undo_the_next_load(cluster: Cluster, repeat: str) -> None:
    table = create_with(cluster, v="int64")
    words = "load", table, "-", "--format=csv", "--on-conflict=replace"
    arrive = late_piece(cluster, *words, piped=FIRST)
    tallyhost(*words, "--dir", cluster.dir, input=repeat)
    assert (arrive().status, values(cluster, table)) == (409, [2])


def test_a_late_piece_does_not_undo_the_load_of_another_file(cluster: Cluster, tmp_path: Path) -> None:
    table, rule = create_with(cluster, v="int64"), "--on-conflict=replace"
    arrive = late_piece(cluster, "load", table, write(tmp_path / "monday.csv", FIRST), rule)
    load(cluster, table, write(tmp_path / "tuesday.csv", SECOND), rule)
    assert (arrive().status, values(cluster, table)) == (409, [2])


def test_replacing_loads_at_once_all_end_and_count_each_row_once(cluster: Cluster, tmp_path: Path) -> None:
    def send(number: int) -> tuple[int, int]:
        rows = "".join(f"{key},{number},{'x' * 4000}\n" for key in range(4500))
        return load(cluster, table, write(tmp_path / f"{number}.csv", "k,id,v\n" + rows), "--on-conflict=replace")

    table = create_with(cluster, v="string")
    with ThreadPoolExecutor(4) as pool:
        assert list(pool.map(send, range(4))) == [(4500, 0)] * 4
    assert count(cluster, table) == 4 * 4500


def test_pipes_with_the_same_first_key_do_not_stop_each_other(cluster: Cluster) -> None:
    table = create_with(cluster, v="int64")
    words = "load", table, "-", "--format=csv", "--on-conflict=replace"
    rival = before("/rows?", 0, lambda: tallyhost(*words, "--dir", cluster.dir, input=SECOND))
    done = run_through(cluster, lambda _method, path, _body: rival(path), *words, piped=FIRST + "1,2,3\n")
    assert (done.returncode, values(cluster, table)) == (0, [1, 3])


def test_a_pipe_counts_the_rows_of_a_piece_that_it_sent_again(cluster: Cluster) -> None:
    words = "load", create_with(cluster, v="int64"), "-", "--format=csv", "--on-conflict=replace"
    rival = before("/rows?", 0, lambda: tallyhost(*words, "--dir", cluster.dir, input=SECOND))
    rows = FIRST + "".join(f"{key},1,1\n" for key in range(2, 61))
    done = run_through(cluster, lambda _method, path, _body: rival(path), *words, piped=rows)
    assert "59 inserted, 0 already there, 1 replaced" in done.stdout


@pytest.mark.parametrize("has_record", [True, False])
def test_no_load_of_rows_with_keys_starts_during_their_deletion(
    cluster: Cluster, tmp_path: Path, has_record: bool
) -> None:
    table, file = create_with(cluster, v="int64"), write(tmp_path / "a.csv", FIRST)
    load(cluster, table, file, *([] if has_record else ["--source=other"]))
    said: list[str] = []
    rival = before("/deletions?", 0, lambda: said.append(refusal(cluster, table, file)))
    done = run_through(cluster, lambda _method, path, _body: rival(path), "table", "delete", table, "--rows", file)
    assert done.returncode == 0 and "has begun and not ended" in said[0]
    assert not values(cluster, table) and sources(cluster, table) == ({} if has_record else {"other": (1, 1)})


def test_the_repeat_of_an_unchanged_file_fences_its_first_load(cluster: Cluster, tmp_path: Path) -> None:
    words = "load", create_with(cluster, v="int64"), write(tmp_path / "a.csv", FIRST), "--on-conflict=replace"
    arrive = late_piece(cluster, *words)
    cluster.cli(*words)
    assert b"source_fenced" in arrive().body


@pytest.mark.parametrize("has_grown", [False, True])
def test_a_deletion_stops_a_load_of_rows_with_keys(cluster: Cluster, tmp_path: Path, has_grown: bool) -> None:
    table, file = create_with(cluster, v="int64"), write(tmp_path / "a.csv", FIRST)
    if has_grown:
        load(cluster, table, file)
    write(file, FIRST + "1,2,2\n")
    deletion = before("/rows?", 0, lambda: unload(cluster, table, file))
    done = run_through(cluster, lambda _method, path, _body: deletion(path), "load", table, file)
    assert "another command has since deleted" in done.stderr
    assert not values(cluster, table) and not sources(cluster, table)
    assert load(cluster, table, file) == (2, 0)


def test_a_late_piece_of_a_deletion_spares_the_next_load(cluster: Cluster, tmp_path: Path) -> None:
    table, file = create_with(cluster, v="int64"), write(tmp_path / "a.csv", FIRST)
    load(cluster, table, file)
    arrive = late_piece(cluster, "table", "delete", table, "--rows", file)
    assert "has begun and not ended" in refusal(cluster, table, file) and unload(cluster, table, file) == 1
    load(cluster, table, file)
    assert (arrive().status, values(cluster, table)) == (409, [1])


def test_loads_that_only_add_rows_do_not_stop_each_other(cluster: Cluster, tmp_path: Path) -> None:
    table, file = create_with(cluster, v="int64"), write(tmp_path / "a.csv", FIRST)
    rival = before("/rows?", 0, lambda: load(cluster, table, file))
    assert run_through(cluster, lambda _method, path, _body: rival(path), "load", table, file).returncode == 0
    assert values(cluster, table) == [1]
