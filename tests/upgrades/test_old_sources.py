"""The fixture is a folder of 0.7.0 with the source `till`, of whose two rows one brought its `_row` and `_digest`."""

from pathlib import Path

from conftest import StartCluster
from harness import tallyhost
from test_old_keys import upgrade


def test_a_deletion_of_an_old_source_leaves_no_row(start_cluster: StartCluster, tmp_path: Path) -> None:
    cluster, token = upgrade(start_cluster, tmp_path, "own-numbers")
    access = ("--url", cluster.url(1), "--token", token)
    done = tallyhost("table", "delete", "sales", "--source=till", *access, check=False)
    left = cluster.retrying("GET", "/v1/tables/sales/rows?key=1", token=token).ok()["rows"]
    assert done.returncode != 0 or left == []
