"""What the tests of following PostgreSQL share."""

import contextlib
from collections.abc import Iterator
from typing import Any

import pytest
from exports import as_exact, table_rows
from feeds import MOVING
from harness import Cluster
from servers import Follower, Postgres, catches_up, following
from small_tables import create

PLAIN = "create table $ (id int, account int, step int, note text, other int, primary key (account, id))"
PARTITIONED = f"""{PLAIN} partition by range (id); create table $_old partition of $ for values from (0) to (5);
    create table $_new partition of $ for values from (5) to (50);
    create table $_next partition of $ for values from (50) to (100)"""
IGNORE = "--unknown-columns=ignore"  # A source that has `other` and lacks `note` looks misspelled.
TWO_ROWS = "insert into $ (id, account, step) values (1, 1, 1), (6, 1, 1)"
NOTED = {**MOVING, "columns": [*MOVING["columns"], {"name": "note", "type": "string", "nullable": True}]}


@pytest.fixture(scope="module")
def server() -> Iterator[Postgres]:
    with contextlib.closing(Postgres()) as running:
        yield running


class Pair:
    """A table here, and one of the same name there."""

    def __init__(
        self, cluster: Cluster, server: Postgres, schema: dict[str, Any] = NOTED, definition: str = ""
    ) -> None:
        self.cluster, self.server, self.schema, self.name = cluster, server, schema, create(cluster, schema)
        usual = """create table $ (id int primary key, account int not null, step int, note text);
            alter table $ replica identity full"""
        self.run(definition or usual)

    def run(self, statements: str) -> None:
        self.server.run(statements.replace("$", self.name))

    def follow(self, *flags: object) -> contextlib.AbstractContextManager[Follower]:
        return following(self.cluster, self.name, self.server.url, *flags)

    def refusal(self, *flags: object) -> str:
        with self.follow(*flags) as follower:
            return follower.failure()

    def await_equal(self, follower: Follower) -> None:
        expected = as_exact(self.schema, self.server.rows(self.name))
        follower.until(lambda: table_rows(self.cluster, self.name) == expected)

    def catches_up(self, follower: Follower) -> bool:
        """False if it stops first. The tables must be equal as soon as the lag says so."""
        if not catches_up(self.cluster, self.name, follower):
            return False
        assert table_rows(self.cluster, self.name) == as_exact(self.schema, self.server.rows(self.name))
        return True

    def check_broken(self, follower: Follower, cause: str, *flags: object, mend: str = "") -> None:
        """It stops, and stays stopped until a new copy."""
        assert not self.catches_up(follower)
        assert cause in follower.failure()
        self.run(mend)
        with self.follow(*flags) as again:
            assert not self.catches_up(again)
            assert "--copy-again" in again.failure()
        with self.follow(*flags, "--copy-again") as mended:
            assert self.catches_up(mended), mended.said()


def migrated_unwatched(cluster: Cluster, server: Postgres, definition: str, migration: str, *flags: str) -> Pair:
    """`flags` are for the follower that makes the copy."""
    pair = Pair(cluster, server, definition=f"{definition}; {TWO_ROWS}")
    with pair.follow(*flags) as follower:
        follower.await_following()
    pair.run(migration)
    return pair
