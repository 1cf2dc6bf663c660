"""A follower goes on through a change of columns, or the change is refused."""

import contextlib
import json
from pathlib import Path

from exports import table_rows
from feeds import MOVING
from fees import alter, drop, refusal, rename
from harness import Cluster
from pairs import NOTED, Pair
from pairs import server as server
from servers import Kafka, Postgres, catches_up, following
from small_tables import create


def test_postgres_needs_no_new_copy(cluster: Cluster, server: Postgres) -> None:
    pair = Pair(cluster, server)
    pair.run("insert into $ values (1, 1, 1, 'one')")
    with pair.follow() as follower:
        pair.await_equal(follower)
        rename(cluster, pair.name, "step", "stride").ok()
        alter(cluster, pair.name, "stride", nullable=True).ok()
        assert refusal(rename(cluster, pair.name, "note", "step")) == (409, "breaks_follower")
        drop(cluster, pair.name, "note").ok()
        pair.run("insert into $ values (2, 1, 2, 'two')")
        follower.until(lambda: sorted(table_rows(cluster, pair.name)) == [(1, 1, 1), (2, 1, 2)])
        assert " anew" not in follower.said()


def test_a_copy_of_postgres_takes_a_new_schema(cluster: Cluster, server: Postgres, tmp_path: Path) -> None:
    pair = Pair(cluster, server)
    pair.run("insert into $ values (1, 1, 1, 'one')")
    with pair.follow() as follower:
        pair.await_equal(follower)
    pair.run("alter table $ drop note, alter step type text; insert into $ values (2, 1, 'far')")
    schema = {**MOVING, "columns": [*MOVING["columns"][:2], {"name": "step", "type": "string"}]}
    (tmp_path / "schema.json").write_text(json.dumps(schema))
    with pair.follow("--copy-again", "--schema", tmp_path / "schema.json") as follower:
        follower.await_following()
        pair.run("insert into $ values (3, 1, 'next')")
        follower.until(lambda: sorted(table_rows(cluster, pair.name)) == [(1, 1, "1"), (2, 1, "far"), (3, 1, "next")])


def test_a_topic_must_ignore_a_dropped_column(cluster: Cluster, tmp_path: Path) -> None:
    table = create(cluster, NOTED)
    with contextlib.closing(Kafka()) as kafka:
        url = kafka.create(table, 1)
        with following(cluster, table, url) as follower:
            follower.await_following()
            rename(cluster, table, "step", "stride").ok()
            kafka.send(table, 0, {"id": 1, "account": 1, "step": 1, "note": "one"})
            follower.until(lambda: sorted(table_rows(cluster, table)) == [(1, 1, 1, "one")])
            refused = drop(cluster, table, "note")
            assert refusal(refused) == (409, "breaks_follower")
            assert f"kafka:{table}" in refused.json()["detail"]
        with following(cluster, table, url, "--unknown-columns=ignore") as follower:
            follower.await_following()
            drop(cluster, table, "note").ok()
            kafka.send(table, 0, {"id": 2, "account": 1, "step": 2, "note": "two"})
            follower.until(lambda: sorted(table_rows(cluster, table)) == [(1, 1, 1), (2, 1, 2)])
        (tmp_path / "schema.json").write_text(json.dumps(NOTED))
        with following(cluster, table, url, "--copy-again", "--schema", tmp_path / "schema.json") as follower:
            follower.await_following()
            assert sorted(table_rows(cluster, table)) == [(1, 1, 1, "one"), (2, 1, 2, "two")]


def test_a_column_stays_bound_to_its_field_of_postgres(cluster: Cluster, server: Postgres, tmp_path: Path) -> None:
    definition = "create table $ (id int, account int, step int, note text, other int, primary key (account, id))"
    pair = Pair(cluster, server, definition=f"{definition}; insert into $ values (1, 1, 1, 'one', 10)")
    with pair.follow() as follower:
        follower.await_following()
        drop(cluster, pair.name, "note").ok()
        assert refusal(rename(cluster, pair.name, "step", "note")) == (409, "breaks_follower")
        rename(cluster, pair.name, "step", "other").ok()
        pair.run("alter table $ rename step to stage; insert into $ values (2, 1, 2, 'two', 20)")
        assert catches_up(cluster, pair.name, follower), follower.said()
        assert sorted(table_rows(cluster, pair.name)) == [(1, 1, 1), (2, 1, 2)]
    schema = {**MOVING, "columns": [*MOVING["columns"][:2], {"name": "other", "type": "string"}]}
    (tmp_path / "schema.json").write_text(json.dumps(schema))
    for flags in [], ["--schema", tmp_path / "schema.json"]:
        with pair.follow("--copy-again", *flags) as follower:
            follower.await_following()
        assert sorted(int(row[2]) for row in table_rows(cluster, pair.name)) == [1, 2]
