"""What follows the last good row of a log is stored, set aside, counted as lag, or stops the follower."""

import json
from pathlib import Path

import pytest
from feeds import MOVING, as_object, stored
from folders import HEADER, append, await_a_look, put, text_of
from harness import Cluster
from servers import following, report_of
from small_tables import create

OPEN_QUOTE = text_of([(1, 1, 1)]) + '2,"1,1\n3,1,1\n4,1,1\n'


def test_a_quote_that_hides_rows_of_a_closed_log_stops_the_follower(cluster: Cluster, tmp_path: Path) -> None:
    table = create(cluster, MOVING)
    put(tmp_path / "log.csv", OPEN_QUOTE, 100)
    with following(cluster, table, tmp_path, "--last-line=skip", "--rejects=/dev/null") as follower:
        assert "never closes" in follower.failure()


def test_lines_behind_an_open_quote_are_lag_while_the_log_is_written(cluster: Cluster, tmp_path: Path) -> None:
    table = create(cluster, MOVING)
    with (tmp_path / "log.csv").open("w") as log:
        log.write(text_of([(0, 1, 1)]))
        log.flush()
        with following(cluster, table, tmp_path) as follower:
            await_a_look(cluster, table, follower)
            log.write(OPEN_QUOTE.removeprefix(HEADER))
            log.flush()
            follower.until(lambda: report_of(cluster, table).get("lag_us", 0) > 8e6)
            assert stored(cluster, table) == [(0, 1, 1), (1, 1, 1)]


@pytest.mark.parametrize("header", ["id,step,account", "id,account,fee"])
def test_another_header_is_no_bad_row(cluster: Cluster, tmp_path: Path, header: str) -> None:
    table = create(cluster, MOVING)
    put(tmp_path / "log.csv", text_of([(1, 1, 1)]) + f"{header}\n2,5,7\n", 100)
    with following(cluster, table, tmp_path, "--rejects=/dev/null") as follower:
        assert "another header" in follower.failure()
    assert len(stored(cluster, table)) < 2


@pytest.mark.parametrize("before", ["", "7", "7,1", "7,1,", "\ufeff", "\0\0", "#"], ids=ascii)
def test_the_same_header_again_is_set_aside(cluster: Cluster, tmp_path: Path, before: str) -> None:
    table = create(cluster, MOVING)
    put(tmp_path / "log.csv", text_of([(1, 1, 1)]) + before + text_of([(2, 5, 7)]), 100)
    with following(cluster, table, tmp_path, "--rejects=/dev/null") as follower:
        follower.until(lambda: stored(cluster, table) == [(1, 1, 1), (2, 5, 7)])


def test_a_log_that_grew_by_no_row_holds_up_no_newer_one(cluster: Cluster, tmp_path: Path) -> None:
    def line(number: int) -> str:
        return json.dumps(as_object((number, 1, 1))) + "\n"

    table, log = create(cluster, MOVING), put(tmp_path / "a.ndjson", line(1))
    with following(cluster, table, tmp_path) as follower:
        follower.until(lambda: stored(cluster, table))
        append(log, "\n")
        await_a_look(cluster, table, follower)
        append(log, line(2))
        follower.until(lambda: len(stored(cluster, table)) == 2)
        append(log, "\n")
        await_a_look(cluster, table, follower)
        put(tmp_path / "b.ndjson", line(3))
        follower.until(lambda: len(stored(cluster, table)) == 3)
