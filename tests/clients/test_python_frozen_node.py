"""The Python client leaves a frozen node for a healthy one within its patience."""

import pytest
import tallyhost as python
from conftest import StartCluster
from harness import RISK_SERVICE, ROOT
from small_tables import create_with


@pytest.mark.parametrize("fault", ["kill", "pause"])
def test_python_tries_another_node_within_its_patience(start_cluster: StartCluster, fault: str) -> None:
    cluster = start_cluster()
    table = create_with(cluster)
    with python.Client([cluster.url(node) for node in cluster.ids], cluster.token, patience_s=20) as client:
        client.insert(table, [{"k": 1, "id": 1}])
        node = cluster.ids[client._node]  # The one that it stays with.
        getattr(cluster, fault)(node)
        try:
            cluster.insert(table, [{"k": 1, "id": 2}])  # The others serve.
            assert client.insert(table, [{"k": 1, "id": 3}]).inserted == 1
        except python.Unknown as error:
            raise AssertionError(f"two nodes serve, but: {error}") from error
        finally:
            if fault == "pause":
                cluster.resume(node)


@pytest.mark.uncached
def test_a_deploy_moves_on_from_a_frozen_node(start_cluster: StartCluster) -> None:
    cluster = start_cluster()
    cluster.cli("table", "put", "activity", ROOT / "examples/risk/activity.json")
    cluster.deploy("risk", RISK_SERVICE)
    with python.Client([cluster.url(node) for node in cluster.ids], cluster.token, patience_s=40) as client:
        node = cluster.ids[client._node]
        cluster.pause(node)
        try:
            assert client.deploy("other", RISK_SERVICE.read_bytes()) == 1
        finally:
            cluster.resume(node)
