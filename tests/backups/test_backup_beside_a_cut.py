"""Two of three zones lose their link, and a backup through either goes through the third."""

import contextlib
import itertools
from pathlib import Path

from archives import PLAIN
from conftest import StartCluster
from harness import Ports, eventually, tallyhost
from test_rescue_past_heard_nodes import put_behind_proxy
from test_standby import note, numbers


def test_a_backup_goes_around_a_cut_between_two_zones(start_cluster: StartCluster, tmp_path: Path) -> None:
    cluster = start_cluster(nodes=6, zones=3, partitions=6)
    zones: dict[str, list[int]] = {}
    for node in cluster.status()["nodes"]:
        zones.setdefault(node["zone"], []).append(node["id"])
    first, second, _ = (zones[name] for name in sorted(zones))
    cuts: list[set[int]] = []
    with contextlib.closing(Ports()) as ports, contextlib.ExitStack() as stack:
        for node in first + second:
            put_behind_proxy(stack, cluster, node, ports.first + node, cuts)
        cluster.create_table("notes", PLAIN)
        cluster.insert("notes", map(note, range(100)))
        eventually(
            lambda: any(one["leader"] in second for one in cluster.await_healthy()["partitions"]), "a far leader"
        )
        cuts += [set(pair) for pair in itertools.product(first, second)]
        tallyhost("backup", tmp_path / "backup", "--url", cluster.url(first[0]), "--token", cluster.token)
    target = start_cluster(nodes=1, partitions=6)
    target.cli("restore", tmp_path / "backup")
    assert numbers(target) == set(range(100))
