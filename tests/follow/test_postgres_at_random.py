"""Draws writes, migrations, restores and kills. Whenever the follower counts as current, the tables are equal."""

import random

import pytest
from harness import Cluster
from pairs import PLAIN, Pair, server
from servers import Postgres, noting

__all__ = ["server"]

# @ is a drawn number.
WRITES = [
    "insert into $ (id, account, step) select n, 0, @ from generate_series(@, 99, 7) n on conflict do nothing",
    "update $ set step = step + 1 where id % 3 = @ % 3",
    "update $ set account = (select max(account) + 1 from $) + account where id % 9 = @",
    "update $ set note = repeat('@', 3000) where id % 4 = @ % 4",
    "delete from $ where id % 10 = @",
]
UPKEEP = [
    "create index on $ (step)",
    "vacuum analyze $",
    "alter table $ drop other, add other int default @",
    "alter table $ alter step set default @",
    "create table if not exists $_empty@ partition of $ for values from (10@0) to (10@9)",
    "truncate $",
]
# Each of these may stop the follower.
MIGRATIONS = [
    "vacuum full $",
    "truncate $_1",
    "alter table $ alter step type bigint using step + @",
    "alter table $ alter other type bigint using @",
    "drop table $_2; create table $_2 partition of $ for values from (50) to (100)",
    """alter table $ detach partition $_1; delete from $_1;
    alter table $ attach partition $_1 for values from (0) to (50)""",
    "alter table $ rename note to x; update $ set step = @; alter table $ rename x to note",
    "alter table $ drop note, add note text default '@'",
]


@pytest.mark.parametrize("seed", range(3))
def test_the_table_equals_its_source_or_the_follower_stops(cluster: Cluster, server: Postgres, seed: int) -> None:
    definition = f"""{PLAIN} partition by range (id); alter table $ alter note set storage external;
        create table $_1 partition of $ for values from (0) to (50);
        create table $_2 partition of $ for values from (50) to (100)"""
    pair, draw = Pair(cluster, server, definition=definition), random.Random(seed)

    def run(statements: list[str], count: int) -> None:
        for statement in draw.choices(statements, k=count):
            print(drawn := statement.replace("@", str(draw.randrange(9))))
            pair.run(drawn)

    flags: list[str] = []
    for _ in range(8):
        with noting(server.describe), pair.follow(*flags) as first:
            assert pair.catches_up(first), first.said()
            with pair.follow() as follower:
                run(WRITES, 2)
                follower.await_following()
                print(event := draw.choice(["upkeep", "upkeep", "migration", "migration", "crash", "restore"]))
                if event == "restore":
                    server.take_snapshot()
                run(WRITES, 3)
                if is_killed := draw.random() < 0.5:
                    follower.kill()
                if event == "restore":
                    server.restore_snapshot()
                elif event == "crash":
                    server.stop()
                    server.start()
                else:
                    run(UPKEEP if event == "upkeep" else MIGRATIONS, 2)
                run(WRITES, 3)
                if is_killed:
                    follower.start()
                flags = [] if pair.catches_up(follower) else ["--copy-again"]
                if flags:
                    assert event in ("migration", "restore"), follower.said()
                    assert "--copy-again" in follower.failure()
