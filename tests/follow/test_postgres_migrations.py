"""After a migration of its source a table equals that. Its follower stops only if a copy could erase history."""

import signal

import pytest
from exports import table_rows
from feeds import stored
from harness import Cluster, eventually
from pairs import NOTED, PARTITIONED, PLAIN, Pair, migrated_unwatched, server
from servers import Postgres, catches_up

__all__ = ["server"]

FILL = "insert into $ (id, account, step, note) values (1, 7, 1, 'a'), (3, 7, 1, 'a'), (6, 7, 1, 'b')"
LABELLED = "create type $_label as enum ('a', 'b');" + PLAIN.replace("text", "$_label")
BY_ID = PLAIN.replace("(account, id)", "(id)")
FULL = "alter table $ replica identity full"
PARTED_BY_ID = f"""{BY_ID} partition by range (id); create table $_1 partition of $ for values from (0) to (100);
    {FULL}; alter table $_1 replica identity full"""
LATER = "for values from (100) to (200)"
ADD = "insert into $ values (100, 7, 1, 'a')"
FILL_AGAIN = "insert into $ select n, 8, 1 from generate_series(0, 9) n"
ERASING = {
    "dropped_column": (PLAIN, "alter table $ drop note, drop other", "the column note"),
    "replaced_column": (PLAIN, "alter table $ drop note, add note text", "the column note"),
    "dropped_partition": (PARTITIONED, "drop table $_old", "a partition"),
    "detached_partition": (PARTITIONED, "alter table $ detach partition $_old", "a partition"),
    "detached_concurrently": (PARTITIONED, "alter table $ detach partition $_old concurrently", "a partition"),
    "dropped_beside_a_rewrite": (
        PARTITIONED,
        "begin; alter table $ alter step type bigint; drop table $_old; commit",
        "a partition",
    ),
    "passing_partition": (
        PARTITIONED,
        f"begin; create table $_3 partition of $ {LATER}; {ADD}; drop table $_3; commit",
        "a partition",
    ),
    "truncated_partition": (PARTITIONED, "truncate $_old; analyze $", "truncated"),
    "truncated_and_packed": (PARTITIONED, "truncate $_old; vacuum full $", "truncated"),
    "truncated_and_refilled": (PARTITIONED, f"begin; truncate $_old; {FILL_AGAIN}; commit", "truncated"),
    "all_truncated": (PARTITIONED, "truncate $_old, $_new, $_next", "truncated"),
    "emptied_while_detached": (
        PARTITIONED,
        """begin; alter table $ detach partition $_old; delete from $_old;
        alter table $ attach partition $_old for values from (0) to (5); commit""",
        "truncated",
    ),
}
UNLOGGED = {
    "renamed_and_back": (
        PLAIN,
        "begin; alter table $ rename note to x; update $ set step = 2; alter table $ rename x to note; commit",
    ),
    "other_type": (PLAIN, "alter table $ alter step type bigint using step * 100"),
    "same_type": (PARTITIONED, "alter table $ alter step type int using step * 100"),
    "same_bytes": (PLAIN.replace("text", "char(3)"), "alter table $ alter note type text"),
    "key_gone_and_back": (
        PLAIN,
        """begin; alter table $ drop constraint $_pkey, replica identity full; update $ set id = id + 2;
        alter table $ add primary key (account, id); commit""",
    ),
    "renamed_label": (LABELLED, "alter type $_label rename value 'a' to 'c'"),
    "swapped_after_a_drop": (
        PLAIN.replace("note text, other int", "gone int, note text, other text") + "; alter table $ drop gone",
        """begin; alter table $ rename note to x; alter table $ rename other to note; update $ set step = 2;
        alter table $ rename note to other; alter table $ rename x to note; commit""",
    ),
    "truncated_within_its_first_file": (
        PARTITIONED,
        f"begin; create table $_3 partition of $ {LATER}; {ADD}; truncate $_3; commit",
    ),
    "truncated_empty_partition": (PARTITIONED, "truncate $_next"),
    "packed_amid_writes": (
        PARTITIONED,
        "begin; delete from $ where id = 1; cluster $_old using $_old_pkey; update $ set id = 7 where id = 3; commit",
    ),
    "detached_and_back": (
        PARTITIONED,
        """begin; alter table $ detach partition $_old; update $_old set step = 2;
        alter table $ attach partition $_old for values from (0) to (5); commit""",
    ),
    "attached_partition": (
        PARTITIONED,
        f"""begin; create table $_3 (like $); insert into $_3 values (100, 7, 1);
        alter table $ attach partition $_3 {LATER}; commit""",
    ),
    "attached_older_table": (
        f"create table $_3 (id int not null, account int not null, step int, note text, other int); {PARTITIONED}",
        f"insert into $_3 values (100, 7, 1); alter table $ attach partition $_3 {LATER}",
    ),
}
# These stop it until a statement has made the table fit again.
UNFIT = {
    "unlogged_partition": (
        PARTITIONED,
        f"begin; create unlogged table $_3 partition of $ {LATER}; {ADD}; commit",
        "is unlogged",
        "alter table $_3 set logged",
    ),
    "partition_without_the_identity": (
        PARTED_BY_ID,
        f"create table $_2 partition of $ {LATER}; {ADD}; update $ set account = 8",
        "ALTER TABLE $_2 REPLICA IDENTITY FULL",
        "alter table $_2 replica identity full",
    ),
    "deferrable_key": (
        f"{BY_ID}; {FULL}",
        "alter table $ drop constraint $_pkey, add primary key (id) deferrable; update $ set id = id + 5",
        "no unique index",
        "create unique index on $ (id)",
    ),
}
UPKEEP = [
    "create index on $ (step); reindex table concurrently $",
    "vacuum full $",
    "vacuum analyze $",
    "alter table $ alter step set not null, alter step set default 3, alter note set statistics 50",
    "alter table $ add more int default 5; alter table $ rename other to another",
    "alter table $ drop more",
    f"truncate $; {FILL}",
]
SPECIAL_UPKEEP = {
    LABELLED: ["alter type $_label add value 'c' before 'a'", "alter table $ alter another type bigint"],
    PARTITIONED: [
        f"begin; create table $_3 partition of $ {LATER}; {ADD}; commit",
        "create table $_4 (like $); alter table $ attach partition $_4 default",
    ],
}


@pytest.mark.parametrize("name", ERASING)
def test_a_change_that_erases_history_stops_it_until_a_new_copy(cluster: Cluster, server: Postgres, name: str) -> None:
    definition, migration, cause = ERASING[name]
    pair = Pair(cluster, server, definition=f"{definition}; {FILL}")
    with pair.follow() as follower:
        follower.await_following()
        pair.run(migration)
        follower.failure()
        assert stored(cluster, pair.name) == [(1, 7, 1), (3, 7, 1), (6, 7, 1)]
        pair.check_broken(follower, cause)


@pytest.mark.parametrize("name", UNLOGGED)
def test_a_change_that_the_log_lacks_costs_a_copy(cluster: Cluster, server: Postgres, name: str) -> None:
    definition, migration = UNLOGGED[name]
    pair = Pair(cluster, server, definition=f"{definition}; {FILL}")
    with pair.follow() as follower:
        follower.await_following()
        pair.run(migration)
        pair.check_copied(follower)
        pair.check_one_slot()


@pytest.mark.parametrize("name", UNFIT)
def test_a_table_that_has_become_unfit_stops_it_until_mended(cluster: Cluster, server: Postgres, name: str) -> None:
    definition, migration, cause, mend = UNFIT[name]
    pair = Pair(cluster, server, definition=f"{definition}; {FILL}")
    with pair.follow() as follower:
        follower.await_following()
        pair.run(migration)
        assert cause.replace("$", pair.name) in follower.failure()
    assert cause.replace("$", pair.name) in pair.refusal()
    pair.run(mend)
    with pair.follow() as follower:
        pair.check_copied(follower)


@pytest.mark.parametrize("how", ["truncate $_old", "vacuum full $"])
def test_a_lost_slot_hides_no_truncated_partition(cluster: Cluster, server: Postgres, how: str) -> None:
    """Without the log nothing tells the two apart."""
    pair = migrated_unwatched(cluster, server, PARTITIONED, how)
    eventually(
        lambda: server.run(f"select active from pg_replication_slots where slot_name = '{pair.slots()[0]}'") == "f"
    )
    server.run(f"select pg_drop_replication_slot('{pair.slots()[0]}')")
    with pair.follow() as follower:
        pair.check_broken(follower, "truncated")


def test_routine_work_costs_no_copy(cluster: Cluster, server: Postgres) -> None:
    pair = Pair(cluster, server, definition=f"{PARTITIONED}; {FILL}")
    with pair.follow() as follower:
        follower.await_following()
        pair.run(f"""vacuum (freeze, analyze) $; reindex table $; reindex table concurrently $;
            create index on $ (step); vacuum full pg_attribute, pg_class, pg_inherits; grant select on $ to public;
            create table $_3 partition of $ {LATER}; {ADD}; alter table $_3 replica identity full;
            create table $_4 partition of $ default partition by hash (id);
            create table $_5 partition of $_4 for values with (modulus 1, remainder 0);
            insert into $ values (200, 1, 1)""")
        assert pair.catches_up(follower), follower.said()
        pair.run("alter table $ add more int default 5, drop other; alter table $ rename more to most")
        for how in signal.SIGINT, signal.SIGQUIT:
            server.stop(how)
            server.start()
            pair.run("update $ set step = step + 1")
        assert pair.catches_up(follower), follower.said()
        assert follower.said().count("Copying") == 1, follower.said()


def test_a_renamed_column_stays_followed(cluster: Cluster, server: Postgres) -> None:
    pair = Pair(cluster, server, definition=f"{PLAIN}; {FILL}")
    with pair.follow() as follower:
        follower.await_following()
        for statement in "alter table $ rename step to stage; update $ set stage = 2", "update $ set stage = 3":
            pair.run(statement)
            assert catches_up(cluster, pair.name, follower), follower.said()
    assert stored(cluster, pair.name) == [(1, 7, 3), (3, 7, 3), (6, 7, 3)]


def test_a_new_field_of_a_composite_costs_a_copy(cluster: Cluster, server: Postgres) -> None:
    pair = Pair(cluster, server, definition="create type $_t as (a int);" + PLAIN.replace("text", "$_t[]"))
    pair.run("insert into $ values (1, 1, 1, '{(5)}')")
    with pair.follow() as follower:
        follower.await_following()
        pair.run("alter type $_t add attribute b int")
        assert catches_up(cluster, pair.name, follower), follower.said()
    assert table_rows(cluster, pair.name) == [(1, 1, 1, '{"(5,)"}')]


def test_a_table_that_is_published_as_a_part_of_another_stops_it(cluster: Cluster, server: Postgres) -> None:
    pair = Pair(cluster, server, definition=f"{PARTITIONED}; {FILL}")
    pair.run("create publication $ for table $_old with (publish_via_partition_root)")
    with pair.follow(f"--from={pair.name}_old", f"--publication={pair.name}") as follower:
        follower.await_following()
        pair.run("alter publication $ add table $; update $ set step = 2")
        assert "has every change" in follower.failure()


@pytest.mark.parametrize("definition", SPECIAL_UPKEEP, ids=["plain", "partitioned"])
def test_upkeep_stops_nothing(cluster: Cluster, server: Postgres, definition: str) -> None:
    pair = Pair(cluster, server, definition=f"{definition}; {FILL}")
    with pair.follow() as follower:
        follower.await_following()
        for statement in UPKEEP + SPECIAL_UPKEEP[definition]:
            pair.run(f"{statement}; update $ set step = step + 1 where id = 1")
            assert pair.catches_up(follower), (statement, follower.said())


HARMLESS = {
    "key_from_its_index": (
        f"create table $ (id int, account int, step int, note text); create unique index $_u on $ (id); {FULL}",
        ["alter table $ add primary key using index $_u", "reindex table concurrently $"],
    ),
    "attached_out_of_order": (
        f"{PARTITIONED}; create table $_3 (like $); create table $_4 (like $)",
        ["alter table $ attach partition $_4 default", f"alter table $ attach partition $_3 {LATER}", ADD],
    ),
    "longer_text": (PLAIN.replace("text", "varchar(5)"), ["alter table $ alter note type text"]),
    "generated_column_first": (
        PLAIN.replace("(id int,", "(twice int generated always as (2 * id) stored, id int,"),
        ["update $ set step = 2"],
    ),
}


@pytest.mark.parametrize("name", HARMLESS)
def test_a_harmless_change_stops_nothing(cluster: Cluster, server: Postgres, name: str) -> None:
    definition, statements = HARMLESS[name]
    pair = Pair(cluster, server, definition=f"{definition}; {FILL}")
    with pair.follow() as follower:
        follower.await_following()
        for statement in statements:
            pair.run(statement)
            assert pair.catches_up(follower), (statement, follower.said())


@pytest.mark.parametrize("text", ["text", "varchar(5)"], ids=["long_values", "short_values"])
def test_a_spell_without_a_log_costs_a_copy(cluster: Cluster, server: Postgres, text: str) -> None:
    pair = Pair(cluster, server, definition=f"{PLAIN.replace('text', text)}; {FILL}")
    pair.run("create publication $ for all tables")
    flag = f"--publication={pair.name}"
    try:
        with pair.follow(flag) as follower:
            follower.await_following()
            pair.run(f"begin; alter table $ set unlogged; {ADD}; alter table $ set logged; commit")
            pair.check_copied(follower, "written anew")
    finally:
        pair.run("drop publication $")


def test_a_new_label_that_was_renamed_costs_a_copy(cluster: Cluster, server: Postgres) -> None:
    pair = Pair(cluster, server, definition=f"{LABELLED}; {FILL}")
    with pair.follow() as follower:
        follower.await_following()
        pair.run("alter type $_label add value 'c'; update $ set note = 'c'")
        assert pair.catches_up(follower)
    pair.run("alter type $_label add value 'd'; update $ set note = 'd'; alter type $_label rename value 'd' to 'e'")
    with pair.follow() as follower:
        pair.check_copied(follower, "its type")


def test_a_type_that_spells_the_same_bytes_otherwise_costs_a_copy(cluster: Cluster, server: Postgres) -> None:
    pair = Pair(cluster, server, definition=PLAIN.replace("text", "cidr"))
    pair.run("insert into $ values (1, 1, 1, '127.0.0.1/32')")
    with pair.follow() as follower:
        follower.await_following()
        pair.run("alter table $ alter note type inet")
        pair.check_copied(follower, "its type")


def test_a_column_without_values_at_the_copy_can_be_followed_later(cluster: Cluster, server: Postgres) -> None:
    pair = Pair(cluster, server, definition=f"{PLAIN}; {FILL}")
    with pair.follow() as follower:
        assert pair.catches_up(follower)
    pair.schema = {**NOTED, "columns": [*NOTED["columns"], {"name": "other", "type": "int32", "nullable": True}]}
    cluster.create_table(pair.name, pair.schema)
    pair.run("update $ set other = 2")
    with pair.follow() as follower:
        assert pair.catches_up(follower), follower.said()


def test_a_table_with_heirs_is_refused(cluster: Cluster, server: Postgres) -> None:
    pair = Pair(cluster, server, definition=f"{PLAIN}; {FILL}")
    with pair.follow() as follower:
        follower.await_following()
        pair.run("create table $_heir () inherits ($); insert into $_heir values (2, 7, 1, 'b')")
        assert not pair.catches_up(follower)
    assert "inherits from it" in pair.refusal("--copy-again")
    pair.run("alter table $_heir no inherit $; insert into $ table $_heir")
    with pair.follow() as follower:
        assert pair.catches_up(follower)


@pytest.mark.parametrize(("column", "migration"), [("other", ""), ("fee", "alter table $ add fee int default 2")])
def test_a_new_column_with_old_values_costs_a_copy(
    cluster: Cluster, server: Postgres, column: str, migration: str
) -> None:
    pair = Pair(cluster, server, definition=f"{PARTITIONED}; {FILL}; update $ set other = 2")
    with pair.follow("--unknown-columns=ignore") as follower:
        follower.await_following()
        pair.schema = {**NOTED, "columns": [*NOTED["columns"], {"name": column, "type": "int32", "nullable": True}]}
        cluster.create_table(pair.name, pair.schema)
        pair.run(migration)
        pair.check_copied(follower, "other columns")


def test_the_hash_of_the_widest_table_fits_its_note(cluster: Cluster, server: Postgres) -> None:
    more = [{"name": f"c{n}", "type": "string", "nullable": True} for n in range(256 - len(NOTED["columns"]))]
    definition = LABELLED.replace("other int", ", ".join(f"c{n} $_label" for n in range(300)))
    pair = Pair(cluster, server, {**NOTED, "columns": [*NOTED["columns"], *more]}, f"{definition}; {FILL}")
    with pair.follow() as follower:
        assert pair.catches_up(follower), follower.said()
        pair.run("alter type $_label rename value 'a' to 'c'")
        pair.check_copied(follower, "its type")


@pytest.mark.parametrize("runs", [True, False])
def test_a_filled_column_that_takes_a_name_here_costs_a_copy(cluster: Cluster, server: Postgres, runs: bool) -> None:
    pair = Pair(cluster, server, definition=PLAIN.replace("note", "draft") + "; insert into $ values (1, 1, 1)")
    with pair.follow("--unknown-columns=ignore") as follower:
        follower.await_following()
        if not runs:
            follower.stop()
        pair.run("update $ set draft = 'x', step = 2")
        if runs:
            follower.until(lambda: stored(cluster, pair.name) == [(1, 1, 2)])
        pair.run("alter table $ rename draft to note")
        if not runs:
            follower.start()
        pair.check_copied(follower, "other columns")


def test_other_rows_make_up_for_none_that_a_new_partition_has_lost(cluster: Cluster, server: Postgres) -> None:
    migration = f"""create table $_3 partition of $ {LATER}; insert into $ values (100, 7, 1);
        alter table $ detach partition $_3; truncate $_3; insert into $_3 values (101, 7, 1);
        alter table $ attach partition $_3 {LATER}"""
    pair = Pair(cluster, server, definition=f"{PARTITIONED}; {FILL}")
    with pair.follow() as follower:
        follower.await_following()
    pair.run(migration)
    assert "1 rows have gone" in pair.refusal()
