"""A drained node keeps no rows."""

import shutil

from conftest import StartCluster
from harness import eventually
from test_erasure_on_a_short_disk import NOTES, SECRET, files_with_the_secret


def test_a_drained_node_deletes_what_it_had_set_aside(start_cluster: StartCluster) -> None:
    cluster = start_cluster(partitions=1)
    cluster.create_table("notes", NOTES)
    cluster.insert("notes", [{"id": 0, "text": SECRET}])
    cluster.cli("table", "purge", "notes")
    cluster.stop(3)
    shutil.rmtree(cluster.data_dir(3) / "log")
    cluster.up(nodes=4)
    cluster.await_healthy()
    assert (cluster.data_dir(3) / "groups.old").exists()
    cluster.cli("drain", 3)
    eventually(lambda: not (cluster.data_dir(3) / "groups.old").exists(), "the old files to go")
    eventually(lambda: not files_with_the_secret(cluster, 3), "the row to go")
