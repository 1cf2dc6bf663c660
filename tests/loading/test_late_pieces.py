"""A piece of a file whose rows have keys never undoes a later command on that file."""

import subprocess
from collections.abc import Callable
from pathlib import Path

import pytest
from harness import Cluster, Response, tallyhost
from relay import relay
from small_tables import create_with, values
from test_racing_loads import before
from tills import load, sources, unload, write

FIRST, SECOND = "k,id,v\n1,1,1\n", "k,id,v\n1,1,2\n"


def run_through(
    cluster: Cluster, admit: Callable[[str, str, bytes], bool], *words: object, piped: str | None = None
) -> subprocess.CompletedProcess[str]:
    with relay(cluster, admit, tells_level=True) as url:
        return tallyhost(*words, "--url", url, "--token", cluster.token, check=False, input=piped)


def late_piece(cluster: Cluster, *words: object, piped: str | None = None) -> Callable[[], Response]:
    """Ends the command at its first piece, and gives a way to let that arrive."""
    held: list[tuple[str, bytes]] = []

    def admit(_method: str, path: str, body: bytes) -> bool:
        if "/rows?" in path or "/deletions?" in path:
            held.append((path, body))
        return not held

    assert run_through(cluster, admit, *words, piped=piped).returncode == 1
    return lambda: cluster.request("POST", *held[0], headers={"Content-Type": "text/csv"})


@pytest.mark.parametrize("rule", ["--on-conflict=replace", "--on-conflict=update"])
def test_a_late_piece_does_not_undo_the_next_load(cluster: Cluster, tmp_path: Path, rule: str) -> None:
    table, file = create_with(cluster, v="int64"), write(tmp_path / "a.csv", FIRST)
    arrive = late_piece(cluster, "load", table, file, rule)
    cluster.cli("load", table, write(file, SECOND), rule)
    assert values(cluster, table) == [2]
    assert (arrive().status, values(cluster, table)) == (409, [2])


def test_a_late_piece_of_a_pipe_does_not_undo_the_next_load(cluster: Cluster) -> None:
    table = create_with(cluster, v="int64")
    words = "load", table, "-", "--format=csv", "--on-conflict=replace"
    arrive = late_piece(cluster, *words, piped=FIRST)
    tallyhost(*words, "--dir", cluster.dir, input=SECOND)
    arrive()
    assert values(cluster, table) == [2]


def test_pipes_with_the_same_first_key_do_not_stop_each_other(cluster: Cluster) -> None:
    table = create_with(cluster, v="int64")
    words = "load", table, "-", "--format=csv", "--on-conflict=replace"
    rival = before("/rows?", 0, lambda: tallyhost(*words, "--dir", cluster.dir, input=SECOND))
    done = run_through(cluster, lambda _method, path, _body: rival(path), *words, piped=FIRST + "1,2,3\n")
    assert (done.returncode, values(cluster, table)) == (0, [1, 3])


@pytest.mark.xfail(reason="the counts of a fenced try are dropped", raises=AssertionError, strict=True)
def test_a_pipe_counts_the_rows_of_a_piece_that_it_sent_again(cluster: Cluster) -> None:
    words = "load", create_with(cluster, v="int64"), "-", "--format=csv", "--on-conflict=replace"
    rival = before("/rows?", 0, lambda: tallyhost(*words, "--dir", cluster.dir, input=SECOND))
    rows = FIRST + "".join(f"{key},1,1\n" for key in range(2, 61))
    done = run_through(cluster, lambda _method, path, _body: rival(path), *words, piped=rows)
    assert "59 inserted, 0 already there, 1 replaced" in done.stdout


def test_a_load_that_starts_during_a_deletion_ends_it(cluster: Cluster, tmp_path: Path) -> None:
    table, file = create_with(cluster, v="int64"), write(tmp_path / "a.csv", FIRST)
    load(cluster, table, file)
    rival = before("/deletions?", 0, lambda: load(cluster, table, file))
    done = run_through(cluster, lambda _method, path, _body: rival(path), "table", "delete", table, "--rows", file)
    assert done.returncode == 1 and "another command has since" in done.stderr
    assert values(cluster, table) == [1] and sources(cluster, table) == {"a.csv": (1, 1)}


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
    load(cluster, table, file)
    assert (arrive().status, values(cluster, table)) == (409, [1])


def test_loads_that_only_add_rows_do_not_stop_each_other(cluster: Cluster, tmp_path: Path) -> None:
    table, file = create_with(cluster, v="int64"), write(tmp_path / "a.csv", FIRST)
    rival = before("/rows?", 0, lambda: load(cluster, table, file))
    assert run_through(cluster, lambda _method, path, _body: rival(path), "load", table, file).returncode == 0
    assert values(cluster, table) == [1]
