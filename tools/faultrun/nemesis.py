"""Fails the nodes of a local cluster, in episodes.

An episode harms at most one disk, which is as much as P1 allows with three replicas, while other nodes are killed,
paused and cut off. The cluster must then heal by itself. No other machine reboots while a disk is lost, because that
is documented to need an operator.
"""

import functools
import random
import signal
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

from .client import Client
from .local_cluster import LocalCluster, Node
from .reshaper import Reshaper

HEAL_PATIENCE_S = 120
FIRST_SCRUB_S = 12  # After a start. Until then a flipped bit may lie unnoticed, and no other disk may be harmed.
LONG_CUT_S = 20  # Enough for a node to be marked absent, and for a deploy after that.
LONE_CUT_S = 7
INSIST_EVERY_S = 3
DEPLOY_CUT_S = 16  # Enough for a deploy to start and end.
CALM_S = 45  # Load moves leaders only when no node has gone or returned for half a minute.
WAYS = ("both ways", "outbound", "inbound")

Fault = Callable[[Node, random.Random], None]


class Nemesis:
    def __init__(
        self, cluster: LocalCluster, client: Client, seed: int, retention_s: float, insist: Callable[[list[str]], None]
    ) -> None:
        self._insist = insist
        self._retention_s = retention_s
        self._cluster = cluster
        self._client = client
        self._random = random.Random(seed)
        self._passing: list[Fault] = [self._kill, self._terminate, self._pause, self._isolate, self._cut_some]
        self._passing.append(self._wake_cut_off)
        self._reshaper = Reshaper(cluster, client, self._random, lambda: self._mix(self._kill), self.await_health)
        self._deck: list[Callable[[], None]] = []

    def run(self, seconds: float) -> None:
        end = time.monotonic() + seconds
        while time.monotonic() < end:
            if not self._deck:
                self._deck = self._episodes()
                self._random.shuffle(self._deck)
            self._deck.pop()()
            if not self.await_health():
                return
            time.sleep(self._random.uniform(0, 2))

    def await_health(self) -> bool:
        began = time.monotonic()
        well_since = None
        ailments: dict[str, float] = {}  # When each was last seen.
        while (now := time.monotonic()) < began + HEAL_PATIENCE_S:
            self._cluster.restart_crashed()
            ailment = self._cluster.ailment()
            if ailment:
                ailments[ailment] = self._client.record.now()
            well_since = None if ailment else well_since or now
            if well_since and now > well_since + 1:
                seen = sorted((at, text) for text, at in ailments.items())
                self._client.record.event("healed", after_s=well_since - began, ailments=seen)
                return True
            time.sleep(0.3)
        self._client.record.event("stuck", why=ailment, state=self._cluster.ask("GET", "/v1/cluster"))
        return False

    def _episodes(self) -> list[Callable[[], None]]:
        disks = [self._empty_disk, self._old_disk, self._old_disk, self._flip_bit]
        mixes: list[Callable[[], None]] = [
            functools.partial(self._mix, fault) for fault in (*self._passing, self._reboot, *disks)
        ]
        # A replay comes within half the retention. Held back for another half, it would rightly apply again.
        if self._retention_s / 2 > LONG_CUT_S:
            mixes += [functools.partial(self._ambush, moved) for moved in ("folder", "machine")]
            mixes += [self._cut_one_link, self._depose_unnoticed, self._strike_while_leaders_move]
            mixes += [functools.partial(self._cut_off_coordinator, followers) for followers in (False, True)]
            mixes += [functools.partial(self._cut_coordinator_from_host, way) for way in WAYS]
            mixes += [
                self._reshaper.swap_two_nodes,
                self._reshaper.lose_node,
                self._reshaper.lose_newcomer,
                self._reshaper.replace_disks_while_moving,
            ]
        return [*mixes, self._kill_all, self._split, self._ambush, self._reshaper.swap_node]

    def _mix(self, fault: Fault) -> None:
        """One fault, and up to two passing ones on other nodes at about the same time."""
        nodes = self._others()
        faults = [fault, *self._random.choices(self._passing, k=self._random.randint(0, 2))]

        def later(apply: Fault, node: Node, draw: random.Random) -> None:
            time.sleep(draw.uniform(0, 2))
            apply(node, draw)

        victims = self._random.sample(nodes, len(faults))
        # A node that failed lately leads little, so chance alone would mostly strike followers.
        leader = self._replicas_of_a_group()[0]
        if self._random.random() < 0.6 and leader not in victims:
            victims[0] = leader
        draws = [random.Random(self._random.random()) for _ in faults]
        with ThreadPoolExecutor() as pool:
            list(pool.map(later, faults, victims, draws))

    def _restart(self, node: Node, draw: random.Random) -> None:
        time.sleep(draw.choice((0, 0.3, 2, 5)))
        self._cluster.start(node)

    def _others(self, *nodes: Node) -> list[Node]:
        return [other for other in self._cluster.nodes.values() if other not in nodes]

    def _replicas_of_a_group(self) -> list[Node]:
        """Its leader comes first. Other nodes follow them."""
        draw = random.Random(self._random.random())
        nodes = self._others()
        draw.shuffle(nodes)
        if state := self._cluster.ask("GET", "/v1/cluster"):
            group = draw.choice(state["partitions"] + state["result_groups"])
            nodes.sort(key=lambda node: (node.id != group["leader"], node.id not in group["replicas"]))
        return nodes

    # ---- Faults that pass

    def _kill(self, node: Node, draw: random.Random) -> None:
        self._cluster.note("kill -9", [node])
        self._cluster.stop(node)
        self._restart(node, draw)

    def _terminate(self, node: Node, draw: random.Random) -> None:
        self._cluster.note("SIGTERM", [node])
        self._cluster.stop(node, signal.SIGTERM)
        self._restart(node, draw)

    def _pause(self, node: Node, draw: random.Random) -> None:
        self._cluster.note("SIGSTOP", [node])
        node.signal(signal.SIGSTOP)
        time.sleep(draw.choice((0.3, 0.7, 2, 6)))
        node.signal(signal.SIGCONT)

    def _wake_cut_off(self, node: Node, draw: random.Random) -> None:
        """It wakes to waiting requests, and no one tells it that it no longer leads."""
        self._cluster.note("SIGSTOP, waking cut off", [node])
        cut = links([node], self._others(node))
        node.signal(signal.SIGSTOP)
        self._cluster.switchboard.cut(cut)
        time.sleep(draw.choice((1.5, 2.5)))
        node.signal(signal.SIGCONT)
        time.sleep(1)
        self._cluster.switchboard.heal(cut)

    def _isolate(self, node: Node, draw: random.Random) -> None:
        self._cut("isolate", [node], self._others(node), draw)

    def _cut_some(self, node: Node, draw: random.Random) -> None:
        others = self._others(node)
        self._cut("cut from some", [node], draw.sample(others, len(others) // 2), draw)

    def _cut(self, name: str, side: list[Node], rest: list[Node], draw: random.Random) -> None:
        way = draw.choice(("both ways", "both ways", "outbound", "inbound"))
        self._cluster.note(f"{name}, {way}", side, f"from {[node.id for node in rest]}")
        cut = links(side, rest, way)
        self._cluster.switchboard.cut(cut)
        time.sleep(draw.choice((0.4, 1, 3, 6)))
        self._cluster.switchboard.heal(cut)

    def _reboot(self, node: Node, draw: random.Random) -> None:
        self._cluster.note("reboot", [node])
        self._cluster.stop(node)
        node.forget_boot()
        self._restart(node, draw)

    # ---- Faults of one disk

    def _empty_disk(self, node: Node, draw: random.Random) -> None:
        self._cluster.note("empty disk", [node])
        self._cluster.stop(node)
        node.wipe()
        if draw.random() < 0.5:
            node.forget_boot()
        self._restart(node, draw)

    def _old_disk(self, node: Node, draw: random.Random) -> None:
        taken = draw.choice(("stopped", "running", "long ago")[: 3 if node.copy.exists() else 2])
        if taken == "stopped":
            self._cluster.stop(node, signal.SIGTERM)
            node.take_copy()
            self._cluster.start(node)
        elif taken == "running":
            node.take_copy()
        time.sleep(draw.uniform(1, 4))
        self._restore(node, taken, draw)
        self._restart(node, draw)

    def _restore(self, node: Node, taken: str, draw: random.Random) -> None:
        self._cluster.note(f"old disk, copied {taken}", [node])
        self._cluster.stop(node)
        node.restore_copy()
        if draw.random() < 0.5:
            node.forget_boot()

    def _flip_bit(self, node: Node, draw: random.Random) -> None:
        self._cluster.stop(node)
        files = sorted(path for path in node.data.rglob("*") if path.is_file() and path.stat().st_size > 0)
        parts = {path.relative_to(node.data).parts[0] for path in files}
        part = draw.choice(sorted(part for part in parts if not part.endswith((".damaged", ".old"))))
        path = draw.choice([path for path in files if path.relative_to(node.data).parts[0] == part])
        content = bytearray(path.read_bytes())
        offset = draw.randrange(len(content.rstrip(b"\0")) or 1)
        content[offset] ^= 1 << draw.randrange(8)
        path.write_bytes(content)
        self._cluster.note("flipped bit", [node], f"{path.relative_to(node.data)} at {offset}")
        self._cluster.start(node)
        time.sleep(FIRST_SCRUB_S)

    # ---- Episodes of their own

    def _kill_all(self) -> None:
        nodes = self._others()
        reboot = self._random.random() < 0.6
        self._cluster.note("reboot all" if reboot else "kill all", nodes)
        for node in nodes:
            node.signal(signal.SIGSTOP)
        for node in nodes:
            self._cluster.stop(node)
            if reboot:
                node.forget_boot()
        for node in self._random.sample(nodes, len(nodes)):
            self._cluster.start(node)
            time.sleep(self._random.uniform(0, 0.3))

    def _split(self) -> None:
        side = self._random.sample(self._others(), len(self._cluster.nodes) // 2)
        self._cut("split", side, self._others(*side), self._random)

    def _cut_one_link(self) -> None:
        """The catalog's leader gives up on a coordinator that everyone else still hears."""
        state = self._cluster.ask("GET", "/v1/cluster")
        if not state or not state["catalog"]["leader"]:
            return
        governor = self._cluster.nodes[state["catalog"]["leader"]]
        coordinators = {group["leader"] for group in state["result_groups"]}
        other = max(self._others(governor), key=lambda node: node.id in coordinators)
        self._cluster.note("long cut of one link", [governor, other])
        cut = links([governor], [other])
        self._cluster.switchboard.cut(cut)
        self._hold_cut([governor, other], LONG_CUT_S)
        self._cluster.switchboard.heal(cut)

    def _hold_cut(self, ends: list[Node], seconds: float) -> None:
        """Meanwhile both ends of the link must serve."""
        end = time.monotonic() + seconds
        while time.monotonic() < end:
            self._insist([node.url for node in ends])
            time.sleep(max(0, min(INSIST_EVERY_S, end - time.monotonic())))

    def _a_leader(self, kind: str, *unless: Node) -> Node:
        """Of one of the `partitions` or `result_groups`."""
        state = self._cluster.ask("GET", "/v1/cluster") or {kind: []}
        leaders = {group["leader"] for group in state[kind]}
        nodes = self._others(*unless) or self._others()
        return random.Random(self._random.random()).choice([node for node in nodes if node.id in leaders] or nodes)

    def _cut_coordinator_from_host(self, way: str) -> None:
        """Nothing else fails, so calls can go around it."""
        coordinator = self._a_leader("result_groups")
        host = self._a_leader("partitions", coordinator)
        self._cluster.note(f"cut of a coordinator's link, {way}", [coordinator, host])
        cut, since = links([coordinator], [host], way), self._client.record.now()
        self._cluster.switchboard.cut(cut)
        self._hold_cut([coordinator, host], LONE_CUT_S)
        self._client.record.event("lone_cut", since=since)
        self._cluster.switchboard.heal(cut)

    def _depose_unnoticed(self) -> None:
        """A leader is replaced while it sleeps, and wakes beside a coordinator that has not heard of that either."""
        for _ in range(3):
            leader, *followers = self._replicas_of_a_group()[:3]
            side = [leader, self._a_leader("result_groups", leader, *followers)]
            self._cluster.note("leader deposed unnoticed", side, f"by {[node.id for node in followers]}")
            cut = links(side, followers)
            leader.signal(signal.SIGSTOP)
            self._cluster.switchboard.cut(cut)
            time.sleep(self._random.uniform(0.4, 1.2))
            leader.signal(signal.SIGCONT)
            time.sleep(1.5)
            self._cluster.switchboard.heal(cut)
            time.sleep(1)

    def _cut_off_coordinator(self, with_followers: bool) -> None:
        """It misses a deploy, alone or with a majority of its group. Then it hears the catalog's nodes last."""
        state = self._cluster.ask("GET", "/v1/cluster")
        if not state:
            return
        catalog = set(state["catalog"]["replicas"])
        groups = random.Random(self._random.random()).sample(state["result_groups"], len(state["result_groups"]))
        group = min(groups, key=lambda group: (group["leader"] in catalog, len(catalog & set(group["replicas"]))))
        ids = sorted(group["replicas"], key=lambda node: (node != group["leader"], node in catalog))
        side = [node for node in self._others() if node.id in ids[: len(ids) // 2 + 1 if with_followers else 1]]
        self._cluster.note("long cut across a deploy", side)
        cut = links(side, self._others(*side))
        self._cluster.switchboard.cut(cut)
        time.sleep(DEPLOY_CUT_S)
        keepers = [node for node in self._others(*side) if node.id in catalog]
        rest = links(side, keepers)
        self._cluster.switchboard.cut(rest)
        self._cluster.switchboard.heal(cut)
        time.sleep(3)
        self._cluster.switchboard.heal(rest)

    def _strike_while_leaders_move(self) -> None:
        """Waits for the balancer, and kills a node as soon as a partition changes its leader."""

        def leaders() -> list[int]:
            return [group["leader"] for group in (self._cluster.ask("GET", "/v1/cluster") or {}).get("partitions", [])]

        self._cluster.note("calm", [])
        draw = random.Random(self._random.random())
        time.sleep(CALM_S / 2)
        before, end = leaders(), time.monotonic() + CALM_S / 2
        while time.monotonic() < end:
            time.sleep(0.1)
            if moved := [node for pair in zip(before, leaders(), strict=False) if pair[0] != pair[1] for node in pair]:
                return self._kill(self._cluster.nodes.get(draw.choice(moved)) or draw.choice(self._others()), draw)

    def _ambush(self, moved: str = "") -> None:
        """A and B acknowledge writes without C. Then A is cut off, and B and C meet with B's disk rolled back.

        If B has `moved` to a copy in another "folder" or on another "machine", it returns to the original, unrebooted.
        """
        a, b, c = self._replicas_of_a_group()[:3]
        if moved:
            self._cluster.stop(b, signal.SIGTERM)
            b.take_copy()
            b.swap_folders(moved == "machine")
            self._cluster.start(b)
            self.await_health()
        self._cluster.note("ambush", [a, b, c])
        without_a, without_c = links([a], self._others(a)), links([c], self._others(c))
        self._cluster.switchboard.cut(without_c)
        if not moved:
            b.take_copy()
        time.sleep(3)
        self._cluster.switchboard.cut(without_a)
        if moved:
            self._cluster.note(f"old disk, left behind for another {moved}", [b])
            self._cluster.stop(b)
            b.swap_folders(moved == "machine")
        else:
            self._restore(b, "running", self._random)
        self._cluster.stop(c)  # Or it would get the held writes after all.
        self._cluster.start(b)
        time.sleep(0.2)
        self._cluster.switchboard.heal(without_c)
        self._cluster.start(c)
        time.sleep(4)
        self._cluster.switchboard.heal(without_a)


def links(side: list[Node], rest: list[Node], way: str = "both ways") -> set[tuple[int, int]]:
    outbound = {(inside.id, outside.id) for inside in side for outside in rest}
    inbound = {(to, source) for source, to in outbound}
    return {"outbound": outbound, "inbound": inbound}.get(way, outbound | inbound)
