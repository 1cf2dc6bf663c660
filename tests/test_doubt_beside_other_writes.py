"""A file without a claim may grow while other rows are being written."""

import itertools
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest
from harness import Cluster
from small_tables import create
from test_source_claims import OLD_RELEASE
from test_sources import post, schema


@pytest.mark.parametrize("busy", [False, True])
def test_an_old_file_grows_beside_other_writes(cluster: Cluster, busy: bool) -> None:
    table, done, keys = create(cluster, schema()), threading.Event(), itertools.count()
    files = ["k,item\n" + f"{key},old\n" * 5 for key in range(150)]
    for text in files:
        post(cluster, table, text, OLD_RELEASE).ok()

    def sell() -> None:
        while busy and not done.is_set():
            rows = [{"k": key, "item": "new"} for key in range(10)]
            cluster.insert(table, rows, headers={"Idempotency-Key": f"sale {next(keys)}"})

    with ThreadPoolExecutor(4) as pool:
        sellers = [pool.submit(sell) for _ in range(4)]
        try:
            statuses = [post(cluster, table, text + "1,more\n").status for text in files]
        finally:
            done.set()
        for seller in sellers:
            seller.result()
    assert statuses == [200] * len(files)
