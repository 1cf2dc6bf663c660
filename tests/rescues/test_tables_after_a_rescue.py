"""A partition that goes on from its last disk must have the catalog's tables."""

from conftest import StartCluster
from harness import eventually
from test_disk_errors import NOTES


def test_a_table_that_the_last_disk_missed_takes_rows_after_a_lost_majority(start_cluster: StartCluster) -> None:
    cluster = start_cluster(nodes=5, partitions=30)  # Some partitions are on nodes 1, 4 and 5.
    cluster.await_healthy()
    cluster.kill(4)
    cluster.create_table("notes", NOTES)
    cluster.kill(1, 5)
    for node in (1, 5):
        cluster.wipe(node)
    for node in (1, 4, 5):
        cluster.start(node)
    eventually(lambda: cluster.cli("declare-lost", 1, 5, "--yes", check=False).returncode == 0, "the declaration")
    cluster.await_healthy()
    answer = cluster.retrying("POST", "/v1/tables/notes/rows", [{"key": key, "text": "x"} for key in range(1000)])
    assert answer.status == 200, answer.body
