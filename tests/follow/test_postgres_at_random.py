"""Draws writes, upkeep, migrations, restores and kills. One command keeps the table equal to its source.

TALLYHOST_TEST_SEEDS, such as "7 8 9", names other seeds.
"""

import contextlib
import os
import random
import signal
import threading
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from itertools import takewhile

import pytest
from conftest import StartCluster
from exports import table_rows
from harness import PATIENCE_S, Cluster, Response, eventually
from pairs import NOTED, PLAIN, Pair, server
from relay import relay
from servers import Follower, Postgres, noting

__all__ = ["server"]

SEEDS = [int(seed) for seed in os.environ.get("TALLYHOST_TEST_SEEDS", "0 1 2").split()]
SCHEMA = {**NOTED, "columns": [*NOTED["columns"], {"name": "kind", "type": "string"}]}
TABLE = "create type $_kind as enum ('a', 'b');" + PLAIN.replace("other int", "other int, kind $_kind default 'a'")
LONG = "alter table $ alter note set storage external, replica identity full"


def partition(name: str, bounds: str) -> str:
    return f"""begin; create table if not exists {name} partition of $ for values {bounds};
        alter table {name} replica identity full; commit;"""


FIRST, SECOND = partition("$_1", "from (0) to (50)"), partition("$_2", "from (50) to (100)")
# @ is a drawn digit, and # a number that is never drawn again.
WRITES = [
    "insert into $ (id, account, step) select n, 0, @ from generate_series(@, 99, 7) n on conflict do nothing",
    "update $ set step = step + 1 where id % 3 = @ % 3",
    "update $ set account = (select max(account) + 1 from $) + account where id % 9 = @",
    "update $ set note = repeat('@', 3000) where id % 4 = @ % 4",
    "update $ set kind = enum_last(kind) where id % 5 = @ % 5",
    "delete from $ where id % 10 = @",
]
UPKEEP = [
    "create index on $ (step)",
    "reindex table $",
    "reindex table concurrently $",
    "vacuum (freeze, analyze) $",
    "vacuum full $",
    "truncate $",
]
MIGRATIONS = [
    "alter table $ drop other, add other int default @",
    "alter table $ alter step set default @",
    "alter table $ alter step type bigint using step + @",
    "alter table $ alter other type bigint using @",
    "alter table $ rename note to x; update $ set step = @; alter table $ rename x to note",
    "alter table $ rename to $_x; update $_x set step = @; alter table $_x rename to $",
    "alter type $_kind add value 'k#'",
    "alter type $_kind rename value 'a' to 'x'; alter type $_kind rename value 'b' to 'a'; "
    "alter type $_kind rename value 'x' to 'b'",
    "alter table $ drop constraint $_pkey, add primary key (account, id)",
]
PRUNING = "truncate $_1"  # It erases history unless that partition is empty.
OF_PARTITIONS = [
    partition("$_#", "from (#0) to (#9)") + "insert into $ (id, account, step) values (#1, 0, @)",
    """begin; create table $_# (like $ including defaults); alter table $_# replica identity full;
    insert into $_# (id, account, step) values (#1, 0, @);
    alter table $ attach partition $_# for values from (#0) to (#9); commit""",
    """begin; alter table $ detach partition $_1; update $_1 set step = @;
    alter table $ attach partition $_1 for values from (0) to (50); commit""",
    PRUNING,
    "vacuum full $_2",
]
ERASING = ["alter table $ drop note, add note text default '@', alter note set storage external"]
DROPPING = f"drop table $_2; {SECOND}"  # Likewise.
# Each strikes at one request of a copy.
FAULTS = ["killed before", "killed after", "killed, and it lands late", "answer lost", "node killed"]


class Nemesis:
    """Stands between a follower and the cluster. It counts the requests from the beginning of a stage on."""

    def __init__(self, cluster: Cluster) -> None:
        self._cluster = cluster
        self.requests: list[Callable[[], Response]] = []
        self._plan: tuple[Follower, str, int, int] | None = None
        self._step = -1
        self._struck: tuple[str, int, Callable[[], Response]] | None = None
        self._striking = threading.Lock()  # A kill that is still under way would stop the node that mend() starts.
        self.has_struck = threading.Event()

    def plan(self, follower: Follower, fault: str, step: int, node: int) -> None:
        self._plan, self._step = (follower, fault, step, node), -1
        self.has_struck.clear()

    def admit(self, method: str, path: str, _body: bytes) -> bool:
        with self._striking:
            return self._strike_if_due(method, path)

    def _strike_if_due(self, method: str, path: str) -> bool:
        if self._plan is None or path.startswith("/v1/cluster") or (self._step < 0 and "/stage" not in path):
            return True
        self._step += 1
        follower, fault, step, node = self._plan
        if self._step < step:
            return True
        print(f"{fault}: {method} {path}")
        request = next(one for one in reversed(self.requests) if one.args[:2] == (method, path))
        self._plan, self._struck = None, (fault, node, request)
        if fault == "node killed":
            self._cluster.kill(node)
        elif fault == "answer lost":
            request()
        else:
            follower.process.kill()
        self.has_struck.set()
        if fault == "answer lost":
            raise ConnectionAbortedError
        return fault in ("killed after", "node killed")

    def mend(self, follower: Follower) -> None:
        """Ends the plan, and starts what it has killed."""
        with self._striking:
            self._plan, (fault, node, request), self._struck = None, self._struck or ("", 0, None), None
        if fault == "node killed":
            self._cluster.start(node)
        elif fault.startswith("killed"):
            follower.kill()
            follower.start()
        if request and "late" in fault:
            eventually(follower.said)  # It may have stopped, which the caller judges.
            request()


@contextlib.contextmanager
def following_behind(pair: Pair, nemesis: Nemesis) -> Iterator[Follower]:
    with (
        relay(pair.cluster, nemesis.admit, nemesis.requests) as url,
        pair.follow("--url", url, "--token", pair.cluster.token) as follower,
    ):
        yield follower


@pytest.mark.parametrize("fault", FAULTS)
def test_a_fault_at_any_step_of_a_copy_shows_no_half(start_cluster: StartCluster, server: Postgres, fault: str) -> None:
    pair, done = Pair(start_cluster(partitions=4), server), threading.Event()
    pair.run("insert into $ select n, n, 0 from generate_series(1, 50) n")
    query = {"sql": f"select count(*) as n, min(step) as least, max(step) as most from {pair.name}"}

    def read() -> None:
        last = 0
        while not done.wait(0.01):
            (row,) = pair.cluster.retrying("POST", "/v1/query", query, node=1).ok()["rows"]
            assert row["n"] == 50 and last <= row["least"] == row["most"], row
            last = row["most"]

    nemesis = Nemesis(pair.cluster)
    with following_behind(pair, nemesis) as follower, ThreadPoolExecutor() as pool, contextlib.ExitStack() as ending:
        follower.await_following()
        reader = pool.submit(read)
        ending.callback(done.set)
        for step in range(100):
            nemesis.plan(follower, fault, step, node=2 + step % 2)
            before = follower.said().count("Following")
            pair.run("alter table $ alter step type int using step + 1")
            assert nemesis.has_struck.wait(PATIENCE_S), follower.said()
            was_over = follower.said().count("Following") > before
            nemesis.mend(follower)
            assert pair.catches_up(follower), follower.said()
            pair.check_one_slot()
            if was_over:
                break
        assert 5 < step < 99
        done.set()
        reader.result()


@pytest.mark.parametrize("seed", SEEDS)
def test_the_table_equals_its_source_or_the_follower_stops(
    start_cluster: StartCluster, server: Postgres, seed: int
) -> None:
    is_partitioned, draw, numbers = seed % 3 != 2, random.Random(seed), iter(range(100, 1000))
    definition = f"{TABLE} partition by range (id); {LONG}; {FIRST} {SECOND}" if is_partitioned else f"{TABLE}; {LONG}"
    pair = Pair(start_cluster(partitions=4), server, SCHEMA, definition)
    harmless = {"upkeep": UPKEEP, "migration": MIGRATIONS + OF_PARTITIONS * is_partitioned}
    ran: list[str] = []  # In this round, but for the pruning or dropping of an empty partition.

    def run(statements: list[str], count: int) -> None:
        for statement in draw.choices(statements, k=count):
            print(drawn := statement.replace("@", str(draw.randrange(9))).replace("#", str(next(numbers))))
            part = {PRUNING: 1, DROPPING: 2}.get(drawn)
            if not part or server.run(f"select 1 from {pair.name}_{part} limit 1"):
                ran.append(drawn)
            pair.run(drawn)

    def happen(event: str) -> None:
        if event == "restore":
            server.restore_snapshot()
        elif event == "restart":
            server.stop(draw.choice([signal.SIGINT, signal.SIGQUIT]))
            server.start()
        elif event == "erasure":
            run(ERASING + [DROPPING] * is_partitioned, 1)
        else:
            run(harmless[event], 2)

    nemesis = Nemesis(pair.cluster)
    with noting(server.describe), following_behind(pair, nemesis) as follower:
        follower.await_following()
        for _ in range(8):
            events = draw.choices([*harmless, "restart", "erasure", "restore"], [6, 8, 3, 1, 1], k=2)
            print(events)
            ran.clear()
            if "restore" in events:
                server.take_snapshot()
            run(WRITES, 3)
            if is_killed := draw.random() < 0.3:
                follower.kill()
            for event in events:
                if not is_killed:
                    nemesis.plan(follower, draw.choice(FAULTS), draw.randrange(14), draw.choice([2, 3]))
                happen(event)
                run(WRITES, 2)
                if not is_killed:
                    nemesis.has_struck.wait(1)
                    run(WRITES, 1)
                    nemesis.mend(follower)
            if is_killed:
                follower.start()
            is_current = pair.catches_up(follower)
            is_pruned = not is_current and PRUNING in ran and "rows have gone" in follower.failure()
            is_dropped = (
                not is_current and events == ["erasure", "restore"] and "has been dropped" in follower.failure()
            )
            is_pruned |= not is_current and DROPPING in ran and "dropped or detached" in follower.failure()
            if is_dropped or (is_pruned and ("restore" in events or "truncate $" in ran)):
                rows = table_rows(pair.cluster, pair.name)  # The later event may have undone what stopped it.
                follower.kill()
                follower.start()
                is_current = pair.catches_up(follower)
                assert is_current or table_rows(pair.cluster, pair.name) == rows
            if not is_current:
                assert is_pruned or {"erasure", "restore"} & set(events), follower.said()
                assert "--copy-again" in follower.failure()
                rows = table_rows(pair.cluster, pair.name)
                assert "--copy-again" in pair.refusal()
                assert table_rows(pair.cluster, pair.name) == rows
                with pair.follow("--copy-again") as mended:
                    mended.await_following()
                follower.kill()
                follower.start()
                assert pair.catches_up(follower), follower.said()
            else:
                since_truncation = takewhile(lambda one: one != "truncate $", reversed(ran))
                has_erased = any("drop note" in one for one in ran) or DROPPING in since_truncation
                assert not has_erased or "restore" in events, follower.said()
            pair.check_one_slot()
