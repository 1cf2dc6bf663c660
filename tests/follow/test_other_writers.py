"""A follower empties no table that has the rows of others."""

from collections.abc import Callable
from pathlib import Path
from urllib.request import Request, urlopen

import pytest
from broker import Broker
from feeds import as_object, stored
from harness import Cluster
from pairs import PLAIN, TWO_ROWS, Pair, migrated_unwatched, server
from relay import relay
from servers import Postgres, catches_up, following
from test_kafka_history import broker
from tills import sources

__all__ = ["broker", "server"]
OTHER = (9, 9, 1)
LIST_SOURCES = b"\x01\x01\x00"


def followed(cluster: Cluster, server: Postgres) -> Pair:
    pair = Pair(cluster, server)
    pair.run(TWO_ROWS)
    with pair.follow() as follower:
        assert pair.catches_up(follower)
    return pair


def check_truncation_stops(pair: Pair, cause: str) -> None:
    pair.run("truncate $")
    with pair.follow() as follower:
        assert not catches_up(pair.cluster, pair.name, follower)
        assert cause in follower.failure()
    assert OTHER in stored(pair.cluster, pair.name)


def test_an_update_that_adds_a_row_counts(cluster: Cluster, server: Postgres) -> None:
    pair = followed(cluster, server)
    cluster.retrying("POST", f"/v1/tables/{pair.name}/rows?on_conflict=update", [as_object(OTHER)]).ok()
    check_truncation_stops(pair, "other clients wrote")


def test_an_ended_topic_counts_until_it_is_forgotten(cluster: Cluster, server: Postgres, broker: Broker) -> None:
    pair = followed(cluster, server)
    url, mark = broker.create(pair.name), f"ended:kafka:{pair.name}"
    broker.topics[pair.name][0].add(as_object(OTHER))
    for _ in range(2):
        with following(cluster, pair.name, url) as follower:
            follower.await_following()
            follower.until(lambda: OTHER in stored(cluster, pair.name))
        cluster.cli("follow", pair.name, url, "--end")
    check_truncation_stops(pair, mark)
    cluster.cli("source", "forget", pair.name, mark)
    with pair.follow() as follower:
        assert pair.catches_up(follower)


def test_a_truncation_spares_a_file_that_is_loaded_just_before_it(
    cluster: Cluster, server: Postgres, tmp_path: Path
) -> None:
    pair = migrated_unwatched(cluster, server, PLAIN, "truncate $")
    (file := tmp_path / "a.csv").write_text("id,account,step,note\n9,9,1,\n")
    bodies = [b""]

    def admit(method: str, path: str, body: bytes) -> bool:
        if bodies[-1] == LIST_SOURCES and path.endswith("/changes"):
            cluster.cli("load", pair.name, file)
        if method != "GET":
            bodies.append(body)
        return True

    with (
        relay(cluster, admit, tells_level=True) as url,
        pair.follow("--url", url, "--token", cluster.token) as follower,
    ):
        catches_up(cluster, pair.name, follower)
    if "a.csv" not in sources(cluster, pair.name):
        pytest.fail("the file was not loaded")
    assert (9, 9, 1) in stored(cluster, pair.name)


def test_a_truncation_that_is_set_aside_has_erased_nothing(cluster: Cluster, server: Postgres, tmp_path: Path) -> None:
    pair = migrated_unwatched(
        cluster, server, f"{PLAIN}; insert into $ select n, n, 1 from generate_series(10, 99) n", "truncate $"
    )
    bodies = [b"", b""]

    def admit(method: str, path: str, body: bytes) -> bool:
        if bodies[-2] == LIST_SOURCES and path.endswith("/changes"):
            cluster.insert(pair.name, [as_object((9, 9, 1))])
        if method != "GET":
            bodies.append(body)
        return True

    with relay(cluster, admit, tells_level=True) as url:
        pair.refusal("--url", url, "--token", cluster.token)
    with pair.follow("--rejects", tmp_path / "rejects") as follower:
        assert not catches_up(cluster, pair.name, follower) or len(stored(cluster, pair.name)) == 93


def refusal_after(pair: Pair, step: Callable[[], object], *flags: str, requests: int) -> str:
    """Runs `step` before the last of so many requests after the watch and the listing. False refuses that one."""
    seen: list[bool | None] = []

    def admit(method: str, path: str, body: bytes) -> bool:
        if method == "GET":  # The follower asks about the archive at any time.
            return True
        seen.append(None if body == LIST_SOURCES else path.endswith("/changes"))
        return seen[-requests - 2 :] != [True, None, *[True] * requests] or step() is not False

    with relay(pair.cluster, admit, tells_level=True) as url:
        return pair.refusal("--url", url, "--token", pair.cluster.token, *flags)


@pytest.mark.parametrize("flag", ["--rejects=/dev/null", "--erase-other-rows", "--copy-again"])
@pytest.mark.parametrize("kind", ["file", "topic"])
def test_a_source_that_starts_after_the_question_keeps_its_rows(
    cluster: Cluster, server: Postgres, broker: Broker, tmp_path: Path, kind: str, flag: str
) -> None:
    pair = migrated_unwatched(cluster, server, PLAIN, "truncate $")

    def load() -> None:
        (file := tmp_path / "a.csv").write_text("id,account,step,note\n9,9,1,\n")
        cluster.cli("load", pair.name, file, "--source=late")

    def follow() -> None:
        url = broker.create(pair.name)
        broker.topics[pair.name][0].add(as_object(OTHER))
        with following(cluster, pair.name, url, "--source=late") as follower:
            follower.until(lambda: OTHER in stored(cluster, pair.name))

    clear = 1 if flag == "--erase-other-rows" else 2  # Otherwise the question for clients' rows comes first.
    assert "another source wrote" in refusal_after(pair, load if kind == "file" else follow, flag, requests=clear)
    assert "the rows of late" in pair.refusal("--rejects=/dev/null")
    assert cluster.retrying("GET", f"/v1/tables/{pair.name}/rows?key=9").ok()["rows"]
    cluster.cli("source", "forget", pair.name, "late")
    with pair.follow() as follower:
        assert pair.catches_up(follower), follower.said()


def test_a_truncation_that_was_applied_but_not_saved_stops_nothing(cluster: Cluster, server: Postgres) -> None:
    pair = migrated_unwatched(cluster, server, PLAIN, "truncate $")
    assert "cut short" in refusal_after(pair, lambda: False, requests=3)
    cluster.insert(pair.name, [as_object(OTHER)])
    with pair.follow() as follower:
        assert catches_up(cluster, pair.name, follower), follower.said()
    assert stored(cluster, pair.name) == [OTHER]


def test_a_follower_that_knows_only_level_1_erases_no_row_of_a_client(cluster: Cluster, server: Postgres) -> None:
    pair = migrated_unwatched(cluster, server, PLAIN, "truncate $")
    cluster.insert(pair.name, [as_object(OTHER)])
    with relay(cluster, lambda *_: True) as url, pair.follow("--url", url, "--token", cluster.token) as follower:
        assert not catches_up(cluster, pair.name, follower)
        assert "other clients wrote" in follower.failure()
    assert len(stored(cluster, pair.name)) == 3


def load_other_row(pair: Pair, folder: Path) -> None:
    (file := folder / "a.csv").write_text("id,account,step,note\n9,9,1,\n")
    pair.cluster.cli("load", pair.name, file, "--source=late")


def test_no_restart_within_a_truncation_erases_a_loaded_file(
    cluster: Cluster, server: Postgres, tmp_path: Path
) -> None:
    pair = migrated_unwatched(cluster, server, PLAIN, "truncate $")
    assert "another source wrote" in refusal_after(pair, lambda: load_other_row(pair, tmp_path), requests=2)
    for _ in range(3):
        with pair.follow() as follower:
            assert not catches_up(cluster, pair.name, follower)
            assert "the rows of late" in follower.failure()
        assert OTHER in stored(cluster, pair.name)
    cluster.cli("source", "forget", pair.name, "late")
    with pair.follow() as follower:
        assert pair.catches_up(follower), follower.said()


@pytest.mark.xfail(reason="a partition cannot tell a repeated watch from a new one", raises=AssertionError, strict=True)
def test_a_late_repeat_of_the_watch_erases_no_loaded_file(cluster: Cluster, server: Postgres, tmp_path: Path) -> None:
    pair = migrated_unwatched(cluster, server, PLAIN, "truncate $")
    bodies = [b"", b""]

    def admit(_method: str, path: str, body: bytes) -> bool:
        if bodies[-2] == LIST_SOURCES and path.endswith("/changes"):
            load_other_row(pair, tmp_path)
            headers = {"Authorization": f"Bearer {cluster.token}", "Content-Type": "application/octet-stream"}
            urlopen(Request(cluster.url(1) + path, bodies[-3], headers)).close()
        bodies.append(body)
        return True

    with (
        relay(cluster, admit, tells_level=True) as url,
        pair.follow("--url", url, "--token", cluster.token) as follower,
    ):
        catches_up(cluster, pair.name, follower)
    if "late" not in sources(cluster, pair.name):
        pytest.fail("the file was not loaded")
    assert OTHER in stored(cluster, pair.name)
