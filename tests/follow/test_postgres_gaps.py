"""A follower of PostgreSQL goes on only where it can prove that it has missed nothing."""

import contextlib
from pathlib import Path

import pytest
from conftest import StartCluster
from harness import Cluster
from pairs import PARTITIONED, PLAIN, Pair, migrated_unwatched, server
from servers import Postgres, report_of

__all__ = ["server"]


@pytest.mark.parametrize("lost", ["$", "$_other"])
def test_a_restored_server_is_refused_however_long_its_log(cluster: Cluster, server: Postgres, lost: str) -> None:
    pair = Pair(cluster, server, definition=f"{PLAIN}; create table $_other (like $)")
    with pair.follow() as follower:
        assert pair.catches_up(follower)
        server.take_snapshot()
        pair.run(f"insert into {lost} select n, 1, 1 from generate_series(1, 3000) n")
        assert pair.catches_up(follower)
    server.restore_snapshot()
    pair.run("insert into $ values (0, 2, 2); insert into $_other select n, 2, 2 from generate_series(1, 30000) n")
    with pair.follow() as follower:
        pair.check_broken(follower, "gone back to an earlier state")


def test_an_idle_server_that_has_lost_a_half_stored_commit_is_refused(cluster: Cluster, server: Postgres) -> None:
    pair = Pair(cluster, server, definition=f"{PLAIN}; create table $_other (like $)")
    with pair.follow() as follower:
        assert pair.catches_up(follower)
        server.take_snapshot()
        assert pair.catches_up(follower)
        # Like a kill, the bad row leaves a record that names this commit and stands before it.
        pair.run("insert into $ select n, 1, nullif(n, 1) from generate_series(1, 1000) n")
        assert "change 1 of the commit" in follower.failure()
    server.restore_snapshot()
    pair.run("insert into $_other select n, 2, 2 from generate_series(1, 500) n")
    with pair.follow() as follower:
        pair.check_broken(follower, "gone back to an earlier state")


def test_a_crash_that_shortens_the_log_holds_up_no_truncation(cluster: Cluster, server: Postgres) -> None:
    definition = PARTITIONED.replace("text", "varchar(5)")
    pair = migrated_unwatched(cluster, server, definition, "insert into $ values (2, 2, null); truncate $")
    with server.crashing_unflushed():
        server.run("select pg_logical_emit_message(false, 'unflushed', repeat('x', 1000000))")
        with pair.follow() as follower:
            assert pair.catches_up(follower), follower.said()
    with pair.follow() as follower:
        assert pair.catches_up(follower), follower.said()


def test_a_standby_that_answers_during_a_restart_is_no_break(cluster: Cluster, server: Postgres) -> None:
    pair = Pair(cluster, server)
    server.take_snapshot()
    with pair.follow() as follower:
        assert pair.catches_up(follower)
        with server.snapshot_as_standby():
            follower.until(lambda: "is a standby" in follower.said())
        pair.run("insert into $ values (1, 1, 1)")
        assert pair.catches_up(follower), follower.said()


def test_a_server_from_before_the_copy_is_refused(cluster: Cluster, server: Postgres) -> None:
    pair = Pair(cluster, server, definition=f"{PLAIN}; create publication $ for table $")
    flag = f"--publication={pair.name}"
    with pair.follow(flag) as follower:
        assert pair.catches_up(follower)
    server.take_snapshot()
    pair.run("insert into $ values (1, 1, 1)")
    with pair.follow(flag, "--copy-again") as follower:
        assert pair.catches_up(follower)
    server.restore_snapshot()
    pair.run("create table $_other as select generate_series(1, 100000)")
    with pair.follow(flag) as follower:
        pair.check_broken(follower, "has been restarted or restored", flag)


@pytest.mark.parametrize("runs", [True, False])
def test_a_gap_in_the_publication_costs_a_copy(cluster: Cluster, server: Postgres, runs: bool) -> None:
    pair = Pair(cluster, server, definition=f"{PLAIN}; create table $_other (); create publication $ for table $")
    flag = f"--publication={pair.name}"
    with pair.follow(flag) as follower:
        follower.await_following()
        pair.run("insert into $ values (1, 1, 1); alter publication $ set table $, $_other")
        assert pair.catches_up(follower)
        if not runs:
            follower.kill()
        pair.run("alter publication $ drop table $; update $ set step = 2; alter publication $ add table $")
        if not runs:
            follower.start()
        pair.check_copied(follower, "the publication")


def cut_short(cluster: Cluster, server: Postgres) -> Pair:
    """The table has two rows, and its source those of a second copy, whose last is bad."""
    pair = migrated_unwatched(cluster, server, PLAIN, "vacuum full $")
    pair.run("insert into $ select n, n % 100, nullif(n, 60000) from generate_series(10, 60000) n")
    assert "of the copy" in pair.refusal()
    return pair


@pytest.mark.parametrize("since", ["delete from $ where id = 1", "vacuum full $; delete from $ where id = 1"])
def test_a_restored_cluster_whose_log_has_gone_copies_anew(
    start_cluster: StartCluster, server: Postgres, tmp_path: Path, since: str
) -> None:
    pair = migrated_unwatched(start_cluster(nodes=1), server, PLAIN, "")
    pair.cluster.cli("backup", tmp_path / "backup")
    end = server.run(f"{since.replace('$', pair.name)}; select pg_current_wal_lsn()")
    slots = f"pg_replication_slots join pg_publication_tables on pubname = slot_name and tablename = '{pair.name}'"
    with pair.follow() as follower:
        follower.await_following()
        follower.until(lambda: server.run(f"select confirmed_flush_lsn >= '{end}' from {slots}") == "t")
    pair.cluster = start_cluster(nodes=1)
    pair.cluster.cli("restore", tmp_path / "backup")
    with pair.follow() as follower:
        pair.check_copied(follower, "PostgreSQL")
        pair.check_one_slot()


def test_a_restore_to_between_two_tries_of_the_copy_leaves_nothing_of_them(cluster: Cluster, server: Postgres) -> None:
    pair = cut_short(cluster, server)
    server.take_snapshot()
    pair.run("update $ set id = -id")
    assert "of the copy" in pair.refusal()
    server.restore_snapshot()
    pair.run("delete from $ where id > 10")
    with pair.follow() as follower:
        pair.check_copied(follower)


def test_no_migration_lets_a_restored_server_be_copied(cluster: Cluster, server: Postgres) -> None:
    pair = migrated_unwatched(cluster, server, PLAIN, "")
    server.take_snapshot()
    pair.run("insert into $ values (2, 2, 2)")
    with pair.follow() as follower:
        assert pair.catches_up(follower)
    server.restore_snapshot()
    pair.run("vacuum full $; create table $_other as select generate_series(1, 100000)")
    with pair.follow() as follower:
        pair.check_broken(follower, "gone back to an earlier state")


def test_restarts_before_and_after_a_second_try_stop_nothing(cluster: Cluster, server: Postgres) -> None:
    pair = cut_short(cluster, server)
    pair.run("delete from $ where id > 10")
    for _ in range(2):
        server.stop()
        server.start()
        with pair.follow() as follower:
            assert pair.catches_up(follower), follower.said()


def test_a_renamed_table_stays_the_same_source(cluster: Cluster, server: Postgres) -> None:
    pair = Pair(cluster, server, definition=f"{PLAIN}; insert into $ values (1, 1, 1), (2, 2, 2)")
    with pair.follow() as follower:
        assert pair.catches_up(follower)
    pair.run("alter table $ rename to $_new; create view $ as table $_new; delete from $ where id = 1")
    for flags in [], [f"--from={pair.name}_new"]:
        with pair.follow(*flags) as follower:
            pair.run("update $ set step = step + 1")
            assert pair.catches_up(follower), follower.said()
            assert "Copying" not in follower.said()
    assert "is followed already" in pair.refusal(f"--from={pair.name}_new", "--source=second")


def test_a_rewrite_just_after_the_snapshot_does_not_empty_the_copy(cluster: Cluster, server: Postgres) -> None:
    pair = Pair(cluster, server, definition=f"{PLAIN}; insert into $ values (1, 1, 1)")
    waits = "select transactionid from pg_locks where not granted"
    with contextlib.ExitStack() as first, contextlib.ExitStack() as second:
        first.enter_context(server.transaction("select txid_current()"))
        with pair.follow() as follower:
            # A new slot waits for the open transactions, and then for those that began meanwhile, but no further.
            follower.until(lambda: server.run(waits))
            awaited = server.run(waits)
            second.enter_context(server.transaction("select txid_current()"))
            first.close()
            follower.until(lambda: server.run(waits) not in ("", awaited))
            with server.transaction(f"alter table {pair.name} alter other type bigint"):
                second.close()
                follower.until(lambda: server.run("select relation from pg_locks where not granted"))
            assert pair.catches_up(follower)


def test_the_lag_counts_a_backlog_of_other_tables(cluster: Cluster, server: Postgres) -> None:
    pair = Pair(cluster, server, definition=f"{PLAIN}; create table $_other (id int)")
    with pair.follow() as follower:
        assert pair.catches_up(follower)
    pair.run("insert into $_other select generate_series(1, 2000000); insert into $ values (1, 1, 1)")
    with pair.follow() as follower:
        assert pair.catches_up(follower)


def test_a_source_that_waits_for_its_slot_is_copying(cluster: Cluster, server: Postgres) -> None:
    pair = Pair(cluster, server, definition=f"{PLAIN}; insert into $ values (1, 1, 1)")
    with server.transaction("select txid_current()"), pair.follow() as follower:
        follower.until(lambda: "Copying" in follower.said() and report_of(cluster, pair.name))
        assert report_of(cluster, pair.name)["copying"]
