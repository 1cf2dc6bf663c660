"""Offsets that compaction or transactions leave out are harmless, or stop the follower."""

from pathlib import Path
from typing import Any

import pytest
from broker import IN_TRANSACTION, Broker, Log
from exports import table_rows
from feeds import MOVING, NUMBERED, as_object, stored
from harness import Cluster
from servers import catches_up, following, report_of
from small_tables import create
from test_debezium_events import KEY, LAST, noted, with_columns
from test_follow_kafka import FULL, UNCHANGED
from test_kafka_history import VERSIONED, add_rows, broker, change

__all__ = ["broker"]
OTHER = (8, 8, 8)


def add_after_a_gap(log: Log, value: Any, key: Any) -> None:
    log.add(b"aborted", flags=IN_TRANSACTION)
    log.abort()
    log.add(value, key)


@pytest.mark.parametrize("steps", [(2, 3, 2), (3, 1, 2)])
@pytest.mark.parametrize("compacted", [0, 1])
def test_a_gap_lets_no_repeated_version_in(
    cluster: Cluster, broker: Broker, steps: tuple[int, ...], compacted: int
) -> None:
    table = create(cluster, {**with_columns(note="string"), "version_by": "step"})
    url = broker.create(table, policy="compact")
    (log,) = broker.topics[table]
    for step in steps:
        log.end += compacted
        add_after_a_gap(log, change("u", step), KEY)
    add_rows(log, [9])
    with following(cluster, table, url) as follower:
        follower.until(lambda: LAST in stored(cluster, table))
    assert stored(cluster, table) == [(1, 7, 3), LAST]


def test_a_follower_stays_live_when_its_table_gets_a_column(cluster: Cluster, broker: Broker) -> None:
    table = create(cluster, MOVING)
    url = broker.create(table, policy="compact")
    (log,) = broker.topics[table]
    add_rows(log, [1])
    with following(cluster, table, url) as follower:
        follower.until(lambda: stored(cluster, table) and report_of(cluster, table).get("copying") is False)
        with broker.lock:
            cluster.retrying("PUT", f"/v1/tables/{table}", with_columns(note="string")).ok()
            add_after_a_gap(log, as_object(LAST), {**KEY, "id": 9})
        follower.until(lambda: LAST in stored(cluster, table))


@pytest.mark.parametrize("is_first", [True, False])
def test_no_gap_stops_it_within_the_lag_of_compaction(
    cluster: Cluster, broker: Broker, tmp_path: Path, is_first: bool
) -> None:
    table = create(cluster, MOVING)
    settings, least_age = tmp_path / "settings", "min.compaction.lag.ms=86400000\n"
    arguments = [broker.create(table, policy="compact"), "--kafka-config", settings]
    (log,) = broker.topics[table]
    add_rows(log, [1])
    settings.write_text(least_age + "delete.retention.ms=86400000")
    if not is_first:
        with following(cluster, table, *arguments) as follower:
            follower.until(lambda: stored(cluster, table) and report_of(cluster, table).get("copying") is False)
        settings.write_text(least_age + "delete.retention.ms=1")
    add_after_a_gap(log, as_object(LAST), {**KEY, "id": 9})
    with following(cluster, table, *arguments) as follower:
        follower.until(lambda: LAST in stored(cluster, table))


@pytest.mark.parametrize("compacted", [0, 1])
def test_a_repeat_after_a_stop_and_a_gap_is_stale(cluster: Cluster, broker: Broker, compacted: int) -> None:
    table = create(cluster, VERSIONED)
    url = broker.create(table, policy="compact")
    (log,) = broker.topics[table]
    log.add(change("c", 3), KEY)
    with following(cluster, table, url) as follower:
        follower.until(lambda: stored(cluster, table))
        follower.stop()
    log.end += compacted
    add_after_a_gap(log, change("u", 2), KEY)
    add_rows(log, [9])
    with following(cluster, table, url, "--skip-lost") as follower:
        follower.until(lambda: LAST in stored(cluster, table))
    assert stored(cluster, table) == [(1, 7, 3), LAST]


def add_transactions(log: Log) -> None:
    for step in range(30):
        log.add(as_object(OTHER), {"id": 8, "account": 8}, flags=IN_TRANSACTION)
        (log.commit if step % 7 else log.abort)()


def test_a_repeat_after_a_gap_is_stale_though_its_key_has_expired(cluster: Cluster, broker: Broker) -> None:
    table = create(cluster, VERSIONED)
    url = broker.create(table, policy="compact")
    (log,) = broker.topics[table]
    log.add(change("c", 3), KEY)
    with following(cluster, table, url) as follower:
        follower.until(lambda: stored(cluster, table))
        follower.stop()
    log.first = 1
    del log.messages[0]
    add_transactions(log)
    add_after_a_gap(log, change("u", 2), KEY)
    add_rows(log, [9])
    with following(cluster, table, url, "--skip-lost") as follower:
        follower.until(lambda: LAST in stored(cluster, table))
    assert stored(cluster, table) == [(1, 7, 3), OTHER, LAST]


def compact_during_a_stop(cluster: Cluster, broker: Broker, table: str, values: list[Any]) -> str:
    """The follower reads only the first of the values. Gives the topic's URL."""
    url = broker.create(table, policy="compact")
    (log,) = broker.topics[table]
    log.add(values[0], KEY)
    with following(cluster, table, url) as follower:
        follower.until(lambda: stored(cluster, table))
    for value in values[1:]:
        log.add(value, KEY)
    log.compact()
    return url


@pytest.mark.parametrize(
    "values",
    [
        [change("r", 5), change("d", 0), None, change("c", 1)],
        [change("r", 5), change("d", 0), None, change("c", 2), change("u", 1)],
        [{**KEY, "step": step, "__deleted": step == 0} for step in (5, 0, 1)],
    ],
)
def test_a_row_is_born_again_after_a_compacted_delete(cluster: Cluster, broker: Broker, values: list[Any]) -> None:
    table = create(cluster, with_columns(note="string"))
    with following(cluster, table, compact_during_a_stop(cluster, broker, table, values)) as follower:
        follower.until(lambda: stored(cluster, table) == [(1, 7, 1)])


def test_a_repeat_after_a_compaction_of_unread_messages_is_stale(cluster: Cluster, broker: Broker) -> None:
    table = create(cluster, VERSIONED)
    url = compact_during_a_stop(cluster, broker, table, [change("c", 3), change("u", 2), change("u", 2)])
    with following(cluster, table, url, "--skip-lost") as follower:
        assert catches_up(cluster, table, follower)
    assert stored(cluster, table) == [(1, 7, 3)]


def test_a_delete_whose_version_was_compacted_away_stops_it(cluster: Cluster, broker: Broker) -> None:
    table = create(cluster, VERSIONED)
    url = compact_during_a_stop(cluster, broker, table, [change("c", 3), change("d", 3), None])
    with following(cluster, table, url, FULL, "--rejects=/dev/null") as follower:
        assert "the table has its row" in follower.failure()
    cluster.retrying("POST", f"/v1/tables/{table}/deletions", [KEY]).ok()
    with following(cluster, table, url, FULL) as follower:
        assert catches_up(cluster, table, follower)


def test_a_tombstone_after_a_gap_is_not_that_of_the_last_delete(cluster: Cluster, broker: Broker) -> None:
    """A connector repeats an old delete. Compaction then takes all up to the tombstone of a later one."""
    table = create(cluster, VERSIONED)
    url = broker.create(table, policy="compact")
    (log,) = broker.topics[table]
    for value in (change("d", 1), None, change("c", 2), change("d", 1)):
        log.add(value, KEY)
    with following(cluster, table, url, FULL) as follower:
        assert catches_up(cluster, table, follower)
        with broker.lock:
            for value in (None, change("c", 2), change("d", 2), None):
                log.add(value, KEY)
            log.compact()
        assert not catches_up(cluster, table, follower) and "the table has its row" in follower.failure()


@pytest.mark.parametrize("is_whole", [False, True])
def test_a_compaction_just_behind_a_live_follower_stops_it(cluster: Cluster, broker: Broker, is_whole: bool) -> None:
    """Unless the message that is left has the whole row."""
    table = create(cluster, with_columns(note="string"))
    url = broker.create(table, policy="compact")
    (log,) = broker.topics[table]
    log.add(noted(1, 1, "old"), KEY)
    with following(cluster, table, url) as follower:
        assert catches_up(cluster, table, follower)
        with broker.lock:
            log.add(noted(1, 2, "new"), KEY)
            log.add(noted(1, 3, "new" if is_whole else UNCHANGED), KEY)
            log.compact()
        assert catches_up(cluster, table, follower) == is_whole
    assert table_rows(cluster, table) == [(1, 7, 3, "new") if is_whole else (1, 7, 1, "old")]


@pytest.mark.parametrize(("schema", "key"), [(MOVING, {"id": 1}), (NUMBERED, KEY)], ids=["half a key", "no key"])
def test_a_message_that_cannot_stand_for_compacted_ones_stops_it(
    cluster: Cluster, broker: Broker, schema: dict[str, Any], key: Any
) -> None:
    table = create(cluster, schema)
    url = broker.create(table, policy="compact")
    (log,) = broker.topics[table]
    for account in (7, 8):
        log.add(as_object((1, account, 1)), key)
    log.compact()
    for _ in range(2):
        with following(cluster, table, url, "--rejects=/dev/null") as follower:
            assert "message.key.columns" in follower.failure()
    assert stored(cluster, table) == []
    with following(cluster, table, url, "--skip-lost") as follower:
        follower.until(lambda: stored(cluster, table) == [(1, 8, 1)])


def test_a_gap_stops_it_if_compaction_may_have_dropped_a_delete(
    cluster: Cluster, broker: Broker, tmp_path: Path
) -> None:
    table = create(cluster, MOVING)
    arguments = [broker.create(table, policy="compact"), f"--kafka-config={tmp_path}/settings"]
    (log,) = broker.topics[table]

    def add_after_two_dropped(number: int) -> None:
        log.end += 2
        add_rows(log, [number])

    def refusal(milliseconds: object) -> str:
        (tmp_path / "settings").write_text(f"delete.retention.ms = {milliseconds}")
        with following(cluster, table, *arguments) as follower:
            return follower.failure()

    def go_on(*flags: str) -> int:
        with following(cluster, table, *arguments, *flags) as follower:
            assert catches_up(cluster, table, follower), follower.said()
            assert catches_up(cluster, table, follower), follower.said()
            follower.stop()
        return len(stored(cluster, table))

    add_rows(log, [1])
    add_after_two_dropped(2)
    assert "no whole number" in refusal("1h")
    assert "lacks the offsets 1 to 2" in refusal(1) and stored(cluster, table) == [(1, 7, 1)]
    assert go_on("--skip-lost") == 2
    add_after_two_dropped(3)
    assert "lacks the offsets 4 to 5" in refusal(86_400_000)  # The gap may be older than the raised setting.
    assert len(stored(cluster, table)) == 2
    assert go_on("--skip-lost") == 3
    add_after_two_dropped(4)
    assert go_on() == 4
