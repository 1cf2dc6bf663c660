"""A new column of a versioned table is filled without using up the source's next version."""

import json
from typing import Any

import tallyhost as python
from harness import Cluster, Response
from small_tables import create, stored

SCHEMA = {
    "columns": [
        {"name": "k", "type": "int64"},
        {"name": "id", "type": "int64"},
        {"name": "version", "type": "int64"},
        {"name": "status", "type": "string"},
        {"name": "fee", "type": "int64", "nullable": True},
    ],
    "partition_by": "k",
    "primary_key": ["k", "id"],
    "version_by": "version",
}


def payment(number: int, version: int = 1, status: str = "paid", fee: int | None = None, k: int = 1) -> dict[str, Any]:
    return {"k": k, "id": number, "version": version, "status": status, "fee": fee}


def post(cluster: Cluster, table: str, rule: str, rows: Any, **options: Any) -> Response:
    return cluster.retrying("POST", f"/v1/tables/{table}/rows?on_conflict={rule}", rows, **options)


def test_a_fill_leaves_the_next_version_to_the_source(cluster: Cluster) -> None:
    table = create(cluster, SCHEMA)
    cluster.insert(table, [payment(1), payment(2, fee=5), payment(3, fee=7), payment(4)])
    fees = [{"k": 1, "id": number, "fee": 7} for number in (1, 2, 3)] + [payment(4, 9, "other", 7)]
    assert post(cluster, table, "fill", fees).ok() == {"inserted": 0, "duplicates": 1, "updated": 2, "skipped": 1}
    assert stored(cluster, table) == [payment(1, fee=7), payment(2, fee=5), payment(3, fee=7), payment(4, fee=7)]

    change = [{"k": 1, "id": 1, "version": 2, "status": "charged_back"}]
    assert post(cluster, table, "update", change).ok()["updated"] == 1
    assert stored(cluster, table)[0] == payment(1, 2, "charged_back", 7)


def test_a_fill_from_an_older_version_undoes_no_clearing(cluster: Cluster) -> None:
    table = create(cluster, SCHEMA)
    cluster.insert(table, [payment(1, 2)])
    assert post(cluster, table, "fill", [payment(1, 1, fee=7)]).ok()["stale"] == 1
    assert stored(cluster, table) == [payment(1, 2)]
    assert post(cluster, table, "fill", [payment(1, 2, fee=8)]).ok()["updated"] == 1
    assert stored(cluster, table) == [payment(1, 2, fee=8)]


def test_a_fill_brings_no_deleted_row_back_and_names_absent_ones(cluster: Cluster) -> None:
    table = create(cluster, SCHEMA)
    cluster.insert(table, [payment(1)])
    cluster.retrying("POST", f"/v1/tables/{table}/deletions", [{"k": 1, "id": 1}]).ok()
    assert post(cluster, table, "fill", [{"k": 1, "id": 1, "fee": 7}, payment(1, fee=7)]).ok()["stale"] == 2
    refused = post(cluster, table, "fill", [{"k": 1, "id": 2, "status": "paid", "fee": 7}])
    assert (refused.status, refused.json()["reason"]) == (409, "row_missing")
    assert "(k=1, id=2). It lacks version" in refused.json()["detail"]
    assert stored(cluster, table) == []
    assert post(cluster, table, "fill", [payment(2, fee=7)]).ok()["inserted"] == 1


def test_rows_at_the_stored_version_with_other_values_are_named(cluster: Cluster) -> None:
    table = create(cluster, SCHEMA)
    cluster.insert(table, [payment(1, 2, k=key) for key in range(30)])
    # An older row, an equal one and a newer one are no ties.
    rows = [payment(1, 1, "open", k=0), payment(1, 2, k=1), payment(1, 3, fee=1, k=2)]
    rows += [payment(1, 2, fee=7, k=key) for key in range(3, 30)]
    body = "".join(json.dumps(row) + "\n" for row in rows)
    for rule in ("replace", "update"):
        headers = {"Content-Type": "application/x-ndjson", "Idempotency-Key": rule}
        answer = post(cluster, table, rule, body.encode(), headers=headers).ok()
        assert (answer["stale"], answer["ties"]) == (28, 27)
        assert answer["tied"] == [f"line {key + 1} (k={key}, id=1)" for key in range(3, 13)]
        assert post(cluster, table, rule, body.encode(), headers=headers).ok() == answer
    assert stored(cluster, table, 3) == [payment(1, 2, k=3)]
    assert "ties" not in post(cluster, table, "replace", rows[:1]).ok()


def test_the_python_client_fills_and_reports_ties(cluster: Cluster) -> None:
    table = create(cluster, SCHEMA)
    with python.Client(cluster.url(), cluster.token) as client:
        client.insert(table, [payment(1)])
        written = client.insert(table, [payment(1, fee=7)], on_conflict="update")
        assert (written.stale, written.ties, len(written.tied)) == (1, 1, 1)
        assert client.insert(table, [{"k": 1, "id": 1, "fee": 7}], on_conflict="fill").updated == 1
        assert client.rows(table, 1) == [payment(1, fee=7)]
