"""What Debezium fills in, leaves out and counts is never taken for the source's data."""

import base64
import json
import math
import time
from datetime import UTC, datetime
from pathlib import Path
from typing import Any

import pytest
from exports import table_rows
from feeds import MOVING, as_object, stored
from harness import Cluster, eventually
from servers import Kafka, catches_up, following, rejects_in, report_of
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
    with following(cluster, table, *arguments) as follower:
        follower.until(lambda: LAST in stored(cluster, table))


def test_a_filler_is_no_version_of_a_delete(cluster: Cluster, server: Kafka) -> None:
    table = create(cluster, {**MOVING, "version_by": "step"})
    url = server.create(table, 1)
    server.send(table, 0, {"op": "c", "after": as_object((1, 7, 2))}, KEY)
    server.send(table, 0, {"op": "d", "before": as_object((1, 7, 1))}, KEY)
    follow_to_the_end(cluster, server, table, url)
    assert stored(cluster, table) == [LAST]


@pytest.mark.xfail(reason="no event tells a true version from a filler", raises=AssertionError, strict=False)
def test_a_repeated_delete_spares_a_newer_row_under_an_unstated_identity(cluster: Cluster, server: Kafka) -> None:
    table = create(cluster, {**MOVING, "version_by": "step"})
    url = server.create(table, 1)
    for step in (1, 2):
        server.send(table, 0, {"op": "c", "after": as_object((1, 7, step))}, KEY)
        server.send(table, 0, {"op": "d", "before": as_object((1, 7, 1))}, KEY)
    server.send(table, 0, {"op": "c", "after": as_object(LAST)}, {"id": 9, "account": 7})
    with following(cluster, table, url) as follower:
        eventually(lambda: follower.process.poll() is not None or LAST in stored(cluster, table))
        assert follower.process.poll() is not None or stored(cluster, table) == [(1, 7, 2), LAST]


def test_a_filler_is_no_part_of_a_key(cluster: Cluster, server: Kafka, tmp_path: Path) -> None:
    table = create(cluster, MOVING)
    arguments = [server.create(table, 1), "--rejects", tmp_path / "rejects"]
    server.send(table, 0, {"op": "c", "after": as_object((1, 7, 1))}, {"id": 1})
    server.send(table, 0, {"op": "d", "before": as_object((1, 0, 0))}, {"id": 1})
    with following(cluster, table, *arguments) as follower:
        assert "--replica-identity=full" in follower.failure()
    follow_to_the_end(cluster, server, table, *arguments, "--replica-identity=key")
    assert [reject["position"] for reject in rejects_in(tmp_path / "rejects")] == ["offset 1 of partition 0"]


@pytest.mark.parametrize("flattened", [False, True])
def test_no_spelling_of_the_placeholder_is_stored(cluster: Cluster, server: Kafka, flattened: bool) -> None:
    table = create(cluster, with_columns(note="string"))
    url = server.create(table, 1)
    server.send(table, 0, {**KEY, "step": 0, "note": "long"}, KEY)
    word, hstore = UNCHANGED.encode(), json.dumps({UNCHANGED: UNCHANGED}, separators=(",", ":"))
    for step, note in enumerate([UNCHANGED, base64.b64encode(word).decode(), word.hex(), hstore], start=1):
        row = {**KEY, "step": step, "note": note}
        server.send(table, 0, row if flattened else {"op": "u", "after": row}, KEY)
    follow_to_the_end(cluster, server, table, url)
    assert min(table_rows(cluster, table)) == (1, 7, 4, "long")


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
    assert stored(cluster, table) == [(1, 8, 3), (2, 7, 1), LAST]


def noted(number: int, step: object, note: str) -> dict[str, Any]:
    return {"id": number, "account": 7, "step": step, "note": note}


def test_a_flattened_row_that_moves_without_its_long_value_stops_it(cluster: Cluster, server: Kafka) -> None:
    table = create(cluster, with_columns(note="string"))
    url = server.create(table, 1)
    for number, value in [(1, noted(1, 1, "long")), (1, None), (2, noted(2, 2, UNCHANGED))]:
        server.send(table, 0, value, {**KEY, "id": number})
    for _ in range(2):
        with following(cluster, table, url) as follower:
            assert "lacks a row that came with a placeholder" in follower.failure()
    follow_to_the_end(cluster, server, table, url, "--skip-lost")


def test_a_placeholder_without_an_order_stops_it(cluster: Cluster, server: Kafka) -> None:
    table = create(cluster, {**with_columns(note="string"), "version_by": "step"})
    url, home = server.create(table, 2), server.home_of(KEY, 2)
    server.send(table, home, {"op": "c", "after": noted(1, 1, "old")}, KEY)
    with following(cluster, table, url) as follower:
        follower.until(lambda: stored(cluster, table))
        server.send(table, 1 - home, {"op": "u", "after": noted(1, 3, UNCHANGED)}, KEY)
        assert "no order" in follower.failure()
    assert stored(cluster, table) == [(1, 7, 1)]


def test_a_placeholder_does_not_rest_on_a_rejected_update(cluster: Cluster, server: Kafka, tmp_path: Path) -> None:
    table = create(cluster, with_columns(note="string"))
    arguments = [server.create(table, 1), "--rejects", tmp_path / "rejects"]

    def update(number: int, step: object, note: str) -> None:
        server.send(table, 0, {"op": "u", "after": noted(number, step, note)}, {**KEY, "id": number})

    for row in [(1, 1, "old"), (1, "bad", "new"), (2, "bad", "new"), (3, 1, "")]:
        update(*row)
    with following(cluster, table, *arguments) as follower:
        follower.until(lambda: (3, 7, 1) in stored(cluster, table))
        follower.stop()
    for row in [(1, 3, UNCHANGED), (2, 2, "whole"), (2, 3, UNCHANGED)]:
        update(*row)
    with following(cluster, table, *arguments) as follower:
        follower.until(lambda: (2, 7, 3) in stored(cluster, table))
        assert sorted(table_rows(cluster, table))[:2] == [(1, 7, 1, "old"), (2, 7, 3, "whole")]
        for number in range(100, 2, -1):
            update(number, "bad", "new")
        update(3, 3, UNCHANGED)
        assert "too many messages were rejected" in follower.failure()
    follow_to_the_end(cluster, server, table, *arguments, "--skip-lost")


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


@pytest.mark.parametrize("is_late", [False, True])
def test_a_repeated_delete_explains_a_missing_row(cluster: Cluster, server: Kafka, is_late: bool) -> None:
    table = create(cluster, with_columns(note="string"))
    url = server.create(table, 1)
    for value in [noted(1, 1, "long"), noted(1, 2, UNCHANGED), None, noted(1, 2, UNCHANGED)]:
        server.send(table, 0, value, KEY)
    if is_late:
        with following(cluster, table, url) as follower:
            assert "lacks a row" in follower.failure()
    server.send(table, 0, None, KEY)
    server.send(table, 0, as_object(LAST))
    with following(cluster, table, url) as follower:
        follower.until(lambda: stored(cluster, table) == [LAST])
        then = time.time() + 1
        follower.until(lambda: time.time() - report_of(cluster, table).get("lag_us", math.inf) / 1e6 > then)


def test_a_retention_excuses_only_a_missing_row_that_is_old(cluster: Cluster, server: Kafka, tmp_path: Path) -> None:
    schema = with_columns(note="string")
    schema["columns"].append({"name": "at", "type": "timestamp"})
    table = create(cluster, {**schema, "order_by": "at", "retention_s": 86_400})
    url = server.create(table, 1)
    for number, at in enumerate(["2001-01-01T00:00:00Z", datetime.now(UTC).isoformat()]):
        server.send(table, 0, {**noted(number, 1, UNCHANGED), "at": at}, {**KEY, "id": number})
    with following(cluster, table, url, "--rejects", tmp_path / "rejects") as follower:
        follower.await_following()
        follower.until(lambda: rejects_in(tmp_path / "rejects"))
    assert [reject["position"] for reject in rejects_in(tmp_path / "rejects")] == ["offset 1 of partition 0"]


def test_a_whole_row_ends_the_rejects_of_its_own_primary_key(cluster: Cluster, server: Kafka) -> None:
    table = create(cluster, with_columns(note="string"))
    url = server.create(table, 1)
    rejected = [(1, 1, "old"), (2, 1, "old"), (1, "bad", "new"), (2, "bad", "new")]
    for row in [*rejected, (1, 3, "whole"), (1, 4, UNCHANGED), (2, 4, UNCHANGED)]:
        server.send(table, 0, noted(*row), {"account": 7})
    follow_to_the_end(cluster, server, table, url, "--rejects=/dev/null")
    assert sorted(table_rows(cluster, table))[:2] == [(1, 7, 4, "whole"), (2, 7, 1, "old")]


def test_a_stale_row_does_not_end_the_rejects(cluster: Cluster, server: Kafka) -> None:
    table = create(cluster, {**with_columns(note="string"), "version_by": "step"})
    url = server.create(table, 1)
    for number, whole in [(1, (1, "old")), (2, (3, "whole"))]:
        for step, note in [(1, "old"), ("bad", "new"), whole, (4, UNCHANGED)]:
            server.send(table, 0, noted(number, step, note), {**KEY, "id": number})
    follow_to_the_end(cluster, server, table, url, "--rejects=/dev/null")
    assert sorted(table_rows(cluster, table))[:2] == [(1, 7, 1, "old"), (2, 7, 4, "whole")]


@pytest.mark.parametrize("lanes", [1, 3])
def test_a_whole_row_ends_the_rejects_through_a_crash(cluster: Cluster, server: Kafka, lanes: int) -> None:
    table = create(cluster, {**with_columns(note="string"), "version_by": "step"})
    arguments, home = [server.create(table, lanes), "--rejects=/dev/null"], server.home_of(KEY, lanes)
    for step, note in [(1, "old"), ("bad", "new"), (3, "whole")]:
        server.send(table, home, noted(1, step, note), KEY)
    with following(cluster, table, *arguments) as follower:
        follower.until(lambda: (1, 7, 3) in stored(cluster, table))
        follower.kill()
    server.send(table, home, noted(1, 4, UNCHANGED), KEY)
    server.flush()
    with following(cluster, table, *arguments) as follower:
        assert catches_up(cluster, table, follower)
    assert min(table_rows(cluster, table)) == (1, 7, 4, "whole")
