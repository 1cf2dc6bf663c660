"""Requests that lie in the socket of a paused process, and tokens on nodes that missed their revocation.

src/sim/stale_cases_test.cc has the cases that need exact timing.
"""

import contextlib
import json
import time
from typing import Any

import pytest
from conftest import StartCluster
from harness import Cluster, connect, eventually, receive

SCHEMA = {"columns": [{"name": "id", "type": "int64"}], "partition_by": "id", "primary_key": ["id"]}
ROWS = "/v1/tables/t/rows"
DEADLINE_S = 2


def stored(cluster: Cluster) -> Any:
    return cluster.retrying("GET", f"{ROWS}?key=1").ok()["rows"]


@pytest.mark.parametrize("headers", [{"Idempotency-Key": "drop"}, {}], ids=["keyed", "unkeyed"])
def test_l1_a_late_drop_spares_the_new_table(cluster: Cluster, headers: dict[str, str]) -> None:
    cluster.create_table("t", SCHEMA)
    cluster.pause(3)
    with cluster.queued(3, "DELETE", "/v1/tables/t", headers=headers) as answer:
        try:
            assert cluster.retrying("DELETE", "/v1/tables/t", headers=headers).status in (200, 404)
            cluster.create_table("t", SCHEMA)
            cluster.insert("t", [{"id": 1}])
        finally:
            cluster.resume(3)
        answer()
    assert stored(cluster) == [{"id": 1}]


@pytest.mark.parametrize("cores", [1, 4], ids=["one loop", "io threads"])
def test_l2_a_write_that_waited_past_its_deadline_is_not_applied(start_cluster: StartCluster, cores: int) -> None:
    cluster = start_cluster(cores=cores)
    cluster.create_table("t", SCHEMA)
    headers = {
        "Authorization": f"Bearer {cluster.token}",
        "Content-Type": "application/json",
        "Tallyhost-Deadline-Ms": str(1000 * DEADLINE_S),
    }
    body = json.dumps([{"id": 1}]).encode()
    with contextlib.ExitStack() as stack:
        # More new connections than a node accepts in one turn, one that is open already, and one in mid-body.
        idle, halfway, *new = (stack.enter_context(contextlib.closing(connect(cluster.url(3)))) for _ in range(300))
        idle.request("GET", "/healthz")
        receive(idle)
        halfway.request("POST", ROWS, body[:3], {**headers, "Content-Length": str(len(body))})
        cluster.request("GET", "/healthz", node=3)
        cluster.pause(3)
        halfway.send(body[3:])
        for connection in (idle, *new):
            connection.request("POST", ROWS, body, headers)
        cluster.insert("t", [{"id": 1}])
        cluster.retrying("DELETE", f"{ROWS}?key=1").ok()
        time.sleep(DEADLINE_S)
        cluster.resume(3)
        assert {receive(connection).status for connection in (idle, halfway, *new)} == {504}
        assert stored(cluster) == []

        # Neither the age of a connection nor a slow client counts as waiting.
        cluster.await_healthy()
        idle.request("POST", ROWS, body[:3], {**headers, "Content-Length": str(len(body))})
        time.sleep(DEADLINE_S + 0.5)
        idle.send(body[3:])
        assert receive(idle).ok()["inserted"] == 1


def test_a1_nodes_that_start_without_the_catalog_refuse_a_revoked_token(start_cluster: StartCluster) -> None:
    cluster = start_cluster(nodes=5, limits={"token_lease": "6s"})
    cluster.create_table("t", SCHEMA)
    cluster.cli("principal", "put", "ops", "--admin")
    token = cluster.cli("token", "create", "ops").stdout.strip()
    keepers = cluster.status()["catalog"]["replicas"]
    others = [node for node in cluster.ids if node not in keepers]
    cluster.kill(*others)
    cluster.cli("token", "revoke", "ops", token)
    cluster.kill(*keepers)
    for node in others:
        cluster.start(node)
    for node in others:
        for method, path in (
            ("GET", "/v1/tables/t"),
            ("GET", "/v1/principals"),
            ("POST", f"/v1/nodes/{keepers[0]}/lost"),
        ):
            assert cluster.request(method, path, node=node, token=token).status == 503
        assert cluster.request("GET", "/readyz", node=node).status == 503
    for node in keepers:
        cluster.start(node)
    for node in others:
        assert cluster.retrying("GET", "/v1/tables/t", node=node, token=token).status == 401
        eventually(lambda node=node: cluster.request("GET", "/readyz", node=node).status == 200)
