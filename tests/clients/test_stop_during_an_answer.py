"""A node that is told to stop sends the rest of an answer that its client is reading."""

import contextlib
import os
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from conftest import StartCluster
from harness import connect

COLUMNS = [{"name": "account", "type": "int64"}, {"name": "id", "type": "int64"}, {"name": "text", "type": "string"}]
SCHEMA = {"columns": COLUMNS, "partition_by": "account", "primary_key": ["account", "id"]}


@pytest.mark.parametrize("node", ["runs", "stops"])
def test_a_stop_does_not_cut_a_large_answer(start_cluster: StartCluster, node: str) -> None:
    cluster = start_cluster(partitions=2)
    cluster.create_table("t", SCHEMA)
    for first in range(0, 8000, 1000):
        cluster.insert("t", [{"account": 1, "id": first + i, "text": os.urandom(500).hex()} for i in range(1000)])
    with contextlib.closing(connect(cluster.url(1))) as connection, ThreadPoolExecutor(1) as pool:
        headers = {"Authorization": f"Bearer {cluster.token}"}
        connection.request("GET", "/v1/tables/t/rows?key=1&limit=8000", headers=headers)
        answer = connection.getresponse()
        if node == "stops":
            pool.submit(cluster.stop, 1)
        received = 0
        while piece := answer.read(65536):  # About 3 MB a second.
            received += len(piece)
            time.sleep(0.02)
    assert (answer.status, received) == (200, int(answer.headers["Content-Length"]))
