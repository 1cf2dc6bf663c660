"""One cut link between two other nodes does not stop a drain."""

import contextlib
import time

from harness import Ports, eventually
from test_rescue_past_heard_nodes import put_behind_proxy

DRAIN_S = 45  # Without the cut it takes under a third of that.


def test_a_drain_ends_beside_a_cut_link(start_cluster):
    cluster = start_cluster(nodes=5, partitions=40)
    cuts = []
    with contextlib.closing(Ports()) as ports, contextlib.ExitStack() as stack:
        for node in (1, 4):
            put_behind_proxy(stack, cluster, node, ports.first + node, cuts)
        eventually(lambda: all(each["leader"] == each["preferred"] for each in cluster.status()["partitions"]))
        cuts.append({1, 4})
        cluster.retrying("POST", "/v1/nodes/5/drain").ok()
        end = time.monotonic() + DRAIN_S
        while (status := cluster.status(2))["nodes"][4]["state"] != "removed" and time.monotonic() < end:
            time.sleep(0.5)
        assert status["nodes"][4]["state"] == "removed", status["problems"]
