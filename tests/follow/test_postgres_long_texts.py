"""Without the full replica identity, the log lacks the long texts that an update has left alone."""

from pathlib import Path

import pytest
from conftest import StartCluster
from exports import as_exact, table_rows
from feeds import stored
from harness import Cluster, eventually
from pairs import NOTED, PARTITIONED, PLAIN, Pair, server
from servers import Postgres, catches_up

__all__ = ["server"]

NARROW = f"{PLAIN}; alter table $ alter note set storage external"
LONG = f"{NARROW}, replica identity full"
OLD = "insert into $ values (1, 1, 1, repeat('old', 1000))"
DATED = {**NOTED, "columns": [*NOTED["columns"], {"name": "seen", "type": "timestamp"}], "order_by": "seen"}


def test_a_table_with_long_values_is_refused_without_the_full_identity(cluster: Cluster, server: Postgres) -> None:
    pair = Pair(cluster, server, {**NOTED, "version_by": "step"}, f"{NARROW}; {OLD}")
    fix = pair.refusal().split("Run: ")[1]
    assert (fix, pair.slots()) == (f"ALTER TABLE {pair.name} REPLICA IDENTITY FULL;\n", [])
    pair.run(f"{fix} insert into $ select n, 1, 9, repeat(n::text, 3000) from generate_series(2, 3) n")
    with pair.follow() as follower:
        pair.await_equal(follower)
        pair.run("""begin; insert into $ values (4, 1, 9, repeat('é', 2000)); update $ set step = 8;
            update $ set step = 7 where id > 1; update $ set account = 2 where id > 2; update $ set step = 6; commit""")
        pair.await_equal(follower)


def test_so_is_one_whose_row_is_long(cluster: Cluster, server: Postgres) -> None:
    pair = Pair(cluster, server, definition=f"{NARROW}; alter table $ add more text, alter more set storage external")
    pair.run("insert into $ values (1, 1, 1, repeat('a', 1300), 1, repeat('b', 1200))")
    assert "REPLICA IDENTITY FULL" in pair.refusal()


def test_long_values_that_are_not_followed_need_no_identity(cluster: Cluster, server: Postgres) -> None:
    pair = Pair(cluster, server, definition=f"{PLAIN}; alter table $ add blob text, alter blob set storage external")
    pair.run("insert into $ values (1, 1, 1, 'short', 1, repeat('long', 9000))")
    with pair.follow() as follower:
        follower.await_following()
        pair.run("update $ set step = 2; update $ set account = 2")
        assert pair.catches_up(follower), follower.said()


@pytest.mark.parametrize("change", ["step = 2", "account = 2"])
@pytest.mark.parametrize("has_full_root", [False, True])
def test_a_change_that_lacks_a_value_stops_it(
    cluster: Cluster, server: Postgres, change: str, has_full_root: bool
) -> None:
    """Under a full root, a move sends the old row as if it were whole, with a null for the text."""
    definition = (
        NARROW.replace(PLAIN, f"{PARTITIONED}; alter table $ replica identity full") if has_full_root else NARROW
    )
    pair = Pair(cluster, server, definition=definition)
    with pair.follow("--rejects=/dev/null") as follower:
        follower.await_following()
        pair.run(f"{OLD}; vacuum full $")
        pair.check_copied(follower)
        pair.run(f"begin; insert into $ values (2, 1, 1); update $ set {change}; commit")
        said = follower.failure()
    assert "lacks the value of note" in said and "REPLICA IDENTITY FULL" in said
    assert pair.refusal().splitlines()[-1] == said.splitlines()[-1]
    assert table_rows(cluster, pair.name) == [(1, 1, 1, "old" * 1000)]
    pair.run(said.split("run: ")[1])
    with pair.follow() as follower:
        pair.check_copied(follower, "lacks the value of note")


def test_an_update_after_a_rejected_one_has_its_text(cluster: Cluster, server: Postgres, tmp_path: Path) -> None:
    pair = Pair(cluster, server, definition=f"{LONG}; insert into $ values (1, 1, 1, repeat('old', 1000))")
    with pair.follow("--rejects", tmp_path / "rejects") as follower:
        follower.await_following()
        pair.run("update $ set step = null, note = repeat('new', 1000); update $ set step = 3")
        assert pair.catches_up(follower)


def test_a_rejected_update_removes_a_row_whose_key_is_long(cluster: Cluster, server: Postgres, tmp_path: Path) -> None:
    columns = [*NOTED["columns"][:3], {"name": "note", "type": "string"}]
    schema = {**NOTED, "columns": columns, "primary_key": ["account", "note"]}
    pair = Pair(cluster, server, schema, NARROW.replace("(account, id)", "(account, note)"))
    pair.run("insert into $ values (1, 1, 1, repeat('key', 700))")
    with pair.follow("--rejects", tmp_path / "rejects") as follower:
        follower.await_following()
        pair.run("update $ set step = null; insert into $ values (2, 1, 1, 'last')")
        follower.until(lambda: (2, 1, 1) in stored(cluster, pair.name))
        assert stored(cluster, pair.name) == [(2, 1, 1)]
        pair.run("update $ set step = 2")
        assert pair.catches_up(follower), follower.said()


def check_equal_to_a_new_copy(pair: Pair) -> None:
    good = pair.server.rows(f"(select * from {pair.name} where step is not null)")
    for flags in [], ["--copy-again"]:
        with pair.follow("--rejects=/dev/null", *flags) as follower:
            follower.await_following()
            assert catches_up(pair.cluster, pair.name, follower), follower.said()
        assert table_rows(pair.cluster, pair.name) == as_exact(pair.schema, good)


EARLIER = {
    "reject": "insert into $ values (9, 9, null)",
    "move": "insert into $ values (8, 8, 1, repeat('two', 1000)); update $ set account = 9 where id = 8",
    "own_reject": "update $ set step = null; update $ set step = 1",
    "rejected_text": "update $ set step = null, note = repeat('new', 1000); update $ set step = 1",
}


@pytest.mark.parametrize("earlier", EARLIER)
def test_a_moved_row_outlasts_rejects_before_and_after(cluster: Cluster, server: Postgres, earlier: str) -> None:
    """It is absent only while its source's row is bad."""
    pair = Pair(cluster, server, definition=f"{LONG}; {OLD}")
    with pair.follow() as follower:
        follower.await_following()
    pair.run(f"{EARLIER[earlier]}; update $ set account = 2 where id = 1; update $ set step = null where id = 1")
    check_equal_to_a_new_copy(pair)
    pair.run("update $ set account = 3, step = 2")
    with pair.follow() as follower:
        assert pair.catches_up(follower), follower.said()


@pytest.mark.parametrize("definition", [PLAIN, LONG], ids=["key", "full"])
def test_a_reject_removes_its_row(cluster: Cluster, server: Postgres, definition: str) -> None:
    pair = Pair(cluster, server, definition=f"{definition}; insert into $ select n, 1, 1 from generate_series(1, 4) n")
    with pair.follow() as follower:
        follower.await_following()
    pair.run("""update $ set step = null where id in (1, 3); update $ set step = null, account = 2 where id = 2;
        update $ set step = 3 where id = 3""")
    check_equal_to_a_new_copy(pair)


def test_a_row_keeps_nothing_that_a_crash_undoes(cluster: Cluster, server: Postgres) -> None:
    pair = Pair(cluster, server, definition=f"{LONG}; {OLD}")
    with pair.follow() as follower:
        assert pair.catches_up(follower)
        follower.kill()
        with server.crashing_unflushed():
            pair.run("update $ set account = 2; set synchronous_commit = off; update $ set step = 9")
            follower.start()
            follower.until(lambda: stored(cluster, pair.name)[0:1] in ([(1, 2, 1)], [(1, 2, 9)]))
        assert pair.catches_up(follower), follower.said()


@pytest.mark.parametrize(
    ("lost", "later"),
    [
        ("update $ set step = 9", ""),
        ("delete from $", ""),
        ("update $ set note = repeat('new', 1000)", "select pg_switch_wal(); update $ set step = 2 where id = 1"),
    ],
)
def test_a_row_keeps_nothing_that_a_restore_undoes(cluster: Cluster, server: Postgres, lost: str, later: str) -> None:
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
    check_equal_to_a_new_copy(pair)
