"""A deleted row leaves the files of a running node, even if that node's disk is below its reserve."""

import contextlib
import time

import pytest

NOTES = {
    "columns": [{"name": "id", "type": "int64"}, {"name": "text", "type": "string"}],
    "partition_by": "id",
    "primary_key": ["id"],
}
SECRET = "ZQXJ-WKVY-4711"
SCRUB_INTERVAL_S = 10
KEEPS_IT = pytest.mark.xfail(reason="neither gives its replica up", raises=AssertionError, strict=True)


def files_with_the_secret(cluster, node):
    found = []
    for path in cluster.data_dir(node).rglob("*"):
        with contextlib.suppress(FileNotFoundError, IsADirectoryError):
            found += [path.name] if SECRET.encode() in path.read_bytes() else []
    return found


@pytest.mark.parametrize(
    ("nodes", "short", "later_rows"),
    [
        pytest.param(3, [3], 0, id="quiet"),
        pytest.param(3, [3], 5000, id="growing"),
        pytest.param(5, [3, 4], 5000, id="two_of_five", marks=KEEPS_IT),
    ],
)
def test_a_deleted_row_leaves_a_node_whose_disk_is_short(start_cluster, nodes, short, later_rows):
    cluster = start_cluster(
        nodes=nodes, replicas=nodes, partitions=1, limits={"scrub_interval": f"{SCRUB_INTERVAL_S}s"}
    )
    cluster.create_table("notes", NOTES)
    cluster.insert("notes", [{"id": 0, "text": SECRET}, *({"id": key, "text": "kept"} for key in range(1, 5000))])
    cluster.cli("table", "purge", "notes")
    assert files_with_the_secret(cluster, 3)
    for node in short:
        cluster.stop(node)
    cluster.up(limits={"disk_reserve_bytes": 2**50})  # It reaches only the nodes that start.
    time.sleep(2)
    if later_rows:
        cluster.insert("notes", ({"id": -key, "text": f"later {key}"} for key in range(1, later_rows)))
    cluster.retrying("DELETE", "/v1/tables/notes/rows?key=0").ok()
    deadline = time.monotonic() + 4 * SCRUB_INTERVAL_S
    while any(files_with_the_secret(cluster, node) for node in cluster.ids) and time.monotonic() < deadline:
        time.sleep(0.5)
    assert [files_with_the_secret(cluster, node) for node in cluster.ids] == [[]] * nodes
