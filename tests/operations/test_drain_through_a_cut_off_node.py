"""A `drain` that is refused for too few nodes drains none, whichever node's URL comes first."""

import contextlib
import os

import pytest
from harness import Ports, eventually, tallyhost
from test_rescue_past_heard_nodes import put_behind_proxy


@pytest.mark.parametrize("first", [4, 1], ids=["cut_off", "in_touch"])
def test_a_refused_drain_drains_none(start_cluster, first):
    cluster = start_cluster(nodes=5, partitions=10)
    cuts = []
    with contextlib.closing(Ports()) as ports, contextlib.ExitStack() as stack:
        for node in cluster.ids:
            put_behind_proxy(stack, cluster, node, ports.first + node, cuts)
            cluster._away.discard(node) if node != 4 else None
        stack.callback(cluster._away.update, cluster.ids)
        cuts += [{4, other} for other in (1, 2, 3, 5)]
        cluster.retrying("POST", "/v1/nodes/4/drain", node=1).ok()  # The operator gives up the unreachable node.
        eventually(lambda: cluster.status(1)["nodes"][3]["state"] in ("draining", "removed"))
        urls = ",".join(cluster.url(node) for node in (first, 5))
        done = tallyhost(
            "drain", 2, 3, "--no-wait", "--url", urls, check=False, env={**os.environ, "TALLYHOST_TOKEN": cluster.token}
        )
        states = {node["id"]: node["state"] for node in cluster.status(1)["nodes"]}
        assert done.returncode != 0
        assert (states[2], states[3]) == ("active", "active"), (done.stdout, done.stderr, states)
