"""A read of one partition key sees all of a transaction of PostgreSQL, or none of it."""

from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from feeds import stored
from harness import Cluster
from pairs import TWO_ROWS, Pair, server
from servers import Postgres, rejects_in

__all__ = ["server"]

TRANSFER = "update $ set step = step - 1 where id = 1; update $ set step = step + 1 where id = 6"
NEW_ID = "update $ set id = id + 1 where id > 1"


@pytest.mark.parametrize("change", [TRANSFER, NEW_ID], ids=["transfer", "new id"])
def test_no_read_sees_half_a_transaction(cluster: Cluster, server: Postgres, change: str) -> None:
    pair = Pair(cluster, server)
    pair.run(TWO_ROWS)
    seen = set()
    with pair.follow() as follower, ThreadPoolExecutor() as pool:
        assert pair.catches_up(follower)
        loop = f"for i in 1..150 loop {change}; commit; perform pg_sleep(0.025); end loop"
        writer = pool.submit(pair.run, f"do 'begin {loop}; end'")
        while not writer.done():
            rows = cluster.retrying("GET", f"/v1/tables/{pair.name}/rows?key=1").ok()["rows"]
            seen.add((len(rows), sum(row["step"] for row in rows)))
        writer.result()
        assert pair.catches_up(follower)
    assert seen == {(2, 2)}


def test_a_bad_record_stops_it_before_its_transaction(cluster: Cluster, server: Postgres, tmp_path: Path) -> None:
    pair = Pair(cluster, server)
    with pair.follow() as follower:
        follower.await_following()
    pair.run(TWO_ROWS)
    pair.run(f"begin; {TRANSFER}; insert into $ values (9, 1, null); commit")
    assert "--rejects" in pair.refusal()
    assert stored(cluster, pair.name) == [(1, 1, 1), (6, 1, 1)]
    with pair.follow("--rejects", tmp_path / "rejects") as follower:
        follower.until(lambda: stored(cluster, pair.name) == [(1, 1, 0), (6, 1, 2)])
    assert len(rejects_in(tmp_path / "rejects")) == 1
