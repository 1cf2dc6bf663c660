"""After a migration of its source, a table equals that, or its follower stops. See the README's known issues."""

import pytest
from exports import as_exact, table_rows
from harness import Cluster, eventually
from servers import Postgres
from test_follow_postgres import Pair, server

__all__ = ["server"]

COLUMNS = "(id int, account int, step int not null, note text, primary key (account, id))"
PLAIN = f"create table $ {COLUMNS}"
PARTITIONED = f"""{PLAIN} partition by range (id);
    create table $_old partition of $ for values from (0) to (5); create table $_new partition of $ default"""
MIGRATIONS = {
    "renamed_column": (PLAIN, "alter table $ rename note to x; update $ set step = 2; alter table $ rename x to note"),
    "rewritten_values": (PLAIN, "alter table $ alter step type bigint using step * 100"),
    "dropped_partition": (PARTITIONED, "drop table $_old"),
    "inherited_rows": (PLAIN, "create table $_heir () inherits ($); insert into $_heir values (2, 7, 1, 'b')"),
}


@pytest.mark.xfail(reason="the follower does not watch the source's catalog", raises=AssertionError, strict=False)
@pytest.mark.parametrize("name", MIGRATIONS)
def test_a_migration_is_followed_or_stops_the_follower(cluster: Cluster, server: Postgres, name: str) -> None:
    definition, migration = MIGRATIONS[name]
    pair = Pair(cluster, server, definition=definition)
    pair.run("insert into $ values (1, 7, 1, 'a')")
    with pair.follow() as follower:
        pair.await_equal(follower)
        pair.run(f"{migration}; insert into $ values (9, 7, 1, 'last')")
        eventually(lambda: follower.process.poll() or (9, 7, 1, "last") in table_rows(cluster, pair.name))
        if follower.process.poll() is None:
            assert table_rows(cluster, pair.name) == as_exact(pair.schema, server.rows(pair.name))
