"""Migrations that come and go while no follower looks at the catalog."""

import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import AbstractContextManager
from pathlib import Path

import pytest
from exports import table_rows
from harness import Cluster, eventually
from pairs import IGNORE, NOTED, PARTITIONED, PLAIN, TWO_ROWS, Pair, migrated_unwatched, server
from servers import Follower, Postgres, catches_up, following

__all__ = ["server"]

SHORT = PARTITIONED.replace("text", "varchar(5)")
ATTACH = "create table $_3 (like $); insert into $_3 values (100, 1, 1); alter table $ attach partition $_3 default"
ODD_LABELS = r"""'a', '', 'NULL', 'empty', '"', 'b\', '{c, d}', '[e)', '""f'"""
LABELS = f"create type $_label as enum ({ODD_LABELS}); create type $_span as range (subtype = $_label);"
NEW_LABELS = "alter type $_label add value 'x'; alter type $_label add value 'y';"
RENAME = "alter type $_label rename value 'x' to 'z';"
SWAP_LABELS = f"{RENAME} alter type $_label rename value 'y' to 'x'; alter type $_label rename value 'z' to 'y'"


def swap(one: str, other: str) -> str:
    return "".join(f"alter table $ rename {old} to {new};" for old, new in [(one, "x"), (other, one), ("x", other)])


def detached(statements: str) -> str:
    return f"""alter table $ detach partition $_new; {statements};
        alter table $ attach partition $_new for values from (5) to (50)"""


PRUNED = {
    "hidden_by_a_truncation": (
        PARTITIONED,
        "begin; truncate $; insert into $ values (1, 1, 1); truncate $_old; commit",
    ),
    "hidden_by_a_vacuum": (
        SHORT,
        "begin; insert into $ values (50, 1, 1); truncate $_next; commit; vacuum full $_next",
    ),
    "lost_and_gained": (PARTITIONED, f"truncate $_old; {ATTACH}"),
    "moved_and_truncated": (
        PARTITIONED,
        "create table $_3 partition of $ default; update $ set id = 100 where id = 1; truncate $_3",
    ),
    "gained_while_detached": (PARTITIONED, f"{detached('insert into $_new values (7, 1, 1)')}; truncate $_old"),
    "refilled_while_detached": (PARTITIONED, detached("truncate $_new; insert into $_new values (7, 1, 1)")),
    "moved_to_an_attached_one": (
        PARTITIONED,
        f"{ATTACH}; delete from $ where id = 100; update $ set id = 101 where id = 1; truncate $_3",
    ),
    "moved_beside_an_attached_one": (
        PARTITIONED,
        f"""create table $_4 partition of $ for values from (200) to (300); {ATTACH};
        update $ set id = 200 where id = 1; truncate $_4""",
    ),
    "gained_and_updated": (PARTITIONED, f"truncate $_old; {ATTACH}; update $ set step = 2 where id = 100"),
    "gained_and_deleted": (PARTITIONED, f"truncate $_old; {ATTACH}; delete from $ where id = 100"),
    "gained_and_rewritten": (PARTITIONED, f"truncate $_old; {ATTACH}; alter table $ alter other type bigint"),
}
UNSEEN = {
    "unlogged_reload": (
        PARTITIONED,
        f"begin; truncate $; alter table $_old set unlogged; {TWO_ROWS}; alter table $_old set logged; commit",
    ),
    "unlogged_update": (
        SHORT,
        f"""begin; truncate $; {TWO_ROWS}; alter table $_old set unlogged; update $ set step = 2;
        alter table $_old set logged; commit""",
    ),
    "updated_while_detached": (
        PARTITIONED,
        """create table $_3 partition of $ default; insert into $ values (100, 1, 1);
        alter table $ detach partition $_3; update $_3 set step = 2; alter table $ attach partition $_3 default""",
    ),
    "added_while_detached": (PARTITIONED, detached("insert into $_new values (7, 1, 1)")),
    "detached_gained_and_packed": (
        PARTITIONED,
        f"""{detached("update $_new set step = 2")}; {ATTACH}; insert into $ values (101, 1, 1), (2, 1, 1);
        update $ set id = 102, account = 2 where id = 100; update $ set account = 3; vacuum full $""",
    ),
    "truncated_and_rewritten": (
        PARTITIONED,
        "truncate $; insert into $ values (1, 1, 1); alter table $ alter step type int using step + 1",
    ),
    "label_in_a_range": (
        "create type $_label as enum ('a'); create type $_span as range (subtype = $_label);"
        + PLAIN.replace("text", "$_span"),
        "alter type $_label add value 'b'; update $ set note = '[a,b]'; alter type $_label rename value 'b' to 'c'",
    ),
    "type_and_back": (
        PLAIN.replace("text", "int"),
        "alter table $ alter note type oid; update $ set note = -1; alter table $ alter note type int",
    ),
    "drop_and_swap": (
        PLAIN.replace("note text, other int", "gone int, note text, other text default 'other'"),
        """alter table $ drop gone; alter table $ rename note to x; alter table $ rename other to note;
        update $ set step = 2; alter table $ rename note to other; alter table $ rename x to note""",
    ),
    "label_in_an_array": (
        LABELS + PLAIN.replace("text", "$_label[]"),
        f"{NEW_LABELS} update $ set note = '{{a,x}}'; {RENAME}",
    ),
    "unlogged_update_of_locked_rows": (
        SHORT,
        f"""begin; truncate $; {TWO_ROWS}; alter table $_old set unlogged; update $ set step = 2;
        alter table $_old set logged; commit; select from $ for share""",
    ),
    "dropped_type_and_back": (
        PLAIN.replace("text", "int"),
        """create domain $_id as oid; alter table $ alter note type $_id; update $ set note = -1;
        alter table $ alter note type int; drop domain $_id""",
    ),
    "key_swapped_beside_a_scratch_column": (
        PLAIN.replace("id int,", "gone int, id int, twin int default 9,") + "; alter table $ replica identity full",
        f"""alter table $ drop gone, add tmp int; {swap("id", "twin")} update $ set step = 2; {swap("id", "twin")}
        alter table $ drop tmp""",
    ),
}
DOUBTFUL = {
    "added_filled_and_renamed": (
        PLAIN.replace("note text, other int, ", ""),
        "alter table $ add draft text; update $ set draft = 'x'; alter table $ rename draft to note",
    ),
    "name_of_another_label": (
        LABELS + PLAIN.replace("text", "$_label"),
        f"{NEW_LABELS} update $ set note = 'x'; {RENAME} alter type $_label rename value 'y' to 'x'",
    ),
    "dropped_added_and_renamed": (
        PLAIN.replace("note text, ", ""),
        "alter table $ drop other, add draft text; update $ set draft = 'x'; alter table $ rename draft to note",
        IGNORE,
    ),
    "filled_under_a_dropped_name": (
        PLAIN.replace("note text, ", ""),
        "alter table $ drop other, add other text; update $ set other = 'x'; alter table $ rename other to note",
        IGNORE,
    ),
    "under_a_dropped_name_and_back": (
        PLAIN.replace("note text, ", ""),
        """alter table $ add note text; update $ set note = 'x'; alter table $ drop other;
        alter table $ rename note to other; update $ set step = 2; alter table $ rename other to note""",
        IGNORE,
    ),
    "scratch_column": (
        PLAIN.replace("note text, ", ""),
        "alter table $ add tmp int; update $ set tmp = 1; alter table $ drop tmp; alter table $ add note text",
        IGNORE,
    ),
    "swapped_beside_a_scratch_column": (
        PLAIN.replace("note text, other int", "gone int, note text, other text default 'other'"),
        f"""alter table $ drop gone, add tmp int; {swap("note", "other")} update $ set step = 2;
        {swap("note", "other")} alter table $ drop tmp""",
    ),
    "renumbered_labels": (
        "create type $_label as enum ('a', 'z');" + PLAIN.replace("text", "$_label"),
        ";".join(f"alter type $_label add value 'u{n}' before 'z'" for n in range(30)),
    ),
    "labels_swapped_and_back": (
        LABELS + NEW_LABELS + PLAIN.replace("text", "$_label"),
        f"{SWAP_LABELS}; update $ set note = 'x'; {SWAP_LABELS}",
    ),
}
HARMLESS = {
    "dropped_domain": (
        "create domain $_note as text;" + PLAIN.replace("text", "$_note"),
        "update $ set note = 'x'; alter table $ alter note type text; drop domain $_note",
    ),
    "odd_labels_in_arrays": (
        f"{LABELS} create domain $_list as $_label[];" + PLAIN.replace("text", "$_list"),
        f"""{NEW_LABELS} update $ set note = '[0:1][0:0]={{{{a}},{{null}}}}';
        update $ set note = enum_range(null::$_label); update $ set note = null""",
    ),
    "odd_labels_in_ranges": (
        LABELS + PLAIN.replace("text", "$_span_multirange[]"),
        """update $ set note = array(select $_span_multirange($_span(null, 'a'), $_span(label, label, '[]'))
        from unnest(enum_range(null::$_label)) label) || $_span_multirange(); update $ set note = null""",
    ),
    "last_column_replaced": (
        PLAIN.replace("note text, ", ""),
        "update $ set other = 1; alter table $ drop other, add note text; update $ set note = 'x'",
        IGNORE,
    ),
    "earlier_column_added_again": (
        PLAIN.replace("note text", "gone int, note text"),
        "update $ set gone = 1; alter table $ drop gone, add gone int; update $ set note = 'x'",
    ),
    "earlier_column_succeeded": (
        PLAIN.replace("note text", "gone int, note text"),
        "update $ set gone = 1; alter table $ drop gone; alter table $ rename other to gone",
    ),
    "dropped_expression": (
        PLAIN.replace("note text", "twice int generated always as (2 * id) stored, note text"),
        "update $ set step = 2; alter table $ alter twice drop expression",
    ),
    "vacuum_and_analyze": (PARTITIONED, "vacuum (full, analyze) $"),
    "truncated_in_a_savepoint": (PARTITIONED, "begin; savepoint s; truncate $; commit"),
    "truncated_with_a_new_default": (PARTITIONED, "truncate $; alter table $ alter step set default 3"),
    "reloaded": (
        SHORT,
        f"begin; truncate $; {TWO_ROWS}; update $ set step = 2 where id = 1; create index on $ (step); commit",
    ),
    "moved_and_packed": (PARTITIONED, "update $ set id = id + 10; delete from $ where id = 11; vacuum full $"),
}


@pytest.mark.parametrize("name", [*UNSEEN, *DOUBTFUL, *HARMLESS])
def test_a_change_between_two_looks_is_followed(cluster: Cluster, server: Postgres, name: str) -> None:
    pair = migrated_unwatched(cluster, server, *(UNSEEN | DOUBTFUL | HARMLESS)[name])
    pair.source = f"(select id, account, step, note::text from {pair.name})"
    with pair.follow() as follower:
        assert pair.catches_up(follower), follower.said()


@pytest.mark.parametrize("name", PRUNED)
def test_a_truncated_partition_is_noticed_between_two_looks(cluster: Cluster, server: Postgres, name: str) -> None:
    pair = migrated_unwatched(cluster, server, *PRUNED[name])
    with pair.follow() as follower:
        assert not pair.catches_up(follower)
        assert sorted(table_rows(cluster, pair.name)) == [(1, 1, 1, None), (6, 1, 1, None)]
        pair.check_broken(follower, "truncated")


def test_a_partition_that_came_and_went_hides_no_truncation(cluster: Cluster, server: Postgres) -> None:
    backlog = f"{ATTACH}; update $ set id = 7 where id = 100; drop table $_3; truncate $_old"
    pair = migrated_unwatched(cluster, server, PARTITIONED, backlog)
    with pair.follow() as follower:
        assert not pair.catches_up(follower)
        assert sorted(table_rows(cluster, pair.name)) == [(1, 1, 1, None), (6, 1, 1, None)]
        pair.check_broken(follower, "dropped or detached")


GONE = {
    "empty": "drop table $_next",
    "emptied": "insert into $ values (60, 1, 1); delete from $ where id = 60; alter table $ detach partition $_next",
    "replaced": "drop table $_next; create table $_3 partition of $ default; insert into $ values (60, 1, 1)",
}


@pytest.mark.parametrize("name", GONE)
def test_an_empty_partition_may_go(cluster: Cluster, server: Postgres, name: str) -> None:
    pair = migrated_unwatched(cluster, server, PARTITIONED, GONE[name])
    pair.source = f"(select id, account, step, note from {pair.name})"
    with pair.follow() as follower:
        pair.check_copied(follower, "dropped or detached")


@pytest.mark.parametrize("cover", ["", ATTACH, "insert into $ values (2, 1, 1)"], ids=["none", "attached", "inserted"])
def test_one_with_rows_costs_one_copy_and_stops_it(cluster: Cluster, server: Postgres, cover: str) -> None:
    pair = migrated_unwatched(cluster, server, PARTITIONED, f"drop table $_new; {cover}")
    assert "dropped or detached, so" in pair.refusal()
    last_id = "create table $_x (); select '$_x'::regclass::oid; drop table $_x".replace("$", pair.name)
    before = int(server.run(last_id))
    assert "dropped or detached, so" in pair.refusal()
    assert int(server.run(last_id)) == before + 3  # Its own table and types. A copy would make a publication.
    assert sorted(table_rows(cluster, pair.name)) == [(1, 1, 1, None), (6, 1, 1, None)]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it does not ask whether the mirror has values there")
def test_an_empty_column_may_go(cluster: Cluster, server: Postgres) -> None:
    pair = migrated_unwatched(cluster, server, PLAIN, "alter table $ drop note, drop other")
    with pair.follow() as follower:
        assert pair.catches_up(follower)


NEEDLESS = {
    "packed_and_gained": (PARTITIONED, f"vacuum full $; {ATTACH}; insert into $ values (101, 1, 1)"),
    "packed_gained_and_changed": (
        PARTITIONED,
        f"""vacuum full $; {ATTACH}; insert into $ select n, 1, 1 from generate_series(101, 600) n;
        update $ set step = 2; delete from $ where id in (1, 100, 101); alter table $ alter other type bigint""",
    ),
    "attached_and_filled": (
        PARTITIONED,
        "create table $_3 (like $); alter table $ attach partition $_3 default; insert into $ values (100, 1, 1)",
    ),
    "vacuum_of_short_values": (PARTITIONED.replace("text", "varchar(5)"), "vacuum (full, analyze) $"),
    "other_column_of_partitions": (PARTITIONED, "alter table $ alter other type bigint"),
    "other_column_and_a_default": (PLAIN, "alter table $ alter note set default 'a', alter other type bigint"),
}


@pytest.mark.parametrize("name", NEEDLESS)
def test_a_change_that_only_looks_harmful_stops_nothing(cluster: Cluster, server: Postgres, name: str) -> None:
    pair = migrated_unwatched(cluster, server, *NEEDLESS[name])
    with pair.follow() as follower:
        assert pair.catches_up(follower), follower.said()


def test_a_new_type_after_an_unread_row_does_not_crash_the_server(cluster: Cluster, server: Postgres) -> None:
    definition = PARTITIONED.replace("other int", "other bigint")
    backlog = "insert into $ values (2, 1, 1, 'a', 1); alter table $ alter other type numeric(12, 0)"
    pair = migrated_unwatched(cluster, server, definition, backlog)
    pair.source = f"(select id, account, step, note from {pair.name})"
    with pair.follow() as follower:
        follower.until(lambda: "Following" in follower.said() or "Trying again" in follower.said())
        assert "Trying again" not in follower.said()
        pair.check_copied(follower)


def test_a_table_may_be_hashed_by_a_domain(cluster: Cluster, server: Postgres) -> None:
    definition = f"""create domain $_id as int; {PLAIN.replace("(id int", "(id $_id")} partition by hash (id);
        create table $_0 partition of $ for values with (modulus 2, remainder 0);
        create table $_1 partition of $ for values with (modulus 2, remainder 1)"""
    pair = Pair(cluster, server, definition=definition)
    pair.run("drop table $_1")
    with pair.follow() as follower:
        follower.await_following()
    pair.run("""create table $_2 (like $); alter table $ attach partition $_2 for values with (modulus 2, remainder 1);
        insert into $ select n, 1, 1 from generate_series(1, 20) n; vacuum full $_0""")
    with pair.follow() as follower:
        assert pair.catches_up(follower), follower.said()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the second move's deletes count as the new partitions'")
def test_two_partitions_may_take_rows_from_the_default_one(cluster: Cluster, server: Postgres) -> None:
    def move(first: int) -> str:
        return f"""begin; create table $_{first} (like $); insert into $_{first} select * from $ where id = {first};
            delete from $ where id = {first};
            alter table $ attach partition $_{first} for values from ({first}) to ({first + 100}); commit;"""

    definition = (
        f"{PARTITIONED}; create table $_rest partition of $ default; insert into $ values (100, 1, 1), (200, 1, 1)"
    )
    backlog = f"{move(100)} insert into $ values (101, 1, 1); {move(200)} vacuum full $_old"
    pair = migrated_unwatched(cluster, server, definition, backlog)
    with pair.follow() as follower:
        assert pair.catches_up(follower), follower.said()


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


def test_a_bad_change_after_a_migration_removes_its_row(cluster: Cluster, server: Postgres, tmp_path: Path) -> None:
    backlog = f"""{NEW_LABELS} update $ set step = 2, note = 'x'; insert into $ values (2, 2, 2, 'y');
        update $ set step = null where id < 6"""
    pair = migrated_unwatched(cluster, server, LABELS + PLAIN.replace("text", "$_label"), backlog)
    with pair.follow(f"--rejects={tmp_path / 'rejects'}") as follower:
        assert catches_up(cluster, pair.name, follower), follower.said()
    assert sorted(table_rows(cluster, pair.name)) == [(6, 1, 2, "x")]
    assert len((tmp_path / "rejects").read_text().splitlines()) == 2


def test_a_bad_value_that_a_renaming_brings_is_not_passed_over(cluster: Cluster, server: Postgres) -> None:
    backlog = f"""alter table $ drop gone, add tmp int; {swap("step", "other")} update $ set step = 2, other = null;
        {swap("step", "other")} alter table $ drop tmp"""
    definition = PLAIN.replace("step int, note text", "note text, gone int, step int")
    assert "column step: there is no value" in migrated_unwatched(cluster, server, definition, backlog).refusal()


def test_a_later_reject_leaves_no_value_of_another_column(cluster: Cluster, server: Postgres) -> None:
    definition, swaps = DOUBTFUL["swapped_beside_a_scratch_column"]
    pair = migrated_unwatched(cluster, server, definition, f"{swaps}; update $ set step = null")
    with pair.follow("--rejects=/dev/null") as follower:
        assert catches_up(cluster, pair.name, follower), follower.said()
    assert table_rows(cluster, pair.name) == []


@pytest.mark.parametrize("key", [["account", "id"], ["account", "id", "note"]])
def test_an_older_transaction_swaps_new_labels(cluster: Cluster, server: Postgres, key: list[str]) -> None:
    schema = {**NOTED, "columns": [*NOTED["columns"][:3], {"name": "note", "type": "string"}], "primary_key": key}
    pair = Pair(cluster, server, schema, LABELS + PLAIN.replace("text", "$_label"))
    pair.run("alter table $ replica identity full")
    with pair.follow() as follower:
        assert pair.catches_up(follower)
    pair.run(NEW_LABELS)
    with server.transaction(SWAP_LABELS.replace("$", pair.name)):
        pair.run("insert into $ values (1, 1, 1, 'x')")
    with pair.follow() as follower:
        assert pair.catches_up(follower), follower.said()


@pytest.mark.parametrize(
    "migration", ["alter type $_label rename value 'a' to 'c'", "alter publication @ set (publish = 'insert')"]
)
def test_a_migration_that_waits_for_a_standby_shows_in_no_row(
    cluster: Cluster, server: Postgres, migration: str
) -> None:
    """The log has its commit, and gives later changes by it, long before any session sees that."""
    pair = Pair(cluster, server, definition=LABELS + PLAIN.replace("text", "$_label"))
    pair.run("insert into $ values (1, 1, 1, 'a')")
    waiting = "select pid from pg_stat_activity where wait_event = 'SyncRep'"
    with pair.follow() as follower, ThreadPoolExecutor() as pool:
        follower.await_following()
        try:
            server.run("alter system set synchronous_standby_names = 'absent'; select pg_reload_conf(), pg_sleep(0.5)")
            pool.submit(pair.run, f"begin; savepoint s; {migration.replace('@', pair.slots()[0])}; commit")
            eventually(lambda: server.run(waiting))
            pair.run("set synchronous_commit = local; update $ set step = 2; insert into $ values (2, 1, 1, 'a')")
            time.sleep(2)
            assert table_rows(cluster, pair.name) == [(1, 1, 1, "a")]
        finally:
            server.run("alter system reset synchronous_standby_names; select pg_reload_conf()")
        eventually(lambda: not server.run(waiting))
        pair.check_copied(follower)


def test_a_migration_that_is_rolled_back_holds_nothing_up(cluster: Cluster, server: Postgres) -> None:
    pair = Pair(cluster, server, definition=LABELS + PLAIN.replace("text", "$_label"))
    with pair.follow() as follower:
        follower.await_following()
        pair.run("begin; alter type $_label rename value 'a' to 'c'; rollback; insert into $ values (1, 1, 1, 'a')")
        assert pair.catches_up(follower), follower.said()
        assert follower.said().count("Copying") == 1, follower.said()


def follow_with_some_columns(pair: Pair) -> AbstractContextManager[Follower]:
    pair.run("""create role $ login replication; grant select (id, account, step, note) on $ to $;
        create publication $ for table $ with (publish_via_partition_root)""")
    return following(pair.cluster, pair.name, pair.server.url.replace("admin", pair.name), f"--publication={pair.name}")


def test_a_role_with_some_columns_misses_no_unlogged_update(cluster: Cluster, server: Postgres) -> None:
    definition, migration = UNSEEN["unlogged_update"]
    pair = Pair(cluster, server, definition=definition)
    with follow_with_some_columns(pair) as follower:
        assert pair.catches_up(follower)
        pair.run(migration)
        pair.check_copied(follower)


def test_a_role_with_some_columns_outlasts_a_vacuum(cluster: Cluster, server: Postgres) -> None:
    pair = Pair(cluster, server, definition=f"{PARTITIONED}; {TWO_ROWS}")
    with follow_with_some_columns(pair) as follower:
        follower.await_following()
        pair.run("vacuum full $_old")
        assert pair.catches_up(follower), follower.said()


def test_copies_keep_up_with_vacuums_beside_writes_and_kills(cluster: Cluster, server: Postgres) -> None:
    pair = Pair(cluster, server, definition=f"{PARTITIONED}; {TWO_ROWS}")
    with pair.follow() as follower:
        assert pair.catches_up(follower)
        for n in range(10, 13):
            follower.kill()
            pair.run("vacuum full $")
            with server.transaction(f"insert into {pair.name} values ({n}, 1, 1)"):
                pair.run(f"insert into $ values ({n}, 2, 1)")
                follower.start()
                follower.until(lambda: "anew" in follower.said())
            assert pair.catches_up(follower), follower.said()
        pair.run(
            "".join(
                f"insert into $ values (20, {n}, 1); vacuum full $_next; select pg_sleep(0.01);" for n in range(100)
            )
        )
        assert pair.catches_up(follower), follower.said()


def test_an_older_transaction_may_use_a_new_label(cluster: Cluster, server: Postgres) -> None:
    definition = "create type $_label as enum ('a');" + PLAIN.replace("text", "$_label")
    pair = migrated_unwatched(cluster, server, definition, "update $ set step = 2")
    with pair.follow() as follower, ThreadPoolExecutor() as pool:
        follower.await_following()
        older = pool.submit(pair.run, "begin; update $ set step = 3; select pg_sleep(1); update $ set note = 'b'; end")
        time.sleep(0.4)
        pair.run("alter type $_label add value 'b'; alter type $_label add value 'c'")
        older.result()
        assert pair.catches_up(follower), follower.said()
