"""What happens to a topic behind its follower's back: it is made again, cut back, compacted or held up."""

import contextlib
import math
import time
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import Any

import pytest
from broker import IN_TRANSACTION, Broker, Log
from conftest import StartCluster
from feeds import MOVING, NUMBERED, as_object, stored
from harness import Cluster, eventually
from servers import following, report_of
from small_tables import create
from test_debezium_events import KEY, LAST, noted, with_columns
from test_follow_kafka import FULL, UNCHANGED
from test_followed_values import schema_of, values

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
    cluster.cli("follow", table, url, "--end")
    with following(cluster, table, url) as follower:
        follower.until(lambda: (10, 7, 1) in stored(cluster, table))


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


def compact_during_a_stop(cluster: Cluster, broker: Broker, table: str, values: list[Any], key: Any) -> list[str]:
    """The follower reads only the first of the values. Gives its arguments."""
    arguments = [broker.create(table, policy="compact")]
    (log,) = broker.topics[table]
    log.add(values[0], key)
    with following(cluster, table, *arguments) as follower:
        follower.until(lambda: stored(cluster, table))
    for value in values[1:]:
        log.add(value, key)
    log.compact()
    return arguments


@pytest.mark.parametrize("last_step", [1, 2])
def test_a_row_is_born_again_after_a_compacted_delete(cluster: Cluster, broker: Broker, last_step: int) -> None:
    table = create(cluster, {**with_columns(note="string"), "version_by": "step"})
    values = [change("r", 5), change("d", 0), None, change("c", 1), change("u", 2)][: 3 + last_step]
    with following(cluster, table, *compact_during_a_stop(cluster, broker, table, values, KEY)) as follower:
        follower.until(lambda: stored(cluster, table) == [(1, 7, last_step)])


@pytest.mark.parametrize(
    ("schema", "values", "key", "cause"),
    [
        (
            with_columns(note="string"),
            [change("c", 1, "old"), change("u", 2, "new"), change("u", 3, UNCHANGED)],
            KEY,
            "it leaves out note",
        ),
        (MOVING, [as_object((1, account, 1)) for account in (7, 8, 9)], {"id": 1}, "its key lacks account"),
        (NUMBERED, [as_object((1, 7, step)) for step in (1, 2, 3)], KEY, "its key lacks _row"),
    ],
)
def test_a_message_that_cannot_stand_for_compacted_ones_stops_it(
    cluster: Cluster, broker: Broker, schema: dict[str, Any], values: list[Any], key: Any, cause: str
) -> None:
    table = create(cluster, schema)
    arguments = compact_during_a_stop(cluster, broker, table, values, key)
    for _ in range(2):
        with following(cluster, table, *arguments) as follower:
            assert cause in follower.failure()
    assert stored(cluster, table) == [(1, 7, 1)]
    with following(cluster, table, *arguments, "--skip-lost") as follower:
        follower.until(lambda: stored(cluster, table) != [(1, 7, 1)])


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


def test_a_flattened_row_is_born_again_after_a_compacted_delete(cluster: Cluster, broker: Broker) -> None:
    table = create(cluster, {**MOVING, "version_by": "step"})
    values = [{**KEY, "step": step, "__deleted": step == 0} for step in (5, 0, 1)]
    with following(cluster, table, *compact_during_a_stop(cluster, broker, table, values, KEY)) as follower:
        follower.until(lambda: stored(cluster, table) == [(1, 7, 1)])


def test_a_row_is_born_again_after_a_compaction_behind_a_running_follower(cluster: Cluster, broker: Broker) -> None:
    table = create(cluster, {**with_columns(note="string"), "version_by": "step"})
    url = broker.create(table, policy="compact")
    (log,) = broker.topics[table]
    for value in [change("r", 5), change("d", 0), change("c", 1)]:
        log.add(value, KEY)
    log.open_since = 1
    with following(cluster, table, url) as follower:
        follower.until(lambda: stored(cluster, table) == [(1, 7, 5)])
        with broker.lock:
            log.compact()
            log.open_since = None
        follower.until(lambda: stored(cluster, table) == [(1, 7, 1)])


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


def test_a_truncation_forgets_the_versions_of_deletes(cluster: Cluster, broker: Broker) -> None:
    table = create(cluster, VERSIONED)
    url = broker.create(table)
    (log,) = broker.topics[table]
    for value in [change("c", 5), change("d", 5), {"op": "t", "source": {}}, change("c", 1)]:
        log.add(value, KEY)
    add_rows(log, [9])
    with following(cluster, table, url, "--replica-identity=full") as follower:
        follower.until(lambda: LAST in stored(cluster, table))
    assert stored(cluster, table) == [(1, 7, 1), LAST]


def test_a_kill_hides_no_missing_row(cluster: Cluster, broker: Broker) -> None:
    table = create(cluster, with_columns(note="string"))
    url = broker.create(table)
    (log,) = broker.topics[table]
    log.add(noted(1, 1, "long"), KEY)
    with following(cluster, table, url) as follower:
        follower.until(lambda: stored(cluster, table))
        with broker.lock:
            log.add(None, KEY)
            log.add(noted(2, 1, UNCHANGED), {**KEY, "id": 2})
        follower.until(lambda: not stored(cluster, table))
        follower.kill()
        follower.start()
        then = time.time() + 4

        def is_current() -> bool:
            return bool(time.time() - report_of(cluster, table).get("lag_us", math.inf) / 1e6 > then)

        eventually(lambda: follower.process.poll() is not None or is_current())
        assert follower.process.poll() is not None


def test_a_zone_that_no_record_keeps_doubles_no_row(cluster: Cluster, broker: Broker) -> None:
    table = create(cluster, schema_of("day", day="timestamp"))
    url = broker.create(table)
    (log,) = broker.topics[table]
    log.add({"id": 1, "day": "2026-03-01"})
    with following(cluster, table, url, "--timezone=Europe/Berlin") as follower:
        follower.until(lambda: values(cluster, table))
    cluster.cli("follow", table, url, "--end")
    cluster.cli("source", "forget", table, f"ended:kafka:{table}")
    log.add({"id": 2, "day": "2026-03-01"})
    for _ in range(2):
        with following(cluster, table, url) as follower:
            eventually(lambda: follower.process.poll() is not None or values(cluster, table, 2))
            assert "--timezone" in follower.said()
    with following(cluster, table, url, "--timezone=Europe/Berlin") as follower:
        follower.until(lambda: values(cluster, table, 2))
        follower.stop()
    assert len(values(cluster, table)) == 1


@pytest.mark.parametrize("partitions", [3, 5])
def test_a_restore_keeps_the_versions_since_a_truncation(
    start_cluster: StartCluster, broker: Broker, tmp_path: Path, partitions: int
) -> None:
    first, second = start_cluster(nodes=1, partitions=3), start_cluster(nodes=1, partitions=partitions)
    table = create(first, VERSIONED)
    url = broker.create(table)
    (log,) = broker.topics[table]
    for value in [change("d", 5), {"op": "t", "source": {}}, change("d", 5, account=8)]:
        log.add(value)
    add_rows(log, [9])
    with following(first, table, url, "--replica-identity=full") as follower:
        follower.until(lambda: LAST in stored(first, table))
        follower.stop()
    first.cli("backup", tmp_path / "backup")
    second.cli("restore", tmp_path / "backup")
    late = [as_object((1, account, 1)) for account in (7, 8)]
    second.retrying("POST", f"/v1/tables/{table}/rows?on_conflict=replace", late).ok()
    assert stored(second, table) == [(1, 7, 1), LAST]


@pytest.mark.parametrize("restarts", [False, True])
@pytest.mark.parametrize("ends", [True, False], ids=["--end", "--source"])
def test_a_new_reading_keeps_rows_that_were_made_again(
    cluster: Cluster, broker: Broker, ends: bool, restarts: bool, tmp_path: Path
) -> None:
    def send(number: int, *steps: int | None) -> None:
        for step in steps:
            log.add(as_object((number, 7, step) if step else None), {"id": number, "account": 7})

    def read(*flags: object) -> list[tuple[int, ...]]:
        with following(cluster, table, url, "--rejects", tmp_path / "rejects", *flags) as follower:
            send(0, last := log.end)
            follower.until(lambda: (0, 7, last) in stored(cluster, table))
        return stored(cluster, table)[1:]

    table = create(cluster, {**MOVING, "version_by": "step"})
    url = broker.create(table)
    (log,) = broker.topics[table]
    send(1, 1)
    send(3, 4)
    log.add({"id": "bad"})
    send(1, None, 2)
    send(2, None, 5)  # Its earlier messages have expired.
    assert read() == [(1, 7, 2), (2, 7, 5), (3, 7, 4)]
    send(3, None, 4)  # A repeat is still stale.
    flags = () if ends else ("--source", "other")
    if ends:
        cluster.cli("follow", table, url, "--end")
    if restarts:
        with following(cluster, table, url, *flags) as follower:
            assert "offset 2" in follower.failure()
    assert read(*flags) == [(1, 7, 2), (2, 7, 5)]


@pytest.mark.xfail(strict=True, reason="A tombstone that comes after the first catching up keeps the stored version")
def test_a_mirror_that_lags_keeps_rows_that_were_made_again(cluster: Cluster, broker: Broker) -> None:
    table = create(cluster, {**MOVING, "version_by": "step"})
    cluster.insert(table, [{"id": 1, "account": 7, "step": 2}])
    with following(cluster, table, broker.create(table)) as follower:
        follower.until(lambda: report_of(cluster, table).get("copying") is False)
        (log,) = broker.topics[table]
        add_rows(log, [1])
        log.add(None, {"id": 1, "account": 7})
        add_rows(log, [1, 2], step=2)
        follower.until(lambda: (2, 7, 2) in stored(cluster, table))
    assert (1, 7, 2) in stored(cluster, table)


@pytest.mark.parametrize("unread", [(None,), (3, None, 4), (3, None, 4, None, 4)], ids=str)
def test_a_tombstone_keeps_the_version_of_a_row_from_elsewhere(
    cluster: Cluster, broker: Broker, unread: tuple[int | None, ...]
) -> None:
    table = create(cluster, {**MOVING, "version_by": "step"})
    url = broker.create(table)
    (log,) = broker.topics[table]
    cluster.insert(table, [as_object((1, 7, 5))])
    for step in unread:
        log.add(as_object((1, 7, step)) if step else None, {"id": 1, "account": 7})
    with following(cluster, table, url) as follower:
        follower.until(lambda: report_of(cluster, table).get("copying") is False)
        add_rows(log, [1, 2], step=5)
        follower.until(lambda: (2, 7, 5) in stored(cluster, table))
    assert stored(cluster, table) == [(2, 7, 5)]
