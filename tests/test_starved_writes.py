"""A write that needs all of a node's room gets it, though smaller ones never stop."""

import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

from harness import Cluster, eventually
from small_tables import create_with


def test_steady_writes_of_80_kb_do_not_starve_a_larger_one(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(limits={"write_bodies_bytes": "8MiB"})
    table, over, stored = create_with(cluster, v="string"), threading.Event(), []

    def post(rows: int) -> int:
        body = "k,id,v\n" + "".join(f"{row},0,{'x' * 1000}\n" for row in range(rows))
        return cluster.request(
            "POST", f"/v1/tables/{table}/rows", body, headers={"Content-Type": "text/csv"}, node=1
        ).status

    def write_steadily() -> None:
        while not over.is_set():
            if post(80) == 200:
                stored.append(1)
            else:
                time.sleep(0.05)

    with ThreadPoolExecutor(24) as pool:
        try:
            writers = [pool.submit(write_steadily) for _ in range(24)]
            for _ in range(3):
                stored.clear()
                eventually(lambda: len(stored) > 48, "the smaller writes to go on")
                for _ in range(20):
                    if post(7000) == 200:
                        break
                    time.sleep(0.3)
                else:
                    raise AssertionError("the large write was refused 20 times")
        finally:
            over.set()
    for writer in writers:
        writer.result()
