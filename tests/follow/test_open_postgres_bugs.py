"""Open bugs of following PostgreSQL. See the README's known issues."""

import subprocess

import pytest
from harness import Cluster
from pairs import PARTITIONED, PLAIN, Pair, migrated_unwatched, server
from servers import Postgres, needs_postgres_18

__all__ = ["server"]


@pytest.mark.xfail(reason="a partition inherits no identity", raises=subprocess.CalledProcessError, strict=True)
def test_a_new_partition_without_a_primary_key_can_be_updated(cluster: Cluster, server: Postgres) -> None:
    definition = """create table $ (id int unique, account int, step int, note text) partition by range (id);
        alter table $ replica identity full"""
    pair = Pair(cluster, server, definition=definition)
    with pair.follow() as follower:
        follower.await_following()
        pair.run("create table $_1 partition of $ default; insert into $ values (1, 1, 1); update $ set step = 2")


@needs_postgres_18
@pytest.mark.xfail(reason="no publication can have the column", raises=subprocess.CalledProcessError, strict=True)
def test_a_table_that_gets_a_virtual_column_can_be_updated(cluster: Cluster, server: Postgres) -> None:
    pair = Pair(cluster, server)
    with pair.follow() as follower:
        follower.await_following()
        pair.run("alter table $ add twice int generated always as (2 * id) virtual; update $ set step = 2")


NEEDLESS = {
    "attached_and_filled": (
        PARTITIONED,
        "create table $_3 (like $); alter table $ attach partition $_3 default; insert into $ values (100, 1, 1)",
    ),
    "vacuum_of_short_values": (PARTITIONED.replace("text", "varchar(5)"), "vacuum (full, analyze) $"),
    "other_column_of_partitions": (PARTITIONED, "alter table $ alter other type bigint"),
    "other_column_and_a_default": (PLAIN, "alter table $ alter note set default 'a', alter other type bigint"),
}


@pytest.mark.xfail(reason="the catalog shows the same after a loss", raises=AssertionError, strict=True)
@pytest.mark.parametrize("name", NEEDLESS)
def test_a_change_that_only_looks_harmful_stops_nothing(cluster: Cluster, server: Postgres, name: str) -> None:
    pair = migrated_unwatched(cluster, server, *NEEDLESS[name])
    with pair.follow() as follower:
        assert pair.catches_up(follower), follower.said()


@pytest.mark.xfail(reason="labels were stored that no look had seen", raises=AssertionError, strict=False)
def test_labels_may_be_renumbered_while_they_are_used(cluster: Cluster, server: Postgres) -> None:
    pair = Pair(
        cluster, server, definition="create type $_label as enum ('a', 'z');" + PLAIN.replace("text", "$_label")
    )
    step = (
        "insert into $ values ({0}, 1, 1, 'z'); select pg_sleep(0.02); alter type $_label add value '{0}' before 'z';"
    )
    with pair.follow() as follower:
        follower.await_following()
        pair.run("".join(map(step.format, range(30))))
        assert pair.catches_up(follower), follower.said()
