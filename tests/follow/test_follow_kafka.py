"""`tallyhost follow` on librdkafka's mock cluster."""

import contextlib
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import pytest
from conftest import StartCluster
from exports import table_rows
from feeds import MOVING, as_object, stored
from harness import Cluster
from servers import Kafka, following, rejects_in, report_of
from small_tables import create

FULL = "--replica-identity=full"
UNCHANGED = "__debezium_unavailable_value"


@pytest.fixture(scope="module")
def server() -> Iterator[Kafka]:
    with contextlib.closing(Kafka()) as running:
        yield running


# No smoke test, since TSan does not know the C11 threads that Debian's librdkafka starts.
def test_rows_and_tombstones(cluster: Cluster, server: Kafka) -> None:
    table = create(cluster, MOVING)
    url = server.create(table, 3)
    for number in range(30):
        server.send(table, number % 3, as_object((number % 6, 7, 100 - number)))
    server.send(table, 0, None, key={"account": 7, "id": 0})
    with following(cluster, table, url) as follower:
        follower.until(lambda: stored(cluster, table) == [(number, 7, 76 - number) for number in range(1, 6)])
        follower.stop()
    (source,) = cluster.retrying("GET", f"/v1/tables/{table}/sources").ok()["sources"]
    assert (source["name"], source["position"], source["followed"]["offsets"]) == (f"kafka:{table}", 31, [11, 10, 10])
    assert "followed" in cluster.cli("source", "list", table).stdout
    cluster.cli("source", "forget", table, source["name"])
    assert report_of(cluster, table) == {}


def test_envelopes_that_repeat_and_overtake(cluster: Cluster, server: Kafka) -> None:
    columns = [*MOVING["columns"], {"name": "note", "type": "string"}]
    table = create(cluster, {**MOVING, "columns": columns, "version_by": "step"})
    url = server.create(table, 1)
    key = {"schema": {}, "payload": {"id": 0, "account": 0}}

    def send(operation: str, before: tuple[Any, ...] | None, after: tuple[Any, ...] | None) -> None:
        old, new = (row and dict(zip(("id", "account", "step", "note"), row, strict=True)) for row in (before, after))
        envelope = {"before": old, "after": new, "source": {"lsn": 1}, "op": operation, "ts_ms": 5}
        server.send(table, 0, {"schema": {"fields": []}, "payload": envelope} if operation == "u" else envelope, key)

    send("r", None, (1, 1, 1, "long"))
    send("u", (1, 1, 2, "long"), (1, 1, 3, UNCHANGED))
    send("u", None, (1, 1, 2, "late"))
    send("c", None, (2, 1, 1, "moves"))
    send("u", (2, 1, 1, "moves"), (2, 2, 2, UNCHANGED))
    send("c", None, (2, 1, 1, "moves"))
    send("c", None, (3, 1, 4, "goes"))
    send("d", (3, 1, 4, ""), None)
    server.send(table, 0, None, key)
    send("c", None, (3, 1, 4, "goes"))
    send("c", None, (4, 1, 1, "last"))
    with following(cluster, table, url, FULL) as follower:
        expected = [(1, 1, 3, "long"), (2, 2, 2, "moves"), (4, 1, 1, "last")]
        follower.until(lambda: sorted(table_rows(cluster, table)) == expected)


def test_a_tombstone_deletes_once_compaction_has_dropped_its_envelope(cluster: Cluster, server: Kafka) -> None:
    table = create(cluster, MOVING)
    url = server.create(table, 1)
    server.send(table, 0, {"op": "c", "after": as_object((1, 7, 1))}, key={"id": 1, "account": 7})
    server.send(table, 0, None, key={"id": 1, "account": 7})
    server.send(table, 0, {"op": "c", "after": as_object((2, 7, 1))}, key={"id": 2, "account": 7})
    with following(cluster, table, url) as follower:
        follower.until(lambda: (2, 7, 1) in stored(cluster, table))
    assert stored(cluster, table) == [(2, 7, 1)]


def test_a_repeated_delete_and_its_tombstone_spare_a_later_version(cluster: Cluster, server: Kafka) -> None:
    table = create(cluster, {**MOVING, "version_by": "step"})
    url = server.create(table, 1)
    delete, insert = {"op": "d", "before": as_object((1, 7, 1))}, {"op": "c", "after": as_object((1, 7, 2))}
    for value in [delete, None, insert] * 2:
        server.send(table, 0, value, key={"id": 1, "account": 7})
    server.send(table, 0, {"op": "c", "after": as_object((2, 7, 1))}, key={"id": 2, "account": 7})
    with following(cluster, table, url, FULL) as follower:
        follower.until(lambda: (2, 7, 1) in stored(cluster, table))
    assert stored(cluster, table) == [(1, 7, 2), (2, 7, 1)]


def test_a_running_follower_takes_up_a_new_version_column(cluster: Cluster, server: Kafka) -> None:
    table = create(cluster, MOVING)
    url = server.create(table, 1)

    def send(operation: str, number: int, step: int) -> None:
        row = {"before" if operation == "d" else "after": as_object((number, 7, step))}
        server.send(table, 0, {"op": operation, **row}, key={"id": number})

    send("c", 1, 1)
    with following(cluster, table, url, FULL) as follower:
        follower.until(lambda: stored(cluster, table))
        cluster.create_table(table, {**MOVING, "version_by": "step"})
        for event in [("d", 1, 1), ("c", 1, 5), ("d", 1, 1), ("c", 2, 1)]:
            send(*event)
        follower.until(lambda: (2, 7, 1) in stored(cluster, table))
        cluster.insert(table, [as_object((3, 7, 1))])  # It is no mirror any more.
        cluster.create_table(table, MOVING)
        assert "--keep-rows" in follower.failure()
    assert stored(cluster, table) == [(1, 7, 5), (2, 7, 1), (3, 7, 1)]


def test_a_bad_record_stops_it_or_is_set_aside(cluster: Cluster, server: Kafka, tmp_path: Path) -> None:
    table = create(cluster, MOVING)
    url = server.create(table, 2)
    row = {"id": 5, "account": 1, "step": 1}
    bad: dict[str, Any] = {
        "column step: 'n/a' is not a number": {**row, "step": "n/a"},
        "--unknown-columns=ignore": {**row, "more": 1},
        "JSON object": b"\0\0\0\0\x07\xff",
        "more than one": b"{} {}",
        "no JSON object": b"",
        "column account": None,
    }
    for value in [as_object((1, 1, 1)), *bad.values(), as_object((2, 1, 1))]:
        server.send(table, 1, value, key={"id": 5})
    with following(cluster, table, url) as follower:
        assert f"offset 1 of partition 1: {next(iter(bad))}" in follower.failure()
    assert stored(cluster, table) == [(1, 1, 1)]
    with following(cluster, table, url, "--rejects", tmp_path / "rejects") as follower:
        follower.until(lambda: stored(cluster, table) == [(1, 1, 1), (2, 1, 1)])
    for offset, (cause, reject) in enumerate(zip(bad, rejects_in(tmp_path / "rejects"), strict=True), start=1):
        assert (reject["position"], cause in reject["cause"]) == (f"offset {offset} of partition 1", True), reject


def test_lost_messages_and_another_cluster_are_refused(cluster: Cluster, server: Kafka) -> None:
    table = create(cluster, MOVING)
    arguments = [server.create(table, 1), "--unknown-columns=ignore"]
    with following(cluster, table, *arguments) as follower:
        follower.await_following()
    for number in range(12):
        server.send(table, 0, {"id": number, "account": 1, "step": 1, "filling": "x" * 600_000})
        server.flush()
    assert "has dropped the offsets 0 to" in cluster.cli("follow", table, *arguments, check=False).stderr
    with following(cluster, table, *arguments, "--skip-lost") as follower:
        follower.until(lambda: (11, 1, 1) in stored(cluster, table))
    with contextlib.closing(Kafka()) as other:
        assert "another cluster" in cluster.cli("follow", table, other.create(table, 1), check=False).stderr


def test_the_lag_grows_while_the_brokers_are_away(cluster: Cluster, server: Kafka, tmp_path: Path) -> None:
    table = create(cluster, MOVING)
    arguments = [server.create(table, 1), f"--kafka-config={tmp_path}/settings"]
    (tmp_path / "settings").write_text("security.protocol = sasl_tls\n")
    assert "security.protocol" in cluster.cli("follow", table, *arguments, check=False).stderr
    (tmp_path / "settings").write_text("# For the tests\nsecurity.protocol = plaintext\ngroup.id=any\n")
    with following(cluster, table, *arguments) as follower:
        follower.await_following()
        server.stop()
        try:
            follower.until(lambda: report_of(cluster, table).get("lag_us", 0) > 4e6)
        finally:
            server.start()
        follower.until(lambda: report_of(cluster, table).get("lag_us", 4e6) < 4e6)
        follower.until(lambda: sum(cluster.metric("source_lag_seconds", node) for node in cluster.ids) > 0)


def test_a_tombstone_with_half_a_key_is_bad_unless_it_follows_its_delete(
    cluster: Cluster, server: Kafka, tmp_path: Path
) -> None:
    table = create(cluster, MOVING)
    url = server.create(table, 1)
    for number in (1, 2):
        server.send(table, 0, {"op": "c", "after": as_object((number, 7, 1))}, key={"id": number})
    server.send(table, 0, {"op": "d", "before": as_object((1, 7, 1))}, key={"id": 1})
    with following(cluster, table, url, FULL) as follower:
        follower.until(lambda: stored(cluster, table) == [(2, 7, 1)])
        follower.stop()
    for number in (1, 2):
        server.send(table, 0, None, key={"id": number})
    server.send(table, 0, {"op": "c", "after": as_object((3, 7, 1))}, key={"id": 3})
    with following(cluster, table, url, FULL, "--rejects", tmp_path / "rejects") as follower:
        follower.until(lambda: (3, 7, 1) in stored(cluster, table))
    (reject,) = rejects_in(tmp_path / "rejects")
    assert (reject["position"], reject["record"]) == ("offset 4 of partition 0", '{"id": 2}')
    assert "column account" in reject["cause"]


def test_a_topic_may_begin_with_the_tombstone_of_an_expired_delete(cluster: Cluster, server: Kafka) -> None:
    table = create(cluster, MOVING)
    url = server.create(table, 1)
    server.send(table, 0, None, key={"id": 8})
    server.send(table, 0, {"op": "c", "after": as_object((1, 7, 1))}, key={"id": 1})
    with following(cluster, table, url, FULL) as follower:
        follower.until(lambda: stored(cluster, table) == [(1, 7, 1)])
        server.send(table, 0, None, key={"id": 1})
        assert "column account" in follower.failure()


@pytest.mark.parametrize("lanes", [1, 2])
def test_a_crash_within_a_batch_leaves_no_moved_row_twice(
    start_cluster: StartCluster, server: Kafka, lanes: int
) -> None:
    cluster = start_cluster(nodes=4, replicas=1)
    table = create(cluster, MOVING)
    url = server.create(table, lanes)

    def read(account: int) -> Any:
        return cluster.retrying("GET", f"/v1/tables/{table}/rows?key={account}").ok()

    with following(cluster, table, url, FULL, "--rejects=/dev/null") as follower:
        follower.until(lambda: any(cluster.metric("source_lag_seconds", n) for n in cluster.ids))
        needed = {1, cluster.status()["catalog"]["leader"]}
        away = next(n for n in cluster.ids if n not in needed and cluster.metric("source_lag_seconds", n) == 0)
        nodes = {account: read(account)["node"] for account in range(60)}
        stuck = next(account for account in nodes if nodes[account] == away)
        free, goal = [account for account in nodes if nodes[account] != away][:2]
        server.send(table, 0, as_object((1, free, 1)))
        follower.until(lambda: read(free)["rows"])
        cluster.pause(away)
        for value in [as_object((2, free, 1)), b"bad"]:
            server.send(table, lanes - 1, value)
        for number, account in [(1, free), (2, free), (3, stuck)]:
            before, after = as_object((number, account, 1)), as_object((number, goal, 2))
            server.send(table, lanes - 1, {"op": "u", "before": before, "after": after})
        follower.until(lambda: read(free)["rows"] == [])
    server.send(table, 0, as_object((4, goal, 1)))
    server.flush()
    cluster.resume(away)
    with following(cluster, table, url, FULL) as follower:
        assert f"offset {3 - lanes} of partition {lanes - 1}" in follower.failure()
    assert read(free)["rows"] == []  # Row 2 has left, and its insert is not applied again.
    with following(cluster, table, url, FULL, "--rejects=/dev/null") as follower:
        follower.until(lambda: stored(cluster, table) == [(1, goal, 2), (2, goal, 2), (3, goal, 2), (4, goal, 1)])


def test_a_gap_waits_for_the_settings_of_its_topic(cluster: Cluster, server: Kafka, tmp_path: Path) -> None:
    table = create(cluster, MOVING)
    url = server.create(table, 1)
    server.send(table, 0, as_object((1, 7, 1)))
    server.send_after_gap(table, as_object((2, 7, 1)))
    with following(cluster, table, url) as follower:  # The mock never answers the question.
        follower.until(lambda: "allow DescribeConfigs" in follower.said())
    assert stored(cluster, table) == [(1, 7, 1)]
    (tmp_path / "settings").write_text("cleanup.policy=delete")
    with following(cluster, table, url, f"--kafka-config={tmp_path}/settings") as follower:
        follower.until(lambda: len(stored(cluster, table)) == 2)
