"""What happens to a topic behind its follower's back: it is made again, cut back or held up."""

import contextlib
from collections.abc import Iterable, Iterator
from typing import Any

import pytest
from broker import IN_TRANSACTION, Broker, Log
from feeds import MOVING, NUMBERED, as_object, stored
from harness import Cluster
from servers import following, report_of
from small_tables import create
from test_debezium_events import with_columns
from test_follow_kafka import FULL

VERSIONED = {**with_columns(note="string"), "version_by": "step"}


@pytest.fixture(scope="module")
def broker() -> Iterator[Broker]:
    with contextlib.closing(Broker()) as running:
        yield running


def add_rows(log: Log, numbers: Iterable[int], step: int = 1) -> None:
    for number in numbers:
        log.add(as_object((number, 7, step)), {"id": number, "account": 7})


@pytest.mark.parametrize("runs", [False, True])
@pytest.mark.parametrize("fate", ["longer", "as long", "cut back", "compacted"])
def test_another_log_at_the_same_offsets_stops_it(cluster: Cluster, broker: Broker, fate: str, runs: bool) -> None:
    table = create(cluster, MOVING)
    url = broker.create(table, policy="compact")
    add_rows(broker.topics[table][0], range(5))
    with following(cluster, table, url) as follower:
        follower.until(lambda: len(stored(cluster, table)) == 5)
        if not runs:
            follower.kill()
        with broker.lock:
            if fate != "cut back":
                broker.create(table, policy="compact")
            (log,) = broker.topics[table]
            log.cut(min(log.end, 4))
            add_rows(log, range(10, 15))
            add_rows(log, [] if fate == "as long" else [14, 15])
            if fate == "compacted":
                log.compact()
        if not runs:
            follower.start()
        assert "offset 4 of partition 0 no longer has the message" in follower.failure()
    assert len(stored(cluster, table)) == 5
    with following(cluster, table, url) as follower:
        assert "no longer has the message" in follower.failure()
    add_rows(log, [20])
    with following(cluster, table, url, "--skip-lost") as follower:
        follower.until(lambda: (20, 7, 1) in stored(cluster, table))
    with following(cluster, table, url, "--copy-again") as follower:
        follower.await_following()
    earlier = range(4) if fate == "cut back" else []
    later = range(10, 15 if fate == "as long" else 16)
    assert stored(cluster, table) == [(number, 7, 1) for number in (*earlier, *later, 20)]


@pytest.mark.parametrize("policy", ["delete", "compact"])
def test_it_goes_on_when_the_last_read_message_has_gone(cluster: Cluster, broker: Broker, policy: str) -> None:
    table = create(cluster, MOVING)
    url = broker.create(table, policy=policy)
    (log,) = broker.topics[table]
    add_rows(log, [1, 2])
    with following(cluster, table, url) as follower:
        follower.until(lambda: len(stored(cluster, table)) == 2)
        with broker.lock:
            add_rows(log, [2], step=2)
            log.compact()
            log.first = 2 if policy == "delete" else 0
        follower.until(lambda: stored(cluster, table) == [(1, 7, 1), (2, 7, 2)])


def test_a_stop_remembers_the_last_delete_of_every_partition(cluster: Cluster, broker: Broker) -> None:
    table = create(cluster, MOVING)
    url = broker.create(table, partitions=512, first=2**60)
    lanes = list(enumerate(broker.topics[table]))
    for lane, log in lanes:
        log.add({"op": "c", "after": as_object((lane, 6, 1))}, {"id": lane})
        log.add({"op": "u", "before": as_object((lane, 6, 1)), "after": as_object((lane, 7, 1))}, {"id": lane})
    with following(cluster, table, url, FULL) as follower:
        follower.until(lambda: stored(cluster, table) == [(lane, 7, 1) for lane, _ in lanes])
        for lane, log in lanes:
            log.add({"op": "d", "before": as_object((lane, 7, 1))}, {"id": lane})
        follower.until(lambda: not stored(cluster, table))
        follower.stop()
    for lane, log in lanes:
        log.add(None, {"id": lane})
        log.add({"op": "c", "after": as_object((lane, 8, 1))}, {"id": lane})
    with following(cluster, table, url, FULL) as follower:
        follower.until(lambda: stored(cluster, table) == [(lane, 8, 1) for lane, _ in lanes])


def test_the_lag_counts_messages_behind_an_open_transaction(cluster: Cluster, broker: Broker) -> None:
    table = create(cluster, MOVING)
    url = broker.create(table)
    (log,) = broker.topics[table]
    log.add(as_object((1, 7, 1)), flags=IN_TRANSACTION)
    add_rows(log, [2])
    with following(cluster, table, url) as follower:
        follower.until(lambda: report_of(cluster, table).get("lag_us", 0) > 4e6)
        follower.until(lambda: report_of(cluster, table).get("copying"))
        with broker.lock:
            log.abort()
        follower.until(lambda: report_of(cluster, table).get("copying") is False)
        assert stored(cluster, table) == [(2, 7, 1)]
        follower.until(lambda: report_of(cluster, table).get("lag_us", 4e6) < 4e6)


def test_the_end_of_a_shorter_log_makes_no_table_current(cluster: Cluster, broker: Broker) -> None:
    table = create(cluster, MOVING)
    url = broker.create(table)
    add_rows(broker.topics[table][0], range(5))
    with following(cluster, table, url) as follower:
        follower.until(lambda: len(stored(cluster, table)) == 5)
        broker.topics[table] = [Log(is_silent=True)]
        follower.until(lambda: report_of(cluster, table).get("lag_us", 0) > 4e6)


def change(operation: str, step: int, note: str = "", account: int = 7) -> dict[str, Any]:
    row = {"id": 1, "account": account, "step": step, "note": note}
    return {"op": operation, "before" if operation == "d" else "after": row}


def test_a_topic_that_is_read_anew_doubles_no_numbered_row(cluster: Cluster, broker: Broker) -> None:
    table = create(cluster, NUMBERED)
    url = broker.create(table)
    (log,) = broker.topics[table]
    for number in range(3):
        log.add({"id": number, "account": 7, "step": 1})
    with following(cluster, table, url) as follower:
        follower.until(lambda: len(stored(cluster, table)) == 3)
    log.cut(2)
    log.add({"id": 3, "account": 7, "step": 1})
    cluster.cli("follow", table, url, "--end")
    with following(cluster, table, url) as follower:
        follower.until(lambda: (3, 7, 1) in stored(cluster, table))
    assert stored(cluster, table) == [(number, 7, 1) for number in range(4)]


def test_a_lane_without_a_witness_gets_one(cluster: Cluster, broker: Broker) -> None:
    table = create(cluster, MOVING)

    def make_topic(first: int) -> str:
        url = broker.create(table)
        add_rows(broker.topics[table][0], range(first, first + 3))
        return url

    with following(cluster, table, make_topic(0)) as follower:
        follower.until(lambda: len(stored(cluster, table)) == 3)
        follower.stop()
    with following(cluster, table, make_topic(10), "--skip-lost") as follower:
        follower.await_following()
    with following(cluster, table, make_topic(20)) as follower:
        assert "no longer has the message" in follower.failure()
