"""An erasure fails no other call."""

from concurrent.futures import ThreadPoolExecutor

from archives import PLAIN
from conftest import StartCluster
from harness import Response
from test_standby import note

ROWS = 30_000


def test_calls_that_store_large_answers_outlast_the_erasures_of_others(start_cluster: StartCluster) -> None:
    cluster = start_cluster(nodes=1, partitions=1, limits={"transfer_chunk_bytes": "4KiB"})
    cluster.create_table("notes", PLAIN)
    cluster.insert("notes", map(note, range(ROWS)))

    def ask(rows: int) -> Response:
        sql = f"select n, sum(cents) as cents from notes where n < {rows} group by n"
        return cluster.request("POST", "/v1/query", {"sql": sql}, headers={"Tallyhost-Deadline-Ms": "60000"})

    def erase(_: int) -> None:
        if (answer := ask(400)).status == 200:
            cluster.retrying("DELETE", f"/v1/calls/{answer.headers['tallyhost-call-id']}").ok()

    with ThreadPoolExecutor(4) as callers, ThreadPoolExecutor(4) as erasers:
        answers = callers.map(ask, [ROWS] * 8)
        list(erasers.map(erase, range(100)))
        for answer in answers:
            assert answer.status == 200 or answer.json()["reason"] == "overloaded", answer.body
