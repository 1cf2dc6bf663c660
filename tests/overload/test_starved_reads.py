"""A read with a high limit gets its turn among many with lower ones."""

import threading
from concurrent.futures import ThreadPoolExecutor

import pytest
from conftest import StartCluster
from small_tables import create_with

READERS = 64


@pytest.mark.parametrize("limit", [10_000, 10_001])
def test_steady_reads_starve_no_read_with_a_high_limit(start_cluster: StartCluster, limit: int) -> None:
    def keep_reading() -> None:
        while not over.is_set():
            cluster.request("GET", f"/v1/tables/{table}/rows?key=1&limit=10000")

    cluster, over = start_cluster(partitions=1), threading.Event()
    table = create_with(cluster, v="string")
    cluster.insert(table, ({"k": 1, "id": number, "v": "x" * 300} for number in range(10_000)))
    with ThreadPoolExecutor(READERS) as pool:
        for _ in range(READERS):
            pool.submit(keep_reading)
        try:
            for _ in range(10):
                cluster.request("GET", f"/v1/tables/{table}/rows?key=1&limit={limit}").ok()
        finally:
            over.set()
