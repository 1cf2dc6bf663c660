"""Valid writes that must not take time by the square of their rows. The tests compare the node's CPU time."""

import random
from pathlib import Path

MASK = 2**64 - 1


def cpu_ticks(cluster):
    fields = Path(f"/proc/{cluster.pid(1)}/stat").read_text().rsplit(")", 1)[1].split()
    return int(fields[11]) + int(fields[12])


def cost_of_post(cluster, table, header, lines):
    before = cpu_ticks(cluster)
    body = "\n".join([header, *lines, ""])
    cluster.retrying("POST", f"/v1/tables/{table}/rows", body, headers={"Content-Type": "text/csv"}).ok()
    return cpu_ticks(cluster) - before


def mix(state, token):
    """The hash of docs/internals/formats/blocks.md."""
    value = ((state ^ token) + 0x9E3779B97F4A7C15) & MASK
    for _ in range(2):
        value = (value ^ value >> 32) * 0xD6E8FEB86659FD93 & MASK
    return value ^ value >> 32


def test_keys_that_all_have_one_stored_hash_cost_no_more_than_others(start_cluster):
    cluster = start_cluster(nodes=1, partitions=1)
    schema = {"columns": [{"name": name, "type": "int64"} for name in "ab"], "partition_by": "a"}
    cost = {}
    for table, start in (("usual", 1), ("chosen", 0)):
        cluster.create_table(table, {**schema, "primary_key": ["a", "b"]})
        lines = [f"{a},{(mix(start, a) ^ 2**63) - 2**63}" for a in range(40_000)]
        cost[table] = sum(cost_of_post(cluster, table, "a,b", lines) for _ in range(2))
    assert cost["chosen"] < 5 * cost["usual"] + 100


def test_wide_rows_that_are_sent_again_in_another_order_cost_about_the_same(start_cluster):
    cluster = start_cluster(nodes=1, partitions=1)
    columns = [{"name": "key", "type": "int64"}, {"name": "n", "type": "int64"}]
    columns += [{"name": f"c{number}", "type": "int64", "nullable": True} for number in range(250)]
    cluster.create_table("wide", {"columns": columns, "partition_by": "key", "primary_key": ["key", "n"]})
    lines = [f"1,{n},{n}" for n in range(60_000)]
    first = cost_of_post(cluster, "wide", "key,n,c0", lines)
    random.Random(1).shuffle(lines)
    assert cost_of_post(cluster, "wide", "key,n,c0", lines) < 3 * first + 100
