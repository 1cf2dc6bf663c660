"""A row that PostgreSQL moves to another partition key is two writes here."""

import pytest
from conftest import StartCluster
from pairs import Pair, server
from servers import Postgres

__all__ = ["server"]

ROWS, ROUNDS = 200, 40


@pytest.mark.xfail(reason="a call reads each partition at its own moment", raises=AssertionError, strict=False)
def test_a_call_counts_each_moving_row_once(start_cluster: StartCluster, server: Postgres) -> None:
    cluster = start_cluster(partitions=12)
    pair = Pair(cluster, server)
    pair.run(f"insert into $ select n, n, 0 from generate_series(1, {ROWS}) n")
    query = {"sql": f"select count(*) as n, min(step) as step from {pair.name}"}
    counts = set()
    with pair.follow() as follower:
        pair.await_equal(follower)
        for step in range(1, ROUNDS + 1):

            def has_moved(step: int = step) -> bool:
                (row,) = cluster.retrying("POST", "/v1/query", query).ok()["rows"]
                counts.add(row["n"])
                return bool(row == {"n": ROWS, "step": step})

            pair.run(f"update $ set account = account + 1, step = {step}")
            follower.until(has_moved)
            assert counts == {ROWS}
