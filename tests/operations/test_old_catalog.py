"""A node whose copy of the catalog may be behind gives no final answer from it."""

from collections.abc import Iterator
from typing import Any

import pytest
from conftest import StartCluster, clusters_in
from harness import Cluster, Response
from small_tables import create_with

ENTRY = 3
ROUNDS = 4  # A resumed node may hear of the change before it reads the request.


@pytest.fixture(scope="module")
def alone(tmp_path_factory: pytest.TempPathFactory) -> Iterator[tuple[Cluster, str]]:
    """A cluster whose entry node hears no other, but still honours tokens; and the path of a table."""
    with clusters_in(tmp_path_factory.mktemp("alone")) as start:
        cluster = start(limits={"token_lease": "10min"})
        table = f"/v1/tables/{create_with(cluster)}"
        cluster.retrying("GET", f"{table}/rows?key=1", node=ENTRY).ok()
        for node in (1, 2):
            cluster.kill(node)
        yield cluster, table


@pytest.mark.parametrize(
    ("method", "path", "body"),
    [
        ("GET", "/v1/tables", None),
        ("GET", "/v1/services", None),
        ("GET", "/v1/principals", None),
        ("GET", "{table}", None),
        ("GET", "{table}/rows?key=text", None),
        ("DELETE", "{table}/rows?key=text", None),
        ("POST", "{table}/rows", [{"k": 1, "id": "text"}]),
        ("POST", "{table}/rows", []),
    ],
)
def test_what_cannot_be_confirmed_is_not_final(alone: tuple[Cluster, str], method: str, path: str, body: Any) -> None:
    cluster, table = alone
    assert cluster.request(method, path.format(table=table), body, node=ENTRY).status == 503


def test_an_unknown_token_with_a_large_body_is_not_final_without_a_leader(alone: tuple[Cluster, str]) -> None:
    cluster, table = alone
    rows = [{"k": 1, "id": number} for number in range(2000)]
    assert cluster.request("POST", f"{table}/rows", rows, node=ENTRY, token="0" * 64).status == 503
    assert cluster.request("GET", "/v1/cluster", node=ENTRY).status == 200


def on_waking(cluster: Cluster, path: str, body: Any, headers: dict[str, str]) -> Response:
    """Has the paused entry node find the request in its socket, and then retries as a client does."""
    with cluster.queued(ENTRY, "POST", path, body, headers) as answer:
        cluster.resume(ENTRY)
        first = answer()
    return cluster.retrying("POST", path, body, headers=headers, node=ENTRY) if first.retryable else first


def test_a_new_token_may_send_a_large_body_to_a_node_that_missed_it(start_cluster: StartCluster) -> None:
    cluster = start_cluster()
    path = f"/v1/tables/{create_with(cluster)}/rows"
    cluster.retrying("PUT", "/v1/principals/loader", {"write": ["*"]}).ok()
    rows = [{"k": 1, "id": number} for number in range(2000)]
    for attempt in range(ROUNDS):
        cluster.pause(ENTRY)
        token = cluster.retrying("POST", "/v1/principals/loader/tokens").ok()["token"]
        on_waking(cluster, path, rows, {"Authorization": f"Bearer {token}", "Idempotency-Key": str(attempt)}).ok()
    assert cluster.retrying("POST", path, rows, token="0" * 64).status == 401


def test_a_write_is_not_answered_with_the_counts_of_a_dropped_table(start_cluster: StartCluster) -> None:
    cluster = start_cluster()
    table = create_with(cluster)
    path, rows, key = f"/v1/tables/{table}", [{"k": 1, "id": 1}], {"Idempotency-Key": "seed"}
    schema = cluster.retrying("GET", path).ok()
    for attempt in range(ROUNDS):
        cluster.insert(table, rows, headers=key, node=ENTRY)
        cluster.pause(ENTRY)
        cluster.retrying("DELETE", path, headers={"Idempotency-Key": f"drop {attempt}"}).ok()
        cluster.create_table(table, schema)
        on_waking(cluster, f"{path}/rows", rows, key).ok()
        assert cluster.retrying("GET", f"{path}/rows?key=1").ok()["rows"] == rows


def test_a_new_column_is_not_taken_for_an_old_one_of_a_like_name(start_cluster: StartCluster) -> None:
    cluster = start_cluster()
    for _ in range(ROUNDS):
        table = create_with(cluster, fee="int64")
        path = f"/v1/tables/{table}"
        cluster.insert(table, [{"k": 1, "id": 1, "fee": 5}], node=ENTRY)
        schema = cluster.retrying("GET", path).ok()
        schema["columns"].append({"name": "_fee", "type": "int64", "nullable": True})
        cluster.pause(ENTRY)
        cluster.create_table(table, schema)
        update = [{"k": 1, "id": 1, "_fee": 9}]
        on_waking(cluster, f"{path}/rows?on_conflict=update", update, {"Idempotency-Key": "fee"}).ok()
        assert cluster.retrying("GET", f"{path}/rows?key=1").ok()["rows"] == [{"k": 1, "id": 1, "fee": 5, "_fee": 9}]
