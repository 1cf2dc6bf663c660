"""Open bugs of following PostgreSQL. See the README's known issues."""

import subprocess

import pytest
from harness import Cluster
from pairs import Pair, server
from servers import Postgres, needs_postgres_18

__all__ = ["server"]


@needs_postgres_18
@pytest.mark.xfail(reason="no publication can have the column", raises=subprocess.CalledProcessError, strict=True)
def test_a_table_that_gets_a_virtual_column_can_be_updated(cluster: Cluster, server: Postgres) -> None:
    pair = Pair(cluster, server)
    with pair.follow() as follower:
        follower.await_following()
        pair.run("alter table $ add twice int generated always as (2 * id) virtual; update $ set step = 2")
