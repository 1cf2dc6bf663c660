"""Reading the first rows of a key that has very many."""

import random

from conftest import StartCluster

SCHEMA = {
    "columns": [{"name": "k", "type": "int64"}, {"name": "id", "type": "string"}, {"name": "at", "type": "int64"}],
    "partition_by": "k",
    "order_by": "at",
    "primary_key": ["k", "id"],
}


def test_a_key_with_more_rows_than_a_call_may_group_is_read_in_order(start_cluster: StartCluster) -> None:
    cluster = start_cluster(nodes=1, partitions=1, limits={"grouped_rows": 1000})
    draw = random.Random(1)
    rows = [{"k": 7, "id": f"{draw.choice('aZé')}{number}", "at": draw.randint(-50, 50)} for number in range(5000)]
    cluster.create_table("t", SCHEMA)
    cluster.insert("t", [*rows[:3000], {"k": 8, "id": "other", "at": -99}])
    cluster.retrying("POST", "/v1/tables/t/purge").ok()  # It moves them into a block.
    cluster.insert("t", rows[3000:])
    rows.sort(key=lambda row: (row["at"], row["id"]))
    for limit in (1, 700, 4999, 5000):
        read = cluster.retrying("GET", f"/v1/tables/t/rows?key=7&limit={limit}").ok()
        assert (read["rows"], read["more"]) == (rows[:limit], limit < len(rows))
