"""A keyed write that was stored in part, and is repeated after its table has changed."""

import itertools
import time

from conftest import StartCluster
from harness import eventually

ROWS = 2000


def test_a_repeat_that_needs_the_newer_table_stores_each_row_once(start_cluster: StartCluster) -> None:
    cluster = start_cluster(nodes=7, partitions=24)
    columns = [{"name": name, "type": "int64", "nullable": name == "v"} for name in ("a", "_row", "_digest", "v")]
    schema = {"columns": columns, "partition_by": "_digest", "primary_key": ["_digest", "_row"]}
    cluster.create_table("t", schema)
    status = cluster.await_healthy()
    away = next(
        pair
        for partition in status["partitions"]
        for pair in itertools.combinations(partition["replicas"], 2)
        if not set(pair) <= set(status["catalog"]["replicas"])
    )
    node = next(each for each in cluster.ids if each not in away)
    cluster.kill(*away)
    time.sleep(3)  # The survivors resign, and so log nothing.

    path = "/v1/tables/t/rows?source=till&unknown_columns=ignore&on_conflict=replace"
    rows = [{"a": n, "v": 1, "z": 1} for n in range(ROWS)]
    keys = map(str, itertools.count())

    def stored_in_part() -> str | None:
        headers = {"Idempotency-Key": next(keys), "Tallyhost-Deadline-Ms": "2000"}
        answer = cluster.request("POST", path, rows, headers=headers, node=node)
        return headers["Idempotency-Key"] if b"did not confirm their rows" in answer.body else None

    key = eventually(stored_in_part, "a write whose key has a leader")
    for each in away:
        cluster.start(each)
    gained = {"name": "z", "type": "int64", "nullable": True}
    cluster.create_table("t", {**schema, "columns": [*columns, gained], "version_by": "v"})
    cluster.retrying("POST", path, rows, headers={"Idempotency-Key": key}).ok()
    options = "source=till"
    assert cluster.retrying("POST", f"/v1/tables/t/deletions?{options}", rows).ok() == {"deleted": ROWS}
