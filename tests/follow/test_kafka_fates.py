"""A seed draws what happens to a topic and to its follower. The table must end as the source, or the follower stop."""

import random
import signal
import time
from typing import Any

import pytest
from broker import Broker
from exports import table_rows
from harness import Cluster, eventually
from servers import catches_up, following
from small_tables import create
from test_debezium_events import KEY, noted, with_columns
from test_follow_kafka import UNCHANGED
from test_kafka_history import broker

__all__ = ["broker"]

LANES = 3


class Source:
    """A database behind Debezium. A row whose step is "bad" does not fit the table."""

    def __init__(self, broker: Broker, topic: str, draw: random.Random, placeholders: bool) -> None:
        self._broker, self._topic, self._draw, self._placeholders = broker, topic, draw, placeholders
        self._steps = 0
        self.rows: dict[int, dict[str, Any]] = {}
        self.states: set[tuple[Any, ...]] = set()
        self.url = self.make_topic()

    def make_topic(self) -> str:
        url = self._broker.create(self._topic, LANES, policy="compact")
        for number, row in self.rows.items():
            self._send(number, {"op": "r", "after": row})
        return url

    def change(self, count: int) -> None:
        for _ in range(count):
            self._steps += 1
            number, luck = self._draw.randrange(12), self._draw.random()
            if number in self.rows and luck < 0.2:
                self._send(number, {"op": "d", "before": self.rows.pop(number)})
                self._send(number, None)
            elif number in self.rows and luck < 0.6:
                self._update(number, self._steps, None)
            elif luck < 0.9:
                self._update(number, self._steps, f"text {self._steps}")
            else:
                for step, note in [("bad", f"text {self._steps}"), (self._steps, None), (self._steps, "mended")]:
                    self._update(number, step, note)

    def _update(self, number: int, step: object, note: str | None) -> None:
        row = self.rows[number] = noted(number, step, note or self.rows[number]["note"])
        self.states.add(tuple(row.values()))
        self._send(number, {"op": "u", "after": {**row, "note": UNCHANGED} if self._placeholders and not note else row})

    def _send(self, number: int, value: Any) -> None:
        self._broker.topics[self._topic][number % LANES].add(value, {**KEY, "id": number})


@pytest.mark.parametrize("seed", range(2))
def test_the_table_ends_as_the_source(cluster: Cluster, broker: Broker, seed: int) -> None:
    draw, placeholders = random.Random(seed), seed % 2 == 1
    table = create(cluster, with_columns(note="string"))
    source = Source(broker, table, draw, placeholders)
    with following(cluster, table, source.url, "--rejects=/dev/null") as follower:
        for fate in draw.sample(["kill", "takeover", "compaction", "new topic"] * 2, 8):
            source.change(40)
            follower.await_following()
            time.sleep(draw.uniform(0, 0.2))
            if fate == "takeover":
                earlier = follower.process
                earlier.send_signal(signal.SIGSTOP)
                follower.start()
                follower.await_following()
                earlier.send_signal(signal.SIGCONT)
                assert eventually(earlier.poll) == 1
            elif fate != "new topic":
                follower.kill()
            with broker.lock:
                if fate == "new topic":
                    source.make_topic()
                source.change(draw.randrange(300))
                for log in broker.topics[table] if fate == "compaction" else []:
                    log.compact()
            if fate in ("kill", "compaction"):
                follower.start()
            if not catches_up(cluster, table, follower):
                assert fate == "new topic" or (fate == "compaction" and placeholders), follower.said()
                assert set(table_rows(cluster, table)) <= source.states
                cluster.cli("follow", table, source.make_topic(), "--end")
                cluster.retrying("DELETE", f"/v1/tables/{table}/rows?key=7").ok()
                follower.start()
                assert catches_up(cluster, table, follower), follower.said()
            assert set(table_rows(cluster, table)) == {tuple(row.values()) for row in source.rows.values()}, fate
