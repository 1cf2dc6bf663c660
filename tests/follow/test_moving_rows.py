"""A row that PostgreSQL moves to another partition key is two writes here."""

from conftest import StartCluster
from pairs import Pair, server
from servers import Postgres

__all__ = ["server"]

ROWS, ROUNDS = 200, 40


def test_each_row_is_there_once_when_its_move_has_ended(start_cluster: StartCluster, server: Postgres) -> None:
    """Meanwhile a call may miss or double one, as it reads each partition at its own moment."""
    cluster = start_cluster(partitions=12)
    pair = Pair(cluster, server)
    pair.run(f"insert into $ select n, n, 0 from generate_series(1, {ROWS}) n")
    query = {"sql": f"select count(*) as n, min(step) as step from {pair.name}"}
    with pair.follow() as follower:
        pair.await_equal(follower)
        for step in range(1, ROUNDS + 1):

            def has_moved(step: int = step) -> bool:
                (row,) = cluster.retrying("POST", "/v1/query", query).ok()["rows"]
                return bool(row == {"n": ROWS, "step": step})

            pair.run(f"update $ set account = account + 1, step = {step}")
            follower.until(has_moved)
