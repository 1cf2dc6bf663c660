"""A node in a crash loop is dead after `replace_absent_after`, also if its supervisor pauses between its runs."""

import time

from conftest import StartCluster

PATIENCE_S = 12
PAUSE_S = 5


def test_a_crash_loop_with_pauses_is_replaced(start_cluster: StartCluster) -> None:
    cluster = start_cluster(nodes=4, partitions=4, limits={"replace_absent_after": f"{PATIENCE_S}s"})
    cluster.await_healthy()
    time.sleep(PATIENCE_S / 5)  # So that its first run is a steady one.
    states = []
    cluster.kill(4)
    end = time.monotonic() + 2.5 * PATIENCE_S
    while time.monotonic() < end and "dead" not in states:
        time.sleep(PAUSE_S)
        cluster.start(4)
        time.sleep(1.2)
        cluster.kill(4)
        states.append(cluster.status(1)["nodes"][3]["state"])
    assert "dead" in states
