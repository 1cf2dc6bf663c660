"""What Debezium fills in, leaves out and counts is never taken for the source's data."""

import base64
import json
from typing import Any

import pytest
from exports import table_rows
from feeds import MOVING, as_object, stored
from harness import Cluster
from servers import Kafka, following
from small_tables import create
from test_follow_kafka import FULL, UNCHANGED, server

__all__ = ["server"]

KEY = {"id": 1, "account": 7}
LAST = (9, 7, 1)


def with_columns(**types: str) -> dict[str, Any]:
    more = [{"name": name, "type": kind, "nullable": True} for name, kind in types.items()]
    return {**MOVING, "columns": MOVING["columns"] + more}


def follow_to_the_end(cluster: Cluster, server: Kafka, table: str, *arguments: object) -> None:
    server.send(table, 0, {"op": "c", "after": as_object(LAST)}, {"id": 9, "account": 7})
    server.flush()
    with following(cluster, table, *arguments) as follower:
        follower.until(lambda: LAST in stored(cluster, table))


@pytest.mark.parametrize("flattened", [False, True])
def test_a_filler_is_no_version_of_a_delete(cluster: Cluster, server: Kafka, flattened: bool) -> None:
    table = create(cluster, {**MOVING, "version_by": "step"})
    url, old = server.create(table, 1), {**KEY, "step": 1}
    server.send(table, 0, {"op": "c", "after": as_object((1, 7, 2))}, KEY)
    server.send(table, 0, {**old, "__deleted": True} if flattened else {"op": "d", "before": old}, KEY)
    with following(cluster, table, url, "--rejects=/dev/null") as follower:
        assert "offset 1 of partition 0: a delete has no version" in follower.failure()
    assert stored(cluster, table) == [(1, 7, 2)]
    cluster.create_table(table, MOVING)
    follow_to_the_end(cluster, server, table, url, "--keep-rows")
    assert stored(cluster, table) == [LAST]


def test_a_repeated_delete_spares_a_newer_row_under_an_unstated_identity(cluster: Cluster, server: Kafka) -> None:
    table = create(cluster, {**MOVING, "version_by": "step"})
    url = server.create(table, 1)
    for step in (1, 2):
        server.send(table, 0, {"op": "c", "after": as_object((1, 7, step))}, KEY)
        server.send(table, 0, {"op": "d", "before": as_object((1, 7, 1))}, KEY)
    with following(cluster, table, url) as follower:
        assert "--replica-identity=full" in follower.failure()
    follow_to_the_end(cluster, server, table, url, FULL)
    assert stored(cluster, table) == [(1, 7, 2), LAST]


def test_a_filler_is_no_part_of_a_key(cluster: Cluster, server: Kafka) -> None:
    table = create(cluster, MOVING)
    arguments = [server.create(table, 1), "--rejects=/dev/null"]
    server.send(table, 0, {"op": "c", "after": as_object((1, 0, 1))}, {"id": 2})
    server.send(table, 0, {"op": "d", "before": as_object((1, 0, 0))}, {"id": 1})
    with following(cluster, table, *arguments) as follower:
        assert "--replica-identity=full" in follower.failure()
    follow_to_the_end(cluster, server, table, *arguments, "--skip-lost")
    assert stored(cluster, table) == [(1, 0, 1), LAST]


@pytest.mark.parametrize(
    ("note", "flattened"),
    [
        (UNCHANGED, False),
        (UNCHANGED, True),
        (base64.b64encode(UNCHANGED.encode()).decode(), False),
        (UNCHANGED.encode().hex(), True),
        (json.dumps({UNCHANGED: UNCHANGED}, separators=(",", ":")), False),
    ],
)
def test_no_spelling_of_the_placeholder_is_stored(cluster: Cluster, server: Kafka, note: str, flattened: bool) -> None:
    table = create(cluster, with_columns(note="string"))
    url, row = server.create(table, 1), noted(1, 2, note)
    server.send(table, 0, noted(1, 1, "long"), KEY)
    server.send(table, 0, row if flattened else {"op": "u", "after": row}, KEY)
    with following(cluster, table, url, "--rejects=/dev/null") as follower:
        assert "reselect" in follower.failure()
    assert table_rows(cluster, table) == [(1, 7, 1, "long")]


def test_a_snapshot_mends_the_rows_whose_placeholders_were_skipped(cluster: Cluster, server: Kafka) -> None:
    table = create(cluster, with_columns(note="string"))
    url = server.create(table, 1)
    for row in [(1, 1, "long"), (2, 1, "long"), (1, 2, UNCHANGED), (2, 2, UNCHANGED), (1, 2, "long")]:
        server.send(table, 0, noted(*row))
    follow_to_the_end(cluster, server, table, url, "--skip-lost")
    assert sorted(table_rows(cluster, table)) == [(1, 7, 2, "long"), (*LAST, None)]


def test_each_count_has_the_unit_of_its_schema(cluster: Cluster, server: Kafka) -> None:
    table = create(cluster, with_columns(micro="timestamp", milli="timestamp", day="timestamp"))
    url = server.create(table, 1)
    types = {"micro": "MicroTimestamp", "milli": "Timestamp", "day": "Date"}
    fields = [{"field": name, "name": f"io.debezium.time.{kind}"} for name, kind in types.items()]
    day = 2_932_896  # 9999-12-31
    row = {**KEY, "step": 1, "micro": day * 86_400_000_000, "milli": day * 86_400_000, "day": day}
    schema = {"fields": [{"field": "after", "fields": fields}]}
    server.send(table, 0, {"schema": schema, "payload": {"op": "c", "after": row}}, KEY)
    follow_to_the_end(cluster, server, table, url, "--epoch=us", "--timezone=UTC")
    rows = cluster.retrying("GET", f"/v1/tables/{table}/rows?key=7").ok()["rows"]
    assert {each[name] for each in rows if each["id"] == 1 for name in types} == {"9999-12-31T00:00:00Z"}


def test_a_row_with_the_fields_of_an_envelope_is_a_row(cluster: Cluster, server: Kafka) -> None:
    table = create(cluster, with_columns(op="string"))
    url = server.create(table, 1)
    for number, side in enumerate("mt"):
        server.send(table, 0, {"id": number, "account": 7, "step": 1, "op": side, "source": {"desk": 4}})
    follow_to_the_end(cluster, server, table, url, "--unknown-columns=ignore")
    assert stored(cluster, table) == [(0, 7, 1), (1, 7, 1), LAST]


def test_a_rejected_move_leaves_the_old_key(cluster: Cluster, server: Kafka) -> None:
    table = create(cluster, MOVING)
    url = server.create(table, 1)
    histories: dict[int, list[tuple[int, object]]] = {1: [(7, 1), (8, "bad"), (8, 3)], 2: [(7, 1), (7, "bad")]}
    for number, history in histories.items():
        before = None
        for account, step in history:
            after = {"id": number, "account": account, "step": step}
            server.send(table, 0, {"op": "u" if before else "c", "before": before, "after": after}, {"id": number})
            before = after
    follow_to_the_end(cluster, server, table, url, FULL, "--rejects=/dev/null")
    assert stored(cluster, table) == [(1, 8, 3), LAST]


def noted(number: int, step: object, note: str) -> dict[str, Any]:
    return {"id": number, "account": 7, "step": step, "note": note}


def test_a_flattened_delete_deletes(cluster: Cluster, server: Kafka) -> None:
    table = create(cluster, MOVING)
    url = server.create(table, 1)
    for number, mark in [(1, "false"), (2, "false"), (3, False), (2, "true"), (3, True)]:
        key = {"id": number, "account": 7}
        server.send(table, 0, {**key, "step": 1, "__deleted": mark}, key)
    follow_to_the_end(cluster, server, table, url, "--unknown-columns=ignore")
    assert stored(cluster, table) == [(1, 7, 1), LAST]


def test_an_update_that_mends_a_key_stores_its_row(cluster: Cluster, server: Kafka) -> None:
    table = create(cluster, MOVING)
    url = server.create(table, 1)
    before = None
    for account in (7, None, 8):
        after = {"id": 1, "account": account, "step": 1}
        server.send(table, 0, {"op": "u" if before else "c", "before": before, "after": after}, {"id": 1})
        before = after
    follow_to_the_end(cluster, server, table, url, FULL, "--rejects=/dev/null")
    assert stored(cluster, table) == [(1, 8, 1), LAST]
