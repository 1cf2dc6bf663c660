"""What storage keeps beyond its budgets. A test that is expected to fail shows a known issue."""

import time
from pathlib import Path

import pytest
from harness import eventually


def resident_mib(cluster):
    status = Path(f"/proc/{cluster.pid(1)}/status").read_text()
    return int(status.split("RssAnon:")[1].split()[0]) // 1024


def test_idle_tables_take_little_memory_in_each_partition(start_cluster):
    cluster = start_cluster(nodes=1, partitions=600, limits={"new_rows_bytes": "1MiB"})
    schema = {"columns": [{"name": "id", "type": "int64"}], "partition_by": "id", "primary_key": ["id"]}
    before = resident_mib(cluster)
    for table in range(60):
        cluster.create_table(f"t{table}", schema)
    # Above this, the 1,000 tables that are allowed take over 500 MiB in 1,200 partitions.
    assert resident_mib(cluster) - before < 15


@pytest.mark.xfail(reason="the state of a table with rows is in no budget", raises=AssertionError, strict=True)
def test_tables_with_a_row_in_each_partition_take_little_memory(start_cluster):
    cluster = start_cluster(nodes=1, partitions=600, limits={"new_rows_bytes": "1MiB"})
    schema = {"columns": [{"name": "id", "type": "int64"}], "partition_by": "id", "primary_key": ["id"]}
    before = resident_mib(cluster)
    for table in range(10):
        cluster.create_table(f"t{table}", schema)
        cluster.insert(f"t{table}", ({"id": key} for key in range(3000)))
    assert resident_mib(cluster) - before < 15


def test_what_a_node_set_aside_as_damaged_goes_unasked(start_cluster):
    cluster = start_cluster(partitions=1, limits={"scrub_interval": "1s"})
    cluster.stop(3)
    for segment in (cluster.data_dir(3) / "log").glob("*.log"):
        segment.write_bytes(bytes(segment.stat().st_size))
    cluster.start(3)
    eventually((cluster.data_dir(3) / "log.damaged").exists, "the log to be set aside")
    time.sleep(30)  # What docs/erasure.md promises.
    assert not (cluster.data_dir(3) / "log.damaged").exists()
