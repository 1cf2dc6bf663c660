"""A deletion by content keeps a grown file waiting while it is under way, and no longer."""

import random
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

import pytest
from harness import Cluster, Response
from small_tables import create
from test_source_claims import OLD_RELEASE
from test_sources import CSV, TILL_A, TILL_B, delete, post, schema


@pytest.mark.parametrize("claimed", [True, False])
def test_a_grown_file_over_all_partitions_is_whole_after_the_race(cluster: Cluster, claimed: bool) -> None:
    table, chance = create(cluster, schema(partition_by="_digest")), random.Random(1)

    def send(which: Callable[..., Response], text: str, after_s: float) -> Response:
        time.sleep(after_s)
        return which(cluster, table, text)

    with ThreadPoolExecutor(2) as pool:
        for key in range(60):
            body = "k,item\n" + f"{key},a\n" * 20
            grown = f"{body}{key},c\n"
            post(cluster, table, body, "" if claimed else OLD_RELEASE).ok()
            tasks = [(delete, body), (post, grown)]
            for sent in [pool.submit(send, *task, chance.random() * 0.004) for task in tasks]:
                sent.result().ok()
            assert post(cluster, table, grown).ok() == {"inserted": 0, "duplicates": 21}


def test_no_answer_to_a_deletion_leaves_its_hold(cluster: Cluster) -> None:
    table, text = create(cluster, schema()), TILL_A
    key = {"Idempotency-Key": "once"}
    for deleted, headers in [(text, {}), (text, key), (text, key), (TILL_B, {}), (TILL_B, key), (TILL_B, {})]:
        delete(cluster, table, deleted, **headers)
        text += "1,more\n"
        cluster.request("POST", f"/v1/tables/{table}/rows", text, headers=CSV).ok()
