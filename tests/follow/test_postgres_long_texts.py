"""Without the full replica identity, the log lacks the long texts that an update has left alone."""

import contextlib
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import pytest
from conftest import StartCluster
from exports import table_rows
from feeds import stored
from harness import PATIENCE_S, Cluster, eventually
from pairs import NOTED, PLAIN, Pair, server
from relay import relay
from servers import Postgres, catches_up

__all__ = ["server"]

LONG = f"{PLAIN}; alter table $ alter note set storage external"
DATED = {**NOTED, "columns": [*NOTED["columns"], {"name": "seen", "type": "timestamp"}], "order_by": "seen"}


def test_an_update_after_a_rejected_one_has_its_text(cluster: Cluster, server: Postgres, tmp_path: Path) -> None:
    pair = Pair(cluster, server, definition=f"{LONG}; insert into $ values (1, 1, 1, repeat('old', 1000))")
    with pair.follow("--rejects", tmp_path / "rejects") as follower:
        follower.await_following()
        pair.run("update $ set step = null, note = repeat('new', 1000); update $ set step = 3")
        assert pair.catches_up(follower)


def test_a_rejected_update_keeps_a_row_whose_key_is_long(cluster: Cluster, server: Postgres, tmp_path: Path) -> None:
    columns = [*NOTED["columns"][:3], {"name": "note", "type": "string"}]
    schema = {**NOTED, "columns": columns, "primary_key": ["account", "note"]}
    pair = Pair(cluster, server, schema, LONG.replace("(account, id)", "(account, note)"))
    pair.run("insert into $ values (1, 1, 1, repeat('key', 700))")
    with pair.follow("--rejects", tmp_path / "rejects") as follower:
        follower.await_following()
        pair.run("update $ set step = null; insert into $ values (2, 1, 1, 'last')")
        follower.until(lambda: (2, 1, 1) in stored(cluster, pair.name))
        assert stored(cluster, pair.name) == [(1, 1, 1), (2, 1, 1)]


@pytest.mark.parametrize(("via", "rows"), [(1, 1), (1, 2), (2, 2)])
def test_a_moved_row_outlasts_a_later_rejected_update(
    cluster: Cluster, server: Postgres, tmp_path: Path, via: int, rows: int
) -> None:
    pair = Pair(cluster, server, definition=f"{LONG}; insert into $ values (1, 1, 1, repeat('old', 1000))")
    with pair.follow() as follower:
        follower.await_following()
    pair.run(f"""insert into $ values (2, 1, 1, repeat('two', 1000));
        update $ set account = {via} where account <> {via};
        update $ set account = 3, step = 2 where id <= {rows}; update $ set step = null, note = repeat('new', 1000);
        insert into $ values (3, 1, 1, 'last')""")
    with pair.follow("--rejects", tmp_path / "rejects") as follower:
        follower.until(lambda: (3, 1, 1) in stored(cluster, pair.name))
        moved = [(1, 3, 2, "old" * 1000), (2, *((3, 2) if rows == 2 else (1, 1)), "two" * 1000)]
        assert sorted(table_rows(cluster, pair.name)) == [*moved, (3, 1, 1, "last")]
        pair.run("update $ set step = 3")
        assert pair.catches_up(follower)


EARLIER = {
    "reject": "insert into $ values (9, 9, null)",
    "read_ahead": "insert into $ values (8, 8, 1, repeat('two', 1000)); update $ set account = 9 where id = 8",
    "own_reject": "update $ set step = null; update $ set step = 1",
}
OWN = pytest.mark.xfail(reason="the stored text may be stale", raises=AssertionError, strict=True)


@pytest.mark.parametrize(
    ("earlier", "retention_s"),
    [("reject", 0), ("read_ahead", 0), ("reject", 86400), pytest.param("own_reject", 0, marks=OWN)],
)
def test_a_moved_row_outlasts_rejects_before_and_after(
    cluster: Cluster, server: Postgres, earlier: str, retention_s: int
) -> None:
    schema = {**DATED, "retention_s": retention_s} if retention_s else DATED
    pair = Pair(cluster, server, schema, LONG.replace("other int", "seen timestamptz default now()"))
    pair.run("insert into $ values (1, 1, 1, repeat('old', 1000))")
    with pair.follow() as follower:
        follower.await_following()
    pair.run(f"""{EARLIER[earlier]}; update $ set account = 2 where id = 1; update $ set step = null where id = 1;
        insert into $ values (3, 1, 1)""")
    with pair.follow("--rejects=/dev/null") as follower:
        assert catches_up(cluster, pair.name, follower)
    assert (1, 2, 1, "old" * 1000) in [row[:4] for row in table_rows(cluster, pair.name)]


def test_a_stale_text_is_known_after_a_restart(cluster: Cluster, server: Postgres) -> None:
    pair = Pair(cluster, server, definition=f"{LONG}; insert into $ values (1, 1, 1, repeat('old', 1000))")
    stale, move = OUT_OF_STEP["stale"].split(";")
    for backlog in ("", stale, f"{move}; update $ set step = null"):
        pair.run(backlog)
        with pair.follow("--rejects=/dev/null") as follower:
            assert catches_up(cluster, pair.name, follower)
    assert not table_rows(cluster, pair.name)


def test_a_row_that_is_read_ahead_keeps_nothing_that_a_crash_undoes(cluster: Cluster, server: Postgres) -> None:
    pair = Pair(cluster, server, definition=f"{LONG}; insert into $ values (1, 1, 1, repeat('old', 1000))")
    with pair.follow() as follower:
        assert pair.catches_up(follower)
        follower.kill()
        with server.crashing_unflushed():
            pair.run("update $ set account = 2; set synchronous_commit = off; update $ set step = 9")
            follower.start()
            waits = "select pid from pg_stat_activity where application_name = 'tallyhost' and query ~ 'flushed <'"
            follower.until(lambda: (1, 2, 9) in stored(cluster, pair.name) or server.run(waits))
        assert pair.catches_up(follower), follower.said()


@pytest.mark.parametrize(
    ("lost", "later"),
    [
        ("update $ set step = 9", ""),
        ("delete from $", ""),
        ("update $ set note = repeat('new', 1000)", "select pg_switch_wal(); update $ set step = 2 where id = 1"),
    ],
)
def test_a_row_that_is_read_ahead_keeps_nothing_that_a_restore_undoes(
    cluster: Cluster, server: Postgres, lost: str, later: str
) -> None:
    rows = "insert into $ select n, 1, 1, repeat('old', 1000) from generate_series(1, 2) n"
    pair = Pair(cluster, server, definition=f"{LONG}; {rows}")
    with pair.follow() as follower:
        assert pair.catches_up(follower)
    pair.run("update $ set account = 2; insert into $ values (5, 5, null); delete from $ where id = 5")
    server.take_snapshot()
    pair.run(lost)
    assert "--rejects" in pair.refusal()
    server.restore_snapshot()
    pair.run(later)
    with pair.follow("--rejects=/dev/null") as follower:
        assert pair.catches_up(follower), follower.said()


def test_a_rejected_row_keeps_nothing_that_a_restore_undoes(cluster: Cluster, server: Postgres) -> None:
    pair = Pair(cluster, server, definition=f"{LONG}; insert into $ values (1, 1, 1, repeat('old', 1000))")
    with pair.follow() as follower:
        assert pair.catches_up(follower)
    pair.run("update $ set account = 2; insert into $ values (5, 5, null)")
    server.take_snapshot()
    pair.run("update $ set step = 9")
    pair.refusal()
    server.restore_snapshot()
    pair.run("update $ set step = null")
    with pair.follow("--rejects=/dev/null") as follower:
        assert not catches_up(cluster, pair.name, follower) or (1, 2, 9) not in stored(cluster, pair.name)
        pair.check_broken(follower, "cannot be read again", mend="update $ set step = 2")


def test_a_restart_doubles_no_row_whose_move_is_to_come(cluster: Cluster, server: Postgres) -> None:
    rows = "insert into $ select n, 1, 1, repeat('old', 1000) from generate_series(1, 1500) n"
    pair = Pair(cluster, server, definition=f"{LONG}; {rows}")
    with pair.follow() as follower:
        assert pair.catches_up(follower)
    pair.run("""update $ set account = 2 where id < 1000; update $ set account = 2 where id = 1000;
        update $ set step = null where id = 1000; update $ set account = 2 where id > 1000""")
    assert "--rejects" in pair.refusal()  # At the second move, whose present row is bad.
    server.stop()
    server.start()
    pair.run("update $ set step = 1 where id = 1000")
    assert "--rejects" in pair.refusal()  # Before the third.
    assert len(stored(cluster, pair.name)) == 1500
    with pair.follow("--rejects=/dev/null") as follower:
        assert pair.catches_up(follower), follower.said()


def test_a_restart_doubles_no_row_whose_move_was_open(cluster: Cluster, server: Postgres) -> None:
    rows = "insert into $ select n, 1, 1, repeat('old', 1000) from generate_series(1, 1500) n"
    pair = Pair(cluster, server, definition=f"{LONG}; {rows}")
    with pair.follow() as follower:
        assert pair.catches_up(follower)
    pair.run("update $ set account = 2 where id <= 1000")
    with relay(cluster, lambda *_: (1, 2, 1) not in stored(cluster, pair.name), tells_level=True) as url:
        assert "cut short" in pair.refusal("--url", url, "--token", cluster.token)
    server.stop()
    server.start()
    moves = "insert into $ values (0, 0, null); update $ set account = 2 where id > 1000"
    with contextlib.ExitStack() as transaction:
        transaction.enter_context(server.transaction(moves.replace("$", pair.name)))
        # This backlog takes several batches, so the scan waits for the first.
        pair.run("update $ set account = 3 - account where id = 1;" * 100)

        def admit(_method: str, _path: str, body: bytes) -> bool:
            if b"oldold" in body:
                transaction.close()
            return True

        with relay(cluster, admit, tells_level=True) as url:
            assert "--rejects" in pair.refusal("--url", url, "--token", cluster.token)
    assert len(stored(cluster, pair.name)) == 1500


def test_a_doubtful_change_keeps_its_text_before_a_bad_one(cluster: Cluster, server: Postgres) -> None:
    schema = {**NOTED, "columns": [*NOTED["columns"], {"name": "other", "type": "string"}]}
    pair = Pair(
        cluster, server, schema, "create type $_label as enum ('a');" + LONG.replace("other int", "other $_label")
    )
    pair.run("insert into $ select n, 1, 1, repeat('old', 1000), 'a' from generate_series(1, 2) n")
    with pair.follow() as follower:
        assert pair.catches_up(follower)
    pair.run("""alter type $_label add value 'x'; alter type $_label add value 'y';
        update $ set step = 2, other = 'x'; update $ set step = null where id = 2""")
    with pair.follow("--rejects=/dev/null") as follower:
        assert catches_up(cluster, pair.name, follower), follower.said()
    assert sorted(table_rows(cluster, pair.name)) == [(n, 1, 2, "old" * 1000, "x") for n in (1, 2)]


@pytest.mark.parametrize("is_seen", [True, False])
def test_a_row_comes_back_after_its_retention_is_lifted(
    start_cluster: StartCluster, server: Postgres, is_seen: bool
) -> None:
    cluster = start_cluster(nodes=1, limits={"expire_rows_interval": "200ms"})
    pair = Pair(cluster, server, DATED, LONG.replace("other int", "seen timestamptz"))
    pair.run("insert into $ values (1, 1, 1, repeat('old', 1000), now() - interval '40 days')")
    with pair.follow() as follower:
        assert pair.catches_up(follower)
    cluster.create_table(pair.name, {**DATED, "retention_s": 86400})
    eventually(lambda: not stored(cluster, pair.name))
    if is_seen:
        with pair.follow() as follower:
            assert catches_up(cluster, pair.name, follower)
    cluster.create_table(pair.name, DATED)
    pair.run("update $ set seen = now()")
    with pair.follow() as follower:
        assert pair.catches_up(follower)


def test_an_expired_row_that_is_renewed_comes_back(start_cluster: StartCluster, server: Postgres) -> None:
    cluster = start_cluster(nodes=1, limits={"expire_rows_interval": "200ms"})
    columns = [*NOTED["columns"], {"name": "seen", "type": "timestamp"}]
    schema = {**NOTED, "columns": columns, "order_by": "seen", "retention_s": 86400}
    pair = Pair(cluster, server, schema, LONG.replace("other int", "seen timestamptz"))
    pair.run("insert into $ values (1, 1, 1, repeat('old', 1000), now() - interval '40 days')")
    with pair.follow() as follower:
        follower.await_following()
        follower.until(lambda: stored(cluster, pair.name) == [])
        pair.run("update $ set seen = now()")
        assert pair.catches_up(follower)


def test_a_row_that_moves_leaves_its_partition_first(start_cluster: StartCluster, server: Postgres) -> None:
    cluster = start_cluster(nodes=4, replicas=1)
    pair = Pair(cluster, server, definition=LONG)

    def read(account: int) -> Any:
        return cluster.retrying("GET", f"/v1/tables/{pair.name}/rows?key={account}").ok()

    with pair.follow() as follower:
        follower.await_following()
        needed = {1, cluster.status()["catalog"]["leader"]}
        away = next(n for n in cluster.ids if n not in needed and cluster.metric("source_lag_seconds", n) == 0)
        accounts = {read(account)["node"]: account for account in range(60)}
        pair.run(f"insert into $ values (1, {accounts[1]}, 1, repeat('old', 1000))")
        pair.await_equal(follower)
        cluster.pause(away)
        pair.run(f"update $ set account = {accounts[away]}")
        follower.until(lambda: read(accounts[1])["rows"] == [])
        cluster.resume(away)
        pair.await_equal(follower)
        # On its way back it cannot leave, so it must not arrive.
        cluster.pause(away)
        pair.run(f"update $ set account = {accounts[1]}")
        end = server.run("select pg_current_wal_lsn()")
        follower.until(lambda: server.run(f"select bool_or(sent_lsn >= '{end}') from pg_stat_replication") == "t")
        watched_until = time.monotonic() + 2
        while time.monotonic() < watched_until:
            assert read(accounts[1])["rows"] == []
        cluster.resume(away)
        pair.await_equal(follower)


def test_a_moving_row_is_never_under_both_keys(start_cluster: StartCluster, server: Postgres) -> None:
    cluster = start_cluster(nodes=1, partitions=8)
    pair = Pair(cluster, server, definition=f"{LONG}; insert into $ values (1, 0, 1, repeat('old', 1000))")

    def has_row(account: int) -> bool:
        return bool(cluster.retrying("GET", f"/v1/tables/{pair.name}/rows?key={account}").ok()["rows"])

    with pair.follow() as follower, ThreadPoolExecutor(1) as thread:
        assert pair.catches_up(follower)
        for account in range(1, 40):
            moved = thread.submit(pair.run, f"update $ set account = {account}")
            deadline = time.monotonic() + PATIENCE_S
            while not has_row(account):
                assert time.monotonic() < deadline, follower.said()
            assert not has_row(account - 1)
            moved.result()
        assert pair.catches_up(follower)


OUT_OF_STEP = {
    "stale": "update $ set step = null, note = repeat('new', 1000); update $ set account = 2, step = 2",
    "ahead": """insert into $ values (9, 9, null); update $ set step = 2 where id = 1;
        update $ set account = 2 where id = 1; insert into $ values (1, 1, 7, repeat('bob', 1000))""",
}


@pytest.mark.parametrize(("name", "text"), [("stale", "new"), ("ahead", "old")])
def test_a_moved_row_takes_no_wrong_text(cluster: Cluster, server: Postgres, name: str, text: str) -> None:
    pair = Pair(cluster, server, definition=f"{LONG}; insert into $ values (1, 1, 1, repeat('old', 1000))")
    with pair.follow() as follower:
        follower.await_following()
        follower.stop()
    pair.run(f"{OUT_OF_STEP[name]}; update $ set step = null where account = 2; insert into $ values (3, 1, 1)")
    with pair.follow("--rejects=/dev/null") as follower:
        follower.until(lambda: (3, 1, 1) in stored(cluster, pair.name))
        follower.stop()
    assert [row for row in table_rows(cluster, pair.name) if row[1] == 2] in ([], [(1, 2, 2, text * 1000)])


@pytest.mark.xfail(reason="the filter of rows that were read ahead is full", raises=AssertionError, strict=True)
def test_a_restart_passes_a_bad_row_that_was_never_read_ahead(cluster: Cluster, server: Postgres) -> None:
    rows = "insert into $ select n, 1, 1, repeat('old', 1000) from generate_series(0, 6000) n"
    pair = Pair(cluster, server, definition=f"{LONG}; {rows}")
    with pair.follow("--rejects=/dev/null") as follower:
        follower.await_following()
        pair.run("update $ set step = null, note = '' where id = 0")
        catches_up(cluster, pair.name, follower)
    pair.run("""update $ set account = 2 where id > 1; update $ set account = 2 where id = 1;
        update $ set step = null where id = 1""")
    pair.refusal()
    server.stop()
    server.start()
    pair.run("update $ set step = 1 where id = 1")
    with pair.follow("--rejects=/dev/null") as follower:
        assert catches_up(cluster, pair.name, follower), follower.said()
