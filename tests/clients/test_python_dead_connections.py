"""Connections that were closed while they lay idle cost the Python client none of its patience."""

import time
from concurrent.futures import ThreadPoolExecutor

import pytest
import tallyhost as python
from conftest import StartCluster
from small_tables import create_with


@pytest.mark.parametrize("threads", [1, 64])
def test_python_answers_after_a_burst_and_a_quiet_spell(start_cluster: StartCluster, threads: int) -> None:
    cluster = start_cluster(nodes=1, replicas=1, limits={"http_idle_timeout": "2s"})
    table = create_with(cluster)
    with python.Client(cluster.url(), cluster.token, patience_s=10) as client, ThreadPoolExecutor(threads) as pool:
        cluster.pause(1)  # So every thread has a request under way at once.
        burst = [pool.submit(client.insert, table, [{"k": 1, "id": number}]) for number in range(threads)]
        time.sleep(0.5)
        cluster.resume(1)
        assert all(write.result().inserted == 1 for write in burst)
        time.sleep(4)
        try:
            assert client.insert(table, [{"k": 2, "id": 1}]).inserted == 1
        except python.Unknown as error:
            raise AssertionError(f"the node is healthy, but: {error}") from error
