"""What a broken copy of a replica has left in incoming/ does not outlast a purge."""

import errno
import random
import string
from pathlib import Path

import pytest
from conftest import StartCluster
from failing_calls import FailingCalls
from harness import eventually
from test_erasure import holders

TYPES = {"key": "int64", "n": "int64", "v": "float64", "owner": "string"}
NOTES = {
    "columns": [{"name": name, "type": kind} for name, kind in TYPES.items()],
    "partition_by": "key",
    "primary_key": ["key", "n"],
}
SLOW_COPIES = {"snapshot_bytes_per_second": "32KiB", "memory_table_rows": 2000, "block_rows": 2000}


def test_a_purge_takes_the_rows_of_a_copy_that_could_not_be_removed(
    start_cluster: StartCluster, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    """The errors have passed before the purge begins."""
    calls, draw = FailingCalls(tmp_path, monkeypatch), random.Random(1)
    cluster, owner = start_cluster(partitions=1, limits=SLOW_COPIES), "".join(draw.choices(string.ascii_letters, k=20))
    cluster.create_table("notes", NOTES)
    cluster.insert("notes", ({"key": 1, "n": n, "v": draw.random(), "owner": owner} for n in range(40_000)))
    cluster.cli("table", "purge", "notes")  # Cuts the logs, so a new disk needs a copy.

    cluster.stop(3)
    cluster.wipe(3)
    with calls.failing("remove-within", errno.EIO, "*/incoming/*"):
        cluster.start(3)
        eventually(lambda: holders(cluster.data_dir(3) / "incoming", [owner]), "a part of the copy")
        source = cluster.status()["partitions"][0]["leader"]
        cluster.kill(source)
        eventually(lambda: "group 25 was copied" in cluster.log(3), "a copy from the other node")
        cluster.start(source)
        cluster.await_healthy()

    cluster.retrying("DELETE", "/v1/tables/notes/rows?key=1").ok()
    cluster.cli("table", "purge", "notes")
    assert holders(cluster.data_dir(3), [owner]) == []
