"""Keyed writes that come again after their table has changed, and refusals that must store nothing."""

from typing import Any

import pytest
from conftest import StartCluster
from harness import Cluster
from small_tables import create, create_with, stored

KEY = {"Idempotency-Key": "once"}


def alter(cluster: Cluster, table: str, *columns: dict[str, Any], **settings: str) -> None:
    schema = cluster.retrying("GET", f"/v1/tables/{table}").ok()
    cluster.create_table(table, {**schema, "columns": [*schema["columns"], *columns], **settings})


@pytest.mark.parametrize(
    ("method", "path", "body"),
    [
        ("DELETE", "rows?key=1", None),
        ("POST", "deletions", [{"k": 1, "id": 1}]),
        ("POST", "rows?on_conflict=replace", [{"k": 1, "id": 1, "v": 0}]),
        ("POST", "rows?on_conflict=update", [{"k": 1, "id": 1, "v": 0}]),
    ],
)
def test_a_repeat_spares_the_next_table_of_the_name(cluster: Cluster, method: str, path: str, body: Any) -> None:
    table = create_with(cluster, v="int64")
    url, rows = f"/v1/tables/{table}", [{"k": 1, "id": 1, "v": 7}]
    schema = cluster.retrying("GET", url).ok()
    cluster.retrying(method, f"{url}/{path}", body, headers=KEY).ok()
    cluster.retrying("DELETE", url).ok()
    cluster.create_table(table, schema)
    cluster.insert(table, rows)

    repeat = cluster.retrying(method, f"{url}/{path}", body, headers=KEY)
    assert stored(cluster, table) == rows
    assert (repeat.status, repeat.json()["reason"]) == (422, "earlier_table")
    cluster.retrying(method, f"{url}/{path}", body, headers={"Idempotency-Key": "anew"}).ok()
    assert stored(cluster, table) != rows


def test_a_repeat_gets_its_first_counts_after_the_table_gained_version_by(cluster: Cluster) -> None:
    table = create_with(cluster, v="int64")
    path, rows = f"/v1/tables/{table}/rows?on_conflict=replace", [{"k": 1, "id": 1}]
    first = cluster.retrying("POST", path, rows, headers=KEY).ok()
    alter(cluster, table, version_by="v")
    assert cluster.retrying("POST", path, rows, headers=KEY).ok() == first

    unused = {"Idempotency-Key": "unused"}
    assert cluster.retrying("POST", path, rows, headers=unused).status == 400
    cluster.retrying("POST", path, [{"k": 1, "id": 1, "v": 1}], headers=unused).ok()


@pytest.mark.parametrize("kind", ["string", "int64"])
def test_a_repeat_changes_nothing_after_an_ignored_field_became_a_column(cluster: Cluster, kind: str) -> None:
    columns = [{"name": name, "type": "int64"} for name in ("amount", "_row", "_digest")]
    table = create(cluster, {"columns": columns, "partition_by": "_digest", "primary_key": ["_digest", "_row"]})
    path = f"/v1/tables/{table}/rows?unknown_columns=ignore"
    bodies = [[{"amount": 10 * body + row, "till": "north"} for row in range(3)] for body in range(10)]

    def send_all() -> list[Any]:
        return [
            cluster.retrying("POST", path, rows, headers={"Idempotency-Key": str(at)}).ok()
            for at, rows in enumerate(bodies)
        ]

    def count() -> int:
        return sum(partition["rows"] for partition in cluster.await_healthy()["partitions"])

    first, before = send_all(), count()
    alter(cluster, table, {"name": "till", "type": kind, "nullable": True})
    assert send_all() == first
    assert count() == before


def test_a_share_that_fits_no_message_refuses_the_whole_write(start_cluster: StartCluster) -> None:
    cluster = start_cluster(limits={"body_bytes": "15MiB", "message_bytes": "16MiB"})
    table = create_with(cluster, v="string")
    large = [{"k": 0, "id": number, "v": "x" * 4000} for number in range(3700)]
    small = [{"k": account, "id": 0} for account in range(1, 21)]
    assert cluster.retrying("POST", f"/v1/tables/{table}/rows", large + small).status == 413
    assert cluster.insert(table, small) == {"inserted": 20, "duplicates": 0}
