"""The episodes in which nodes come and go: by plan, several at once, or by dying for good."""

import functools
import random
import signal
import time
from collections.abc import Callable
from typing import Any

from .client import Client
from .local_cluster import LocalCluster, Node

PATIENCE_S = 120


class Reshaper:
    def __init__(
        self,
        cluster: LocalCluster,
        client: Client,
        draw: random.Random,
        disturb: Callable[[], None],
        await_health: Callable[[], bool],
    ) -> None:
        self._cluster = cluster
        self._client = client
        self._random = draw
        self._disturb = disturb
        self._await_health = await_health

    def swap_node(self) -> None:
        self._swap([self._random.choice(self._nodes())])

    def swap_two_nodes(self) -> None:
        self._swap(self._random.sample(self._nodes(), 2))

    def _swap(self, olds: list[Node]) -> None:
        for _ in olds:
            self._add()
        self._disturb()
        if not self._await_health():
            return
        drained = [old for old in olds if self._drain(old)]
        self._disturb()
        if self._await_health():
            for old in drained:
                self._discard(old, signal.SIGTERM)

    def lose_node(self) -> None:
        """A machine dies for good, and the operator drains it."""
        old = self._random.choice(self._nodes())
        self._add()
        if self._await_health():
            self._bury(old)

    def lose_newcomer(self) -> None:
        """It dies for good while replicas move to it."""
        new = self._add()
        if self._await(lambda state: any(new.id in group["replicas"] for group in state["partitions"])):
            self._bury(new)

    def replace_disks_while_moving(self) -> None:
        """While a new node takes replicas, each disk goes as soon as the cluster names no problem."""
        nodes = self._random.sample(self._nodes(), 3)
        new = self._add()
        for node in nodes:
            self._cluster.note("empty disk, by the manual", [node])
            self._cluster.stop(node)
            node.wipe()
            self._cluster.start(node)
            if not self._await(functools.partial(self._allows_next_disk, node)):
                return
        if self._await_health() and self._drain(new) and self._await_health():
            self._discard(new, signal.SIGTERM)

    def _allows_next_disk(self, replaced: Node, state: dict[str, Any]) -> bool:
        return self._cluster.is_ready(replaced) and all("disk is free" in each["what"] for each in state["problems"])

    def _await(self, holds: Callable[[dict[str, Any]], bool]) -> bool:
        end = time.monotonic() + PATIENCE_S
        while not ((state := self._cluster.ask("GET", "/v1/cluster")) and holds(state)):
            if time.monotonic() > end:
                self._client.record.event("stuck", why="the cluster did not go on with a change of nodes", state=state)
                return False
            time.sleep(0.05)
        return True

    def _add(self) -> Node:
        new = self._cluster.new_node()
        self._cluster.note("add", [new])
        self._cluster.start(new)
        self._client.urls = self._cluster.urls()
        return new

    def _drain(self, node: Node) -> bool:
        self._cluster.note("drain", [node])
        return self._cluster.ask("POST", f"/v1/nodes/{node.id}/drain") is not None

    def _bury(self, node: Node) -> None:
        self._cluster.note("death for good", [node])
        self._discard(node, signal.SIGKILL)
        self._await(lambda _: self._drain(node))

    def _discard(self, node: Node, how: int) -> None:
        del self._cluster.nodes[node.id]
        self._client.urls = self._cluster.urls()
        self._cluster.stop(node, how)
        node.wipe()

    def _nodes(self) -> list[Node]:
        return list(self._cluster.nodes.values())
