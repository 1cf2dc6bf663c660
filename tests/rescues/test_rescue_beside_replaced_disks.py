"""A disk that was replaced long before a group began to move to its node does not hold up the group's rescue."""

import time

from conftest import StartCluster

RESCUE_S = 12


def test_a_rescue_needs_no_word_for_disks_that_were_replaced_long_ago(start_cluster: StartCluster) -> None:
    cluster = start_cluster(nodes=6, partitions=18)
    status = cluster.await_healthy()
    catalog = set(status["catalog"]["replicas"])
    partition = min(status["partitions"], key=lambda each: len(catalog & set(each["replicas"])))
    first, second, _ = sorted(partition["replicas"], key=lambda node: node in catalog)
    for node in set(cluster.ids) - set(partition["replicas"]):
        cluster.kill(node)
        cluster.wipe(node)
        cluster.start(node)
        cluster.await_healthy()

    cluster.kill(first, second)
    cluster.cli("declare-lost", first, "--yes")  # The catalog still has the second as active, and plans a move.
    time.sleep(3)
    cluster.cli("declare-lost", first, second, "--yes")
    end = time.monotonic() + RESCUE_S
    while not (led := all(one["leader"] for one in cluster.status()["partitions"])) and time.monotonic() < end:
        time.sleep(0.5)
    assert led, cluster.status()["problems"]
