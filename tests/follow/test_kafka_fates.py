"""A seed draws what happens to a topic of Debezium, its follower and the nodes. The table must end as the source.

KAFKA_SEEDS=FIRST-END runs other seeds."""

import itertools
import os
import random
import signal
import time
from collections.abc import Callable
from typing import Any

import pytest
from broker import Broker
from conftest import StartCluster
from harness import Cluster, eventually
from relay import relay
from servers import Follower, catches_up, following
from small_tables import create
from test_debezium_events import with_columns
from test_follow_kafka import FULL, UNCHANGED
from test_kafka_history import broker

__all__ = ["broker"]

SEEDS = range(*map(int, os.environ.get("KAFKA_SEEDS", "0-3").split("-")))
MIRROR = with_columns(note="string")
Row = dict[str, Any]


class Source:
    """A database with the full identity behind Debezium. A row whose note is a list does not fit the table."""

    def __init__(self, broker: Broker, topic: str, draw: random.Random, lanes: int) -> None:
        self._broker, self._topic, self._draw, self._lanes = broker, topic, draw, lanes
        self._steps = itertools.count(1)
        self._sent: list[tuple[Row | None, Any]] = []
        self._rows: dict[int, Row] = {}
        self.states: set[tuple[Any, ...]] = set()
        self.url = self.make_topic()

    def expected(self) -> set[tuple[Any, ...]]:
        return {tuple(row.values()) for row in self._rows.values() if isinstance(row["note"], str)}

    def make_topic(self) -> str:
        url = self._broker.create(self._topic, self._lanes, policy="compact")
        self._sent.clear()
        for row in self._rows.values():
            self._send(row, {"op": "r", "after": row})
        return url

    def change(self, count: int, leaves_bad_rows: bool = True) -> None:
        for _ in range(count):
            number, luck = self._draw.randrange(12), self._draw.random()
            if number in self._rows and luck < 0.3:
                self._delete(number)
            if luck > 0.2:  # After a delete, this is how a move is sent.
                self._put(number, ["bad"] if luck > 0.9 else None if luck > 0.6 else f"text {luck}")
            if luck > 0.9 and not leaves_bad_rows:
                self._put(number, "mended")

    def truncate(self) -> None:
        self._rows.clear()
        self._send(None, {"op": "t", "source": {}})

    def repeat(self) -> None:
        """A connector that restarts sends all again from some event on."""
        start = self._draw.randrange(max(len(self._sent) - 60, 0), len(self._sent))
        for row, event in self._sent[start:]:
            self._send(row, event)

    def _delete(self, number: int) -> None:
        row = self._rows.pop(number)
        self._send(row, {"op": "d", "before": row})

    def _put(self, number: int, note: object) -> None:
        before = self._rows.get(number)
        keeps_note = note is None and before is not None and isinstance(before["note"], str)
        row = self._rows[number] = {
            "id": number,
            "account": before["account"] if before else self._draw.randrange(40),
            "step": next(self._steps),
            "note": before["note"] if before and keeps_note else note or "",
        }
        self.states |= self.expected()
        after = {**row, "note": UNCHANGED} if keeps_note else row
        self._send(row, {"op": "u" if before else "c", "before": before, "after": after})

    def _send(self, row: Row | None, event: Any) -> None:
        self._sent.append((row, event))
        key = row and {"id": row["id"], "account": row["account"]}
        log = self._broker.topics[self._topic][(row["id"] + row["account"]) % self._lanes if row else 0]
        for value in [event, None] if event["op"] == "d" else [event]:
            log.add(value, key)


class Ambush:
    """Strikes at a request to come, which then either reaches the cluster or does not."""

    def __init__(self) -> None:
        self._left = 0
        self._strike: Callable[[], object] = lambda: None
        self._delivers = True

    def lay(self, requests: int, strike: Callable[[], object], delivers: bool = True) -> None:
        self._strike, self._delivers, self._left = strike, delivers, requests

    def has_struck(self) -> bool:
        return self._left == 0

    def admit(self, *_: object) -> bool:
        if self._left != 1:
            self._left = max(self._left - 1, 0)
            return True
        self._strike()
        self._left = 0
        return self._delivers


def rows_of(cluster: Cluster, table: str) -> set[tuple[Any, ...]]:
    """One call, which unlike an export goes on through a swap."""
    query = f"select id, account, step, note, count(*) as copies from {table} group by id, account, step, note"
    rows = cluster.retrying("POST", "/v1/query", {"sql": query}).ok()["rows"]
    assert all(row.pop("copies") == 1 for row in rows)
    return {tuple(row.values()) for row in rows}


def take_over(follower: Follower) -> None:
    earlier = follower.process
    earlier.send_signal(signal.SIGSTOP)
    follower.start()
    follower.await_following()
    earlier.send_signal(signal.SIGCONT)
    assert eventually(earlier.poll) == 1


@pytest.mark.parametrize("seed", SEEDS)
def test_the_table_ends_as_the_source(start_cluster: StartCluster, broker: Broker, seed: int) -> None:
    cluster, draw, ambush = start_cluster(), random.Random(seed), Ambush()
    has_versions, lanes = [(False, 1), (False, 3), (True, 3)][seed % 3]
    table = create(cluster, {**MIRROR, "version_by": "step"} if has_versions else MIRROR)
    source = Source(broker, f"fates-{seed}", draw, lanes)
    fates = ["kill", "node", "takeover", "compaction", "repeat", "ambush"]
    fates += ["repeat"] if has_versions else ["new topic"]
    with relay(cluster, ambush.admit) as url:
        command = [source.url, FULL, "--rejects=/dev/null", "--url", url, "--token", cluster.token]
        with following(cluster, table, *command) as follower:
            for turn, fate in enumerate(draw.sample(fates, len(fates))):
                source.change(40, not has_versions)
                follower.await_following()
                time.sleep(draw.uniform(0, 0.2))
                if fate == "compaction" and has_versions:  # As under a min.compaction.lag.ms above the lag.
                    assert catches_up(cluster, table, follower), follower.said()
                if fate in ("kill", "compaction", "new topic"):
                    follower.kill()
                with broker.lock:
                    if fate == "ambush":
                        ambush.lay(draw.randrange(1, 14), follower.process.kill, delivers=draw.random() < 0.5)
                    if fate == "new topic":
                        source.make_topic()
                    for log in broker.topics[f"fates-{seed}"] if fate == "compaction" else []:
                        log.compact()
                    if lanes == 1 and (fate == "ambush" or draw.random() < 0.4):
                        source.truncate()
                    source.change(draw.randrange(1, 300), not has_versions)
                    if fate == "repeat":
                        source.repeat()
                    for log in broker.topics[f"fates-{seed}"] if fate == "compaction" and not has_versions else []:
                        log.compact()
                if fate == "takeover":
                    take_over(follower)
                if fate == "node":
                    node = draw.choice(cluster.ids)
                    cluster.kill(node)
                    cluster.start(node)
                if fate == "ambush":
                    eventually(ambush.has_struck)
                if fate == "new topic":
                    has_stored = turn > 0 or rows_of(cluster, table)  # If not, any topic is as good as the first.
                    follower.start()
                    if has_stored or not catches_up(cluster, table, follower):
                        assert "made again" in follower.failure()
                        assert rows_of(cluster, table) <= source.states
                    else:
                        assert rows_of(cluster, table) == source.expected()
                    with following(cluster, table, *command, "--copy-again") as copier:
                        copier.await_following()
                    assert rows_of(cluster, table) == source.expected()
                if fate in ("kill", "compaction", "ambush", "new topic"):
                    follower.kill()
                    follower.start()
                assert catches_up(cluster, table, follower), follower.said()
                assert rows_of(cluster, table) == source.expected(), fate


@pytest.mark.parametrize(
    ("cause", "victim"),
    [("--copy-again", "follower"), *(("truncation", each) for each in ("follower", "node", "stage", "delete"))],
)
def test_a_swap_is_whole_wherever_it_is_struck(
    start_cluster: StartCluster, broker: Broker, cause: str, victim: str
) -> None:
    cluster, ambush = start_cluster(), Ambush()
    table = create(cluster, MIRROR)
    source = Source(broker, table, random.Random(0), lanes=1)
    source.change(40)
    arguments = [source.url, FULL, "--rejects=/dev/null"]
    with following(cluster, table, *arguments) as follower:
        assert catches_up(cluster, table, follower)
    seen: list[str] = []

    def admit(method: str, path: str, _body: bytes) -> bool:
        if ("/stages" in path or seen) and "/sweeps" not in path:  # From the stage's beginning. A sweep only reads.
            seen.append(f"{method} {path}")
            return ambush.admit()
        return True

    def kill_follower() -> None:
        follower.process.kill()

    def void_stage() -> None:
        if stage := cluster.retrying("GET", f"/v1/tables/{table}").headers.get("tallyhost-stage"):
            cluster.retrying("DELETE", f"/v1/tables/{table}/stages/{stage}").ok()

    def delete_beside_stage() -> None:
        cluster.retrying("DELETE", f"/v1/tables/{table}/rows?key=-1").ok()

    def restart_node() -> None:
        cluster.kill(node := cluster.status()["catalog"]["leader"])
        cluster.start(node)

    strikes = {"follower": kill_follower, "node": restart_node, "stage": void_stage, "delete": delete_beside_stage}
    with relay(cluster, admit) as url:
        relayed = [*arguments, "--url", url, "--token", cluster.token, *([cause] if cause == "--copy-again" else [])]
        for step in itertools.count(1):
            before = rows_of(cluster, table)
            source.truncate()
            if cause == "--copy-again":
                source.change(40)
                source.make_topic()
            seen.clear()
            ambush.lay(step, strikes[victim])
            with following(cluster, table, *relayed) as follower:
                eventually(ambush.has_struck)
                has_swapped = any("swap" in request for request in seen[: step - 1])
                assert rows_of(cluster, table) in (before, source.expected()), seen
                if victim == "follower":
                    follower.kill()
                    follower.start()
                follower.await_following()
                source.change(40)
                assert catches_up(cluster, table, follower), follower.said()
            assert rows_of(cluster, table) == source.expected(), seen
            if has_swapped:
                break
