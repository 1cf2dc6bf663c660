"""A cluster that its operator stops and starts a few times is in no crash loop."""

import time

from conftest import StartCluster

PATIENCE_S = 15
STEADY_S = PATIENCE_S / 5


def test_stops_on_request_make_no_crash_loop(start_cluster: StartCluster) -> None:
    cluster = start_cluster(partitions=4, limits={"replace_absent_after": f"{PATIENCE_S}s"})
    for _ in range(5):
        cluster.down()
        time.sleep(STEADY_S + 1)
        cluster.up()
    assert "Restarting again and again" not in str(cluster.status()["problems"])
