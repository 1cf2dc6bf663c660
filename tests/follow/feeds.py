"""A source of each kind that changes at random and knows what its table should hold, and the faults to add."""

import json
import random
import signal
import subprocess
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from exports import table_rows
from harness import Cluster
from servers import Follower, Kafka, Postgres, following, report_of

MOVING: dict[str, Any] = {
    "columns": [{"name": name, "type": "int64"} for name in ("id", "account", "step")],
    "partition_by": "account",
    "primary_key": ["account", "id"],
}
# Here a row that is applied twice is stored twice.
NUMBERED: dict[str, Any] = {
    "columns": MOVING["columns"] + [{"name": name, "type": "int64"} for name in ("_row", "_digest")],
    "partition_by": "account",
    "primary_key": ["account", "_row", "_digest"],
}
ACCOUNTS = 1000
MARKED = -1  # The account of the row that mark() changes.
Row = tuple[int, int, int]


class Feed:
    """Every change gives its row a greater `step`. A tenth of the changes delete a row, and a fifth move one."""

    schema = MOVING
    arguments: list[str]

    def __init__(self, table: str, seed: int, ids: int) -> None:
        self.table, self._draw, self._ids = table, random.Random(seed), ids
        self._rows: dict[int, Row] = {}
        self.steps = 0

    def change(self, count: int) -> None:
        changes = []
        for _ in range(count):
            self.steps += 1
            number = self.steps if self.schema is NUMBERED else int(self._ids * self._draw.random() ** 3)
            before, luck = self._rows.pop(number, None), self._draw.random()
            if not before or luck > 0.1:
                account = before[1] if before and luck > 0.3 else self._draw.randrange(ACCOUNTS)
                self._rows[number] = (number, account, self.steps)
            changes.append((before, self._rows.get(number)))
        self._send(changes)

    def mark(self) -> int:
        self.steps += 1
        before, self._rows[MARKED] = self._rows.get(MARKED), (MARKED, MARKED, self.steps)
        self._send([(before, self._rows[MARKED])])
        return self.steps

    def expected(self) -> list[Row]:
        return sorted(self._rows.values())

    def crash(self) -> None:
        raise NotImplementedError

    def _send(self, changes: list[tuple[Row | None, Row | None]]) -> None:
        raise NotImplementedError


class PostgresFeed(Feed):
    def __init__(self, server: Postgres, table: str, seed: int, ids: int) -> None:
        super().__init__(table, seed, ids)
        self._server, self.arguments = server, [server.url]
        server.run(f"""
            create table {table} (id int primary key, account int not null, step int not null);
            alter table {table} replica identity full;
            create procedure change_{table}(changes int[]) language plpgsql as $$ declare c int[]; begin
              foreach c slice 1 in array changes loop
                if c[3] = 0 then delete from {table} where id = c[1];
                else insert into {table} values (c[1], c[2], c[3])
                  on conflict (id) do update set account = c[2], step = c[3]; end if;
                if c[3] % 20 = 1 then commit; end if;
              end loop; end $$""")

    def expected(self) -> list[Row]:
        return sorted((row["id"], row["account"], row["step"]) for row in self._server.rows(self.table))

    def crash(self) -> None:
        self._server.stop()
        self._server.start()

    def _send(self, changes: list[tuple[Row | None, Row | None]]) -> None:
        rows = json.dumps([after or (before and before[0], 0, 0) for before, after in changes])
        self._server.run(f"call change_{self.table}('{rows.translate(str.maketrans('[]', '{}'))}')")


def as_object(row: Row | None) -> dict[str, int] | None:
    return dict(zip(("id", "account", "step"), row, strict=True)) if row else None


class KafkaFeed(Feed):
    """Debezium's envelopes, or plain rows for a table without a key."""

    def __init__(self, server: Kafka, table: str, seed: int, ids: int, schema: dict[str, Any], partitions: int) -> None:
        super().__init__(table, seed, ids)
        self._server, self._partitions, self.schema = server, partitions, schema
        self.arguments = [server.create(table, partitions), "--replica-identity=full"]

    def crash(self) -> None:
        self._server.stop()
        time.sleep(0.3)
        self._server.start()

    def _send(self, changes: list[tuple[Row | None, Row | None]]) -> None:
        for before, after in changes:
            operation = "c" if not before else "u" if after else "d"
            envelope = {"op": operation, "before": as_object(before), "after": as_object(after)}
            partition = next(row[0] for row in (before, after) if row) % self._partitions
            self._server.send(self.table, partition, envelope if self.schema is MOVING else envelope["after"])
        self._server.flush()


class FolderFeed(Feed):
    """A log that is written in pieces that end anywhere. At a crash it is packed, and the next one begins."""

    def __init__(self, folder: Path, table: str, seed: int, ids: int, schema: dict[str, Any]) -> None:
        super().__init__(table, seed, ids)
        folder.mkdir()
        self._log, self.schema = folder / "events-000000000.ndjson", schema
        self.arguments = [str(folder)]
        self._stored: dict[tuple[int, int], Row] = {}  # A file neither deletes nor moves a row.

    def expected(self) -> list[Row]:
        return sorted(self._stored.values())

    def crash(self) -> None:
        if self._log.exists():
            last, self._log = self._log, self._log.with_name(f"events-{self.steps:09}.ndjson")
            subprocess.run(["gzip", last], check=True)

    def _send(self, changes: list[tuple[Row | None, Row | None]]) -> None:
        rows = [after for _, after in changes if after]
        self._stored |= {row[:2]: row for row in rows}
        text = "".join(json.dumps(as_object(row)) + "\n" for row in rows)
        for part in (text[: len(text) // 3], text[len(text) // 3 :]):
            with self._log.open("a") as log:
                log.write(part)
            time.sleep(0.002)


def stored(cluster: Cluster, table: str) -> list[tuple[int, ...]]:
    return sorted(row[:3] for row in table_rows(cluster, table))


class Nemesis:
    def __init__(self, cluster: Cluster, feed: Feed, follower: Follower, seed: int) -> None:
        self._cluster, self._feed, self._follower, self._draw = cluster, feed, follower, random.Random(seed)
        self.source_lock = threading.Lock()
        self._seen: dict[tuple[int, ...], int] = {}

    def run(self, rounds: int) -> None:
        """Each round has each fault once."""
        faults: list[Callable[[], None]] = [self._kill_follower, self._pause_follower, self._crash_source]
        faults += [self._kill_node, self._kill_follower_behind_a_paused_node]
        for fault in self._draw.sample(faults * rounds, len(faults) * rounds):
            self._linger()
            fault()
            self._check_that_no_row_goes_back()

    def _linger(self) -> None:
        time.sleep(self._draw.uniform(0.1, 1))

    def _check_that_no_row_goes_back(self) -> None:
        assert self._follower.process.poll() is None, self._follower.said()
        rows = {row[:2]: row[2] for row in stored(self._cluster, self._feed.table)}
        assert [key for key, step in rows.items() if step < self._seen.get(key, 0)] == []
        self._seen |= rows

    def _kill_follower(self) -> None:
        self._follower.kill()
        self._follower.start()
        self._follower.await_following()

    def _pause_follower(self) -> None:
        earlier = self._follower.process
        earlier.send_signal(signal.SIGSTOP)
        try:
            self._follower.start()
            self._follower.await_following()
            self._linger()
            earlier.send_signal(signal.SIGCONT)
            self._follower.until(lambda: earlier.poll() is not None)
            assert earlier.returncode == 1
        finally:
            earlier.kill()

    def _crash_source(self) -> None:
        with self.source_lock:
            self._feed.crash()

    def _kill_node(self) -> None:
        node = self._draw.choice(self._cluster.ids)
        self._cluster.kill(node)
        self._linger()
        self._cluster.start(node)

    def _kill_follower_behind_a_paused_node(self) -> None:
        self._kill_follower()  # So that it sends through the first node.
        self._cluster.pause(1)
        self._linger()
        self._kill_follower()
        self._linger()
        self._check_that_no_row_goes_back()
        self._cluster.resume(1)


def run_under_faults(cluster: Cluster, feed: Feed, seed: int, rate: int, rounds: int) -> float:
    """Fails unless the table ends equal to the source. Gives the changes a second that were made meanwhile."""
    cluster.create_table(feed.table, feed.schema)
    feed.change(rate)
    with following(cluster, feed.table, *feed.arguments) as follower, ThreadPoolExecutor() as threads:
        follower.await_following()
        nemesis, done, start = Nemesis(cluster, feed, follower, seed), threading.Event(), time.monotonic()

        def write() -> None:
            while not done.wait(feed.steps / rate - 1 - (time.monotonic() - start)):
                with nemesis.source_lock:
                    feed.change(rate // 10)
                time.sleep(0.001)  # The lock is not fair.

        writer = threads.submit(write)
        try:
            nemesis.run(rounds)
        finally:
            done.set()
        writer.result()
        achieved, expected = (feed.steps - rate) / (time.monotonic() - start), feed.expected()
        written = time.time()
        follower.until(lambda: time.time() - report_of(cluster, feed.table).get("lag_us", 1e18) / 1e6 > written)
        assert stored(cluster, feed.table) == expected
        follower.stop()
    return achieved
