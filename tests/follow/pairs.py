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
        self.source = self.name  # What to compare the table with.

    def run(self, statements: str) -> None:
        self.server.run(statements.replace("$", self.name))

    def follow(self, *flags: object) -> contextlib.AbstractContextManager[Follower]:
        return following(self.cluster, self.name, self.server.url, *flags)

    def read(self, account: int) -> Any:
        return self.cluster.retrying("GET", f"/v1/tables/{self.name}/rows?key={account}").ok()

    def refusal(self, *flags: object) -> str:
        with self.follow(*flags) as follower:
            return follower.failure()

    def await_equal(self, follower: Follower) -> None:
        """For a follower that makes no further copy."""
        follower.await_following()
        expected = as_exact(self.schema, self.server.rows(self.source))
        follower.until(lambda: table_rows(self.cluster, self.name) == expected)

    def catches_up(self, follower: Follower) -> bool:
        """False if it stops first. The tables must be equal as soon as the lag says so."""
        if not catches_up(self.cluster, self.name, follower):
            return False
        assert table_rows(self.cluster, self.name) == as_exact(self.schema, self.server.rows(self.source))
        return True

    def check_copied(self, follower: Follower, cause: str = "") -> None:
        """It copies the table anew by itself."""
        assert self.catches_up(follower), follower.said()
        assert any(" anew, as " in line and cause in line for line in follower.said().splitlines()), follower.said()

    def check_broken(self, follower: Follower, cause: str, *flags: object, mend: str = "") -> None:
        """It stops, and keeps the rows until a new copy is asked for."""
        assert not self.catches_up(follower)
        assert cause in follower.failure()
        rows = table_rows(self.cluster, self.name)
        self.run(mend)
        with self.follow(*flags) as again:
            assert not self.catches_up(again)
            assert "--copy-again" in again.failure()
        assert table_rows(self.cluster, self.name) == rows
        with self.follow(*flags, "--copy-again") as mended:
            assert self.catches_up(mended), mended.said()

    def slots(self) -> list[str]:
        """Those that have a publication of the table, which each of a follower's own has."""
        return self.server.run(f"""select slot_name from pg_replication_slots
            join pg_publication_tables on pubname = slot_name and tablename = '{self.name}'""").split()

    def check_one_slot(self) -> None:
        """And one publication: no other of its feed is left."""
        (slot,) = self.slots()
        names = "select slot_name from pg_replication_slots union all select pubname from pg_publication"
        assert [name for name in self.server.run(names).split() if name.startswith(slot[:26])] == [slot, slot]


def migrated_unwatched(cluster: Cluster, server: Postgres, definition: str, migration: str, *flags: str) -> Pair:
    """`flags` are for the follower that makes the copy."""
    pair = Pair(cluster, server, definition=f"{definition}; {TWO_ROWS}")
    with pair.follow(*flags) as follower:
        follower.await_following()
    pair.run(migration)
    return pair


def spare_node(cluster: Cluster) -> int:
    """One that a follower needs only for the rows that it holds."""
    needed = {1, cluster.status()["catalog"]["leader"]}
    return next(n for n in cluster.ids if n not in needed and cluster.metric("source_lag_seconds", n) == 0)
