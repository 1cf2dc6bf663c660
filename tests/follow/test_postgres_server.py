"""A follower does no harm to PostgreSQL, leaves nothing behind there, and is not stopped by its bytes."""

import contextlib
import copy
import os
import signal
import socket
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from urllib.parse import urlsplit

import pytest
from exports import table_rows
from harness import PATIENCE_S, Cluster, eventually
from pairs import PARTITIONED, PLAIN, TWO_ROWS, Pair, migrated_unwatched, server
from servers import Postgres, catches_up, following, needs_postgres_18, rejects_in

__all__ = ["server"]


def test_a_table_with_a_generated_column_can_still_be_updated(cluster: Cluster, server: Postgres) -> None:
    """It takes PostgreSQL 18 to fail. TALLYHOST_TEST_POSTGRES names the folder of its programs."""
    pair = Pair(cluster, server)
    pair.run("alter table $ add twice int generated always as (2 * id) stored; insert into $ values (1, 1, 1)")
    with pair.follow() as follower:
        follower.await_following()
        pair.run("update $ set step = 2")
        assert pair.catches_up(follower)


@needs_postgres_18
def test_a_virtual_column_in_the_identity_is_refused_unpublished(cluster: Cluster, server: Postgres) -> None:
    pair = Pair(cluster, server)
    pair.run("alter table $ add twice int generated always as (2 * id) virtual; insert into $ values (1, 1, 1)")
    with pair.follow() as follower:
        assert not pair.catches_up(follower)
        assert "the virtual column twice" in follower.failure()
    pair.run("update $ set step = 2")
    pair.run("create unique index $_key on $ (account, id); alter table $ replica identity using index $_key")
    with pair.follow() as follower:
        follower.await_following()
        pair.run("update $ set step = 3")
        assert pair.catches_up(follower)


@pytest.mark.parametrize(("encoding", "good"), [("SQL_ASCII", "é"), ("WIN1252", "é€"), ("EUC_JP", "é円")])
def test_a_byte_without_a_form_is_one_bad_record(
    cluster: Cluster, server: Postgres, tmp_path: Path, encoding: str, good: str
) -> None:
    server.run(f"create database {encoding} encoding {encoding} template template0")
    database = copy.copy(server)
    database.url = server.url.replace("shop", encoding.lower())
    pair = Pair(cluster, database, definition=PLAIN.replace("other int", "é text"))
    bad = r"E'\xa9\xa1'" if encoding == "EUC_JP" else r"E'\x81'"
    fill = f"insert into $ values (1, @, 1, '{good}', {bad}), (2, @, 1, {bad}, '')"
    pair.run(fill.replace("@", "1"))
    with pair.follow("--rejects", tmp_path / "rejects") as follower:
        follower.await_following()
        pair.run(fill.replace("@", "2"))
        follower.until(lambda: sorted(table_rows(cluster, pair.name)) == [(1, 1, 1, good), (1, 2, 1, good)])
    assert ["UTF-8" in reject["cause"] for reject in rejects_in(tmp_path / "rejects")] == [True, True]


def test_the_end_drops_or_names_the_slot_of_a_dropped_table(cluster: Cluster, server: Postgres) -> None:
    there, here, both, slots = Pair(cluster, server), Pair(cluster, server), Pair(cluster, server), []
    for pair in (there, here, both):
        with pair.follow() as follower:
            follower.await_following()
        slots.append(server.run(f"select pubname from pg_publication_tables where tablename = '{pair.name}'"))
    for pair in (there, both):
        pair.run("drop table $")
    for pair in (here, both):
        cluster.retrying("DELETE", f"/v1/tables/{pair.name}").ok()
        cluster.create_table(pair.name, pair.schema)
    for pair in (there, here):
        cluster.cli("follow", pair.name, server.url, "--end")
    left = server.run("select slot_name from pg_replication_slots; select pubname from pg_publication")
    assert [slot in left for slot in slots] == [False, False, True]
    assert slots[2] in both.refusal("--end")


def test_a_start_drops_the_stray_slots_of_its_feed_alone(cluster: Cluster, server: Postgres) -> None:
    """The one of release 0.8.0 is named by the feed, and no table."""
    pair, other = (migrated_unwatched(cluster, server, PLAIN, "") for _ in range(2))
    for stray in (pair.slots()[0][:26] + table for table in ("", "_7")):
        pair.run(f"create publication {stray} for table $")
        pair.run(f"select pg_create_logical_replication_slot('{stray}', 'pgoutput')")
    with pair.follow() as follower:
        follower.await_following()
    pair.check_one_slot()
    other.check_one_slot()


def test_a_copy_needs_no_spare_slot(cluster: Cluster, server: Postgres) -> None:
    pair, spare = Pair(cluster, server), "current_setting('max_replication_slots')::int - count(*)"
    with pair.follow() as follower, contextlib.ExitStack() as ending:
        follower.await_following()
        ending.callback(
            server.run, "select pg_drop_replication_slot(slot_name) from pg_replication_slots where plugin is null"
        )
        pair.run(f"""select pg_create_physical_replication_slot('other' || n)
            from generate_series(1, (select {spare} from pg_replication_slots)) n;
            insert into $ values (1, 1, 1); vacuum full $""")
        pair.check_copied(follower)


@pytest.fixture
def one_sender() -> Iterator[Postgres]:
    with contextlib.closing(Postgres()) as small:
        small.run("alter system set max_wal_senders = 1")
        small.stop(signal.SIGINT)
        small.start()
        yield small


def test_a_copy_needs_no_spare_sender(cluster: Cluster, one_sender: Postgres) -> None:
    pair = Pair(cluster, one_sender, definition=f"{PARTITIONED}; {TWO_ROWS}")
    with pair.follow() as follower:

        def copies() -> int:
            return follower.said().count("Copying")

        follower.await_following()
        pair.run("update $ set step = 3; vacuum full $; update $ set step = 4 where id = 1")
        follower.until(lambda: "Following" in follower.said().partition(" anew, as ")[2] or copies() > 5)
        assert copies() <= 5, follower.said()
        pair.check_copied(follower)
        pair.run("truncate $_old")
        assert not pair.catches_up(follower)
        assert "--copy-again" in follower.failure()
        assert len(table_rows(cluster, pair.name)) == 2


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="the copy's transaction holds the only sender")
def test_a_change_lets_its_row_in_without_a_spare_sender(cluster: Cluster, one_sender: Postgres) -> None:
    pair = migrated_unwatched(cluster, one_sender, PLAIN, "")
    cluster.retrying("POST", f"/v1/tables/{pair.name}/deletions", [{"account": 1, "id": 6}]).ok()
    pair.run("update $ set step = 2; alter table $ alter step type bigint")
    with pair.follow() as follower:
        follower.await_following()
        if catches_up(cluster, pair.name, follower) and len(table_rows(cluster, pair.name)) < 2:
            pytest.fail(follower.said())


def test_only_a_later_start_waits_for_the_server(cluster: Cluster, server: Postgres) -> None:
    new, known = Pair(cluster, server), migrated_unwatched(cluster, server, PLAIN, "update $ set step = 2")
    server.stop()
    with known.follow() as follower:
        try:
            assert "Connection refused" in new.refusal()
            follower.until(lambda: "Connection refused" in follower.said())
        finally:
            server.start()
        assert known.catches_up(follower), follower.said()


def test_a_paused_follower_spares_the_slot_of_its_successor(cluster: Cluster, server: Postgres) -> None:
    pair, port = Pair(cluster, server), urlsplit(server.url).port or 0

    def pump(source: socket.socket, sink: socket.socket) -> None:
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 16):
                sink.sendall(data)

    with socket.create_server(("127.0.0.1", 0)) as relay, contextlib.ExitStack() as sockets:

        def connect(near: socket.socket) -> None:
            far = sockets.enter_context(socket.create_connection(("127.0.0.1", port)))
            for ends in ((sockets.enter_context(near), far), (far, near)):
                threading.Thread(target=pump, args=ends, daemon=True).start()

        url = server.url.replace(str(port), str(relay.getsockname()[1])) + "?connect_timeout=300"
        with following(cluster, pair.name, url) as first:
            connect(relay.accept()[0])
            held = relay.accept()[0]  # That of its copy.
            with pair.follow() as second:
                second.await_following()
                connect(held)
                first.failure()
                pair.run("insert into $ values (1, 1, 1)")
                assert pair.catches_up(second), second.said()


@pytest.mark.parametrize("password", ["se%cret", "se@cret", "cret/se"])
def test_a_malformed_url_is_not_printed(cluster: Cluster, server: Postgres, password: str) -> None:
    url = server.url.replace("admin", f"admin:{password}") + "?hostaddr=127.0.0.1"
    said = cluster.cli("follow", "any", url, check=False).stderr
    assert ("cret" in said, "%25" in said) == (False, True)


@pytest.mark.parametrize("first", ["only $", "$_next"])
def test_a_migration_meets_no_deadlock_with_a_look(cluster: Cluster, server: Postgres, first: str) -> None:
    pair = Pair(cluster, server, definition=PARTITIONED)
    with pair.follow() as follower:
        follower.await_following()
        pair.run(f"begin; lock {first}; select pg_sleep(2); alter table $ add more int; commit")
        assert pair.catches_up(follower), follower.said()


def test_a_copy_makes_no_concurrent_index_fail(cluster: Cluster, server: Postgres) -> None:
    """At its end, that waits for every older snapshot, such as the one of a statement that waits for its lock."""
    pair = migrated_unwatched(cluster, server, PLAIN, "alter table $ alter step set default 4")
    with ThreadPoolExecutor() as pool, contextlib.ExitStack() as stack:
        with server.transaction(f"update {pair.name} set step = 2"):
            indexing = pool.submit(pair.run, "create index concurrently on $ (step)")
            eventually(lambda: server.run("select 1 from pg_locks where locktype = 'virtualxid' and not granted"))
            follower = stack.enter_context(pair.follow())
            follower.until(lambda: server.run("select 1 from pg_locks where locktype = 'relation' and not granted"))
            time.sleep(1.1)  # A statement looks for a deadlock once, after a second.
        indexing.result()
        pair.check_copied(follower)
        assert follower.said().count("Copying") == 1


def test_a_dropped_publication_makes_no_update_fail(cluster: Cluster, server: Postgres) -> None:
    """The update is held after it has listed the table's publications, and before it has looked them up."""
    pair = migrated_unwatched(cluster, server, PLAIN, "")
    (publication,) = pair.slots()
    with ThreadPoolExecutor() as pool, contextlib.ExitStack() as stack:
        with server.transaction("lock pg_publication"):
            updating = pool.submit(pair.run, "update $ set step = 2")
            waiting = """select pid from pg_locks join pg_stat_activity using (pid)
                where not granted and wait_event = 'relation' and query like 'update %'"""
            eventually(lambda: server.run(waiting))
            os.kill(pid := int(server.run(waiting)), signal.SIGSTOP)
            stack.callback(os.kill, pid, signal.SIGCONT)
        ending = pool.submit(cluster.cli, "follow", pair.name, server.url, "--end")
        eventually(lambda: not server.run(f"select 1 from pg_publication_rel where prrelid = '{pair.name}'::regclass"))
        time.sleep(0.5)
        stack.close()
        updating.result()
        ending.result()
    assert not server.run(f"select 1 from pg_publication where pubname = '{publication}'")


def test_the_end_waits_for_no_write_of_another_table(cluster: Cluster, server: Postgres) -> None:
    pair = migrated_unwatched(cluster, server, f"{PLAIN}; create table $_other (id int)", "")
    (publication,) = pair.slots()
    with ThreadPoolExecutor() as pool, server.transaction("select pg_advisory_xact_lock(1)"):
        pool.submit(pair.run, "insert into $_other select 1 from pg_advisory_xact_lock(1)")
        eventually(lambda: server.run("select 1 from pg_locks where not granted"))
        with pair.follow("--end") as ending:
            assert ending.process.wait(PATIENCE_S) == 0 and "Waiting" not in ending.said()
    assert not server.run(f"select 1 from pg_publication where pubname = '{publication}'")


@pytest.mark.parametrize(
    "hindrance",
    ["lock $ in share update exclusive mode", "insert into $_old values (0, 0, 0)"],
    ids=["vacuum", "write"],
)
def test_the_end_says_whom_it_waits_for(cluster: Cluster, server: Postgres, hindrance: str) -> None:
    pair = migrated_unwatched(cluster, server, PARTITIONED, "")
    (publication,) = pair.slots()
    with ThreadPoolExecutor() as pool, server.transaction("select pg_advisory_xact_lock(1)"):
        pool.submit(pair.run, f"begin; {hindrance}; select pg_advisory_xact_lock(1); commit")
        eventually(lambda: server.run("select pid from pg_locks where not granted"))
        holder = server.run("select pid from pg_locks where not granted")
        with pair.follow("--end") as ending:
            ending.until(lambda: f"process {holder} (admin), which holds a lock on" in ending.said())
            assert ending.process.wait(30 + PATIENCE_S) == 0
            assert f"DROP PUBLICATION {publication}" in ending.said()
    assert not server.run(f"select 1 from pg_replication_slots where slot_name = '{publication}'")


def test_a_locked_table_keeps_an_old_publication_and_is_followed(cluster: Cluster, server: Postgres) -> None:
    pair = migrated_unwatched(cluster, server, PLAIN, "")
    pair.run(f"create publication {pair.slots()[0]}_old for table $")
    with server.transaction(f"lock {pair.name} in share update exclusive mode"), pair.follow() as follower:
        pair.run("update $ set step = 2")
        assert pair.catches_up(follower), follower.said()
    with pair.follow() as follower:
        follower.await_following()
        pair.check_one_slot()


def test_a_copy_outlasts_a_renaming_that_it_waits_for(cluster: Cluster, server: Postgres) -> None:
    pair = migrated_unwatched(cluster, server, PLAIN, "alter table $ alter step set default 4")
    pair.source += "_x"
    with contextlib.ExitStack() as stack:
        with server.transaction(f"alter table {pair.name} rename to {pair.source}"):
            follower = stack.enter_context(pair.follow())
            follower.until(lambda: server.run("select 1 from pg_locks where locktype = 'relation' and not granted"))
        pair.check_copied(follower)


def test_a_new_partition_without_a_primary_key_can_be_updated(cluster: Cluster, server: Postgres) -> None:
    definition = """create table $ (id int unique, account int, step int, note text) partition by range (id);
        alter table $ replica identity full"""
    pair = Pair(cluster, server, definition=definition)
    fix = pair.refusal().split("Run: ")[1]
    pair.run("create table $_1 partition of $ for values from (0) to (5); insert into $ values (1, 1, 1)")
    pair.run(f"update $ set step = 2; {fix}")
    with pair.follow() as follower:
        follower.await_following()
        pair.run("create table $_2 partition of $ default; insert into $ values (6, 1, 1); update $ set step = 3")
        assert pair.catches_up(follower), follower.said()
