"""A node on an empty disk is within reach, though the member that it was before stays silent."""

import os
import time

import pytest
from conftest import StartCluster
from small_tables import create_with

# A copy takes 7 s, and the log is cut meanwhile.
LIMITS = {"snapshot_bytes_per_second": "1MiB", "log_keep_bytes": "4MiB", "log_segment_bytes": "1MiB"}
REBUILD_S = 30


@pytest.mark.serial
def test_a_long_copy_ends_while_rows_are_written(start_cluster: StartCluster) -> None:
    cluster = start_cluster(partitions=1, limits=LIMITS)
    table = create_with(cluster, v="string")

    def write(ids: range) -> None:
        rows = [{"k": 1, "id": each, "v": os.urandom(1000).hex()} for each in ids]
        cluster.retrying("POST", f"/v1/tables/{table}/rows?on_conflict=replace", rows).ok()

    cluster.await_healthy()
    cluster.kill(3)
    for first in range(0, 7000, 500):
        write(range(first, first + 500))
    cluster.wipe(3)
    time.sleep(2)
    cluster.start(3)
    end = time.monotonic() + REBUILD_S
    while 3 not in (partition := cluster.status()["partitions"][0])["sound"] and time.monotonic() < end:
        write(range(60))
        time.sleep(0.1)
    assert 3 in partition["sound"], f"epoch {partition['epoch']}, {cluster.log(3).count('was copied')} copies"


def test_status_blames_no_link_while_a_node_catches_up(start_cluster: StartCluster) -> None:
    cluster = start_cluster(partitions=1, limits=LIMITS)
    table = create_with(cluster, v="string")
    cluster.await_healthy()
    cluster.kill(3)
    for first in range(0, 7000, 500):
        cluster.insert(table, ({"k": 1, "id": first + each, "v": os.urandom(1000).hex()} for each in range(500)))
    cluster.wipe(3)
    time.sleep(2)
    cluster.start(3)
    time.sleep(3)
    assert [each["what"] for each in cluster.status()["problems"] if "cannot connect" in each["what"]] == []
