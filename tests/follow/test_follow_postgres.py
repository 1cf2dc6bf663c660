"""`tallyhost follow` on a real PostgreSQL."""

import contextlib
import json
import random
import shlex
import signal
from pathlib import Path

import pytest
from conftest import StartCluster
from exports import EVERY_TYPE, draw_row, example, run_line, without_times
from feeds import MOVING, PostgresFeed, stored
from harness import Cluster, eventually
from pairs import NOTED, Pair, server, spare_node
from servers import Postgres, following, rejects_in, report_of

__all__ = ["server"]


def test_a_follower_goes_on_in_a_cluster_with_other_partitions(
    start_cluster: StartCluster, server: Postgres, tmp_path: Path
) -> None:
    pair = Pair(start_cluster(nodes=1, partitions=3), server)
    pair.run("insert into $ select n, n, 0 from generate_series(1, 50) n")
    with pair.follow() as follower:
        pair.await_equal(follower)
        pair.run("update $ set account = account + 1, step = 1")
        pair.await_equal(follower)
        follower.stop()
    pair.cluster.cli("backup", tmp_path / "backup")
    pair.cluster = start_cluster(nodes=1, partitions=8)
    pair.cluster.cli("restore", tmp_path / "backup")
    pair.run("update $ set account = account + 1, step = 2 where id % 2 = 0")
    with pair.follow() as follower:
        pair.await_equal(follower)
        assert "opying" not in follower.said()


@pytest.mark.smoke
def test_every_type_comes_through_the_copy_and_the_log(cluster: Cluster, server: Postgres) -> None:
    columns = """id bigint primary key, ts timestamptz, small int, big bigint, ratio float8, flag bool, note text,
        seen timestamptz, price numeric(18, 4), fee numeric, other jsonb"""
    pair = Pair(cluster, server, EVERY_TYPE, f"create table $ ({columns})")
    draw = random.Random(4)
    rows = json.dumps([draw_row(draw, number) for number in range(300)]).replace("\\u0000", "\\b").replace("'", "''")
    pair.run(f"insert into $ select * from json_populate_recordset(null::$, '{rows}') where id % 2 = 0")
    with pair.follow() as follower:
        pair.await_equal(follower)
        pair.run(f"insert into $ select * from json_populate_recordset(null::$, '{rows}') where id % 2 = 1")
        pair.run("update $ set small = id, note = null where id % 5 = 0; delete from $ where id % 7 = 0")
        pair.run("update $ set id = -id where id % 11 = 0; begin; delete from $; rollback")
        pair.await_equal(follower)
        pair.run("begin; truncate $; insert into $ (id, ts) values (1, now()); commit")
        pair.check_copied(follower, "truncated")
        follower.stop()


@pytest.mark.parametrize(
    ("definition", "advice"),
    [
        ("create table $ (id int primary key, account int, step int)", "ALTER TABLE $ REPLICA IDENTITY FULL"),
        ("create table $ (id int, account int, step int)", "CREATE UNIQUE INDEX ON public.$ (id, account)"),
        ("create table $ (id int, account int, step int, primary key (id, step))", "no unique index"),
        ("create table $ (id int, account int, step int, primary key (id) include (account))", "IDENTITY FULL"),
        ("create table $ (id int primary key, account int)", "has no column step"),
        ("create table $ (id int, account int, step int, notes text)", "has the column notes and lacks note"),
        ("create table $ (id int, account int, step int generated always as (id) stored)", "is generated"),
        ("create table $ (id int, account int, step int, unique (id)) partition by hash (id)", "has no primary key"),
        ("create view $ as select 1", "has no table $; name it with --from"),
    ],
)
def test_an_unfit_table_is_refused_with_the_fix(
    cluster: Cluster, server: Postgres, definition: str, advice: str
) -> None:
    pair = Pair(cluster, server, NOTED, definition)
    assert advice.replace("$", pair.name) in pair.refusal()
    assert server.run(f"select count(*) from pg_publication_tables where tablename = '{pair.name}'") == "0"
    assert report_of(cluster, pair.name) == {}


def test_a_partitioned_table_of_another_name_and_owner(cluster: Cluster, server: Postgres) -> None:
    definition = """create table "Old $" (id int, "Account" int, step int, primary key (id, "Account"))
          partition by list ("Account");
        create table $_1 partition of "Old $" for values in (1); create table $_2 partition of "Old $" default;
        create view $ as select id, "Account" as account, step from "Old $"; insert into $ values (1, 1, 1), (2, 2, 2);
        create role reader login replication; grant select on "Old $" to reader;
        create publication some_rows for table "Old $" where (id > 1) with (publish_via_partition_root);
        create table $_other (id int);
        create publication "All" for table "Old $", $_other with (publish_via_partition_root)"""
    pair = Pair(cluster, server, MOVING, definition)
    arguments = [server.url.replace("admin", "reader"), f'--from=public."Old {pair.name}"']
    assert "--publication" in cluster.cli("follow", pair.name, *arguments, check=False).stderr
    assert "every change" in cluster.cli("follow", pair.name, *arguments, "--publication=some_rows", check=False).stderr
    with following(cluster, pair.name, *arguments, "--publication=All") as follower:
        pair.await_equal(follower)
        pair.run("insert into $_other values (5); truncate $_other; update $ set account = 3 where id = 1")
        pair.await_equal(follower)


def test_a_bad_record_stops_it_or_is_set_aside(cluster: Cluster, server: Postgres, tmp_path: Path) -> None:
    pair = Pair(cluster, server)
    with pair.follow() as follower:
        follower.await_following()
        pair.run("insert into $ values (1, 1, 1), (2, 1, null), (3, 1, 3)")
        said = follower.failure()
    assert "change 2 of the commit at 0/" in said
    assert "column step: there is no value" in said
    assert pair.refusal().splitlines()[-1] == said.splitlines()[-1]
    assert stored(cluster, pair.name) == []  # Nothing of its transaction.
    pair.run("update $ set account = 2, step = null where id = 1; update $ set step = 4 where id = 1")
    with pair.follow("--rejects", tmp_path / "rejects") as follower:
        follower.until(lambda: stored(cluster, pair.name) == [(1, 2, 4), (3, 1, 3)])
        follower.until(lambda: report_of(cluster, pair.name).get("rejected") == 2)
    assert [reject["record"] for reject in rejects_in(tmp_path / "rejects")] == ["2\t1\t\\N\t\\N", "1\t2\t\\N\t\\N"]
    series = f'tallyhost_source_rejects_total{{source="postgres:shop/public.{pair.name}",table="{pair.name}"}} 2'
    eventually(lambda: any(series.encode() in cluster.request("GET", "/metrics", node=n).body for n in cluster.ids))


def test_a_copy_that_is_cut_short_leaves_no_row_and_no_slot(cluster: Cluster, server: Postgres) -> None:
    pair, slots = Pair(cluster, server), server.run("select slot_name from pg_replication_slots")
    pair.run("insert into $ select n, n % 100, nullif(n, 60000) from generate_series(1, 60000) n")
    assert "row 60000 of the copy" in pair.refusal()
    assert (stored(cluster, pair.name), server.run("select slot_name from pg_replication_slots")) == ([], slots)
    assert eventually(lambda: report_of(cluster, pair.name))["copying"]
    pair.run("delete from $ where id % 1000 = 0; update $ set account = 100 + id where id % 1000 = 1")
    with pair.follow() as follower:
        assert pair.catches_up(follower), follower.said()


def test_a_new_column_is_followed_without_a_restart(cluster: Cluster, server: Postgres) -> None:
    pair = Pair(cluster, server)
    with pair.follow() as follower:
        follower.await_following()
        pair.schema = {**NOTED, "columns": [*NOTED["columns"], {"name": "fee", "type": "int32", "nullable": True}]}
        cluster.create_table(pair.name, pair.schema)
        pair.run("insert into $ values (1, 1, 1); alter table $ add fee int; insert into $ values (2, 1, 1, '', 5)")
        assert pair.catches_up(follower), follower.said()
        pair.run("alter table $ replica identity default; update $ set account = 2")
        assert "lacks the value of account" in follower.failure()


def test_a_table_that_is_swapped_for_another_stops_it(cluster: Cluster, server: Postgres) -> None:
    pair = Pair(cluster, server)
    with pair.follow() as follower:
        follower.await_following()
        pair.run("""begin; alter table $ rename to $_old; create table $ (like $_old including all);
            alter table $ replica identity full; commit""")
        assert "dropped and made again" in follower.failure()


def test_a_move_waits_for_a_partition_that_is_away(start_cluster: StartCluster, server: Postgres) -> None:
    cluster = start_cluster(nodes=4, replicas=1)
    pair = Pair(cluster, server)
    with pair.follow() as follower:
        follower.await_following()
        away = spare_node(cluster)
        nodes = {account: pair.read(account)["node"] for account in range(60)}
        stuck = next(account for account in nodes if nodes[account] == away)
        free, goal = [account for account in nodes if nodes[account] != away][:2]
        pair.run(f"insert into $ values (1, {stuck}, 1), (2, {free}, 1)")
        pair.await_equal(follower)
        cluster.pause(away)
        pair.run(f"begin; update $ set account = {goal} where id = 2; update $ set account = {goal}; commit")
        follower.until(lambda: pair.read(free)["rows"] == [])
        assert {len(pair.read(goal)["rows"]) for _ in range(20)} <= {0, 2}
        cluster.resume(away)
        pair.await_equal(follower)


@pytest.mark.parametrize("restarts", [False, True])
@pytest.mark.parametrize(
    ("loss", "cause"),
    [
        ("pg_replication_slot_advance('@', pg_current_wal_lsn())", "log starts after"),
        ("pg_drop_replication_slot('@')", "has lost the slot"),
    ],
    ids=["advanced", "dropped"],
)
def test_a_lost_slot_needs_a_new_copy_and_the_end_drops_it(
    cluster: Cluster, server: Postgres, loss: str, cause: str, restarts: bool
) -> None:
    pair = Pair(cluster, server)
    pair.run("insert into $ values (1, 1, 1), (2, 2, 2)")
    with pair.follow() as follower:
        follower.await_following()
    (slot,) = pair.slots()
    eventually(lambda: server.run(f"select active from pg_replication_slots where slot_name = '{slot}'") == "f")
    pair.run(f"delete from $ where id = 1; select {loss.replace('@', slot)}; checkpoint")
    if restarts:
        server.stop()
        server.start()
    with pair.follow() as follower:
        (pair.check_broken if restarts else pair.check_copied)(follower, cause)
    with pair.follow() as follower:
        follower.await_following()
        pair.check_one_slot()
        assert "no longer follows" in cluster.cli("follow", pair.name, server.url, "--end").stdout
        assert "forgotten" in follower.failure()
    assert slot[:26] not in server.run("select slot_name from pg_replication_slots; select pubname from pg_publication")
    assert (report_of(cluster, pair.name), stored(cluster, pair.name)) == ({}, [(2, 2, 2)])


def test_the_server_keeps_what_the_archive_lacks(start_cluster: StartCluster, server: Postgres, tmp_path: Path) -> None:
    first, feed = start_cluster(partitions=4), PostgresFeed(server, "archived", seed=5, ids=100)
    first.create_table(feed.table, MOVING)
    first.cli("archive", "start", tmp_path / "archive")
    slots = "pg_replication_slots join pg_publication_tables on pubname = slot_name and tablename = 'archived'"
    with following(first, feed.table, server.url) as follower:
        follower.await_following()
        feed.change(300)
        end = server.run("select pg_current_wal_lsn()")
        follower.until(lambda: server.run(f"select confirmed_flush_lsn >= '{end}' from {slots}") == "t")
        (tmp_path / "archive").rename(tmp_path / "moved")
        feed.change(300)
        follower.until(lambda: stored(first, feed.table) == feed.expected())
        follower.until(lambda: (first.status()["archive"]["lag_us"] or 0) > 12e6)  # It has asked twice by then.
        server.stop(signal.SIGINT)  # Which does not wait for the archive.
        server.start()
    first.down()
    second = start_cluster(partitions=4)
    second.cli("restore", tmp_path / "moved")
    assert stored(second, feed.table) != feed.expected()
    assert eventually(lambda: report_of(second, feed.table))["lag_us"] > 12e6
    with following(second, feed.table, server.url) as follower:
        follower.until(lambda: stored(second, feed.table) == feed.expected())
        assert "Copying" not in follower.said()


def test_the_manuals_example(cluster: Cluster, server: Postgres, tmp_path: Path) -> None:
    types = {"payment_id": "int64", "account_id": "int64", "amount": "decimal(12,2)"}
    columns = [{"name": name, "type": kind} for name, kind in types.items()]
    cluster.create_table("payments", {"columns": columns, "partition_by": "account_id", "primary_key": [*types][:2]})
    server.run("create table payments (payment_id int primary key, account_id int, amount numeric(12, 2))")
    server.run("insert into payments values (1, 7, 12)")
    steps = [(line.replace("$SHOP", server.url), printed) for line, printed in example("following.md")]
    assert len(steps) == 5

    def await_output(line: str, printed: str) -> None:
        eventually(
            lambda: without_times(run_line(cluster, f"{line} || echo no", tmp_path)) == without_times(printed), line
        )

    with contextlib.ExitStack() as background:
        for line, printed in steps:
            if line.endswith("&"):
                background.enter_context(following(cluster, *shlex.split(line)[2:-1]))
            else:
                await_output(line, printed)
