"""Rows expire in the partitions that serve, though another partition has no leader."""

import datetime
import time

import pytest
from conftest import StartCluster

SCHEMA = {
    "columns": [{"name": "id", "type": "int64"}, {"name": "ts", "type": "timestamp"}],
    "partition_by": "id",
    "order_by": "ts",
    "primary_key": ["id"],
    "retention_s": 3600,
}


@pytest.mark.parametrize("nodes", ["down", "declared_lost"])
def test_rows_expire_while_another_partition_has_no_disk(start_cluster: StartCluster, nodes: str) -> None:
    cluster = start_cluster(nodes=7, partitions=14, limits={"expire_rows_interval": "1s"})
    cluster.create_table("t", SCHEMA)
    status = cluster.await_healthy()
    catalog = set(status["catalog"]["replicas"])
    lost = min((set(each["replicas"]) for each in status["partitions"]), key=lambda group: len(catalog & group))
    sound = {each["id"] for each in status["partitions"] if len(lost & set(each["replicas"])) < 2}

    def read(key: int) -> dict:
        return cluster.retrying("GET", f"/v1/tables/t/rows?key={key}").ok()

    key = next(key for key in range(1000) if read(key)["partition"] in sound)
    cluster.kill(*lost)
    if nodes == "declared_lost":
        cluster.cli("declare-lost", *lost, "--yes")
        cluster.cli("accept-time")  # A rescue that names a node of the catalog holds expiry back.
    almost_expired = datetime.datetime.fromtimestamp(time.time() - 3597, datetime.UTC)
    cluster.insert("t", [{"id": key, "ts": almost_expired.isoformat()}])
    deadline = time.monotonic() + 20
    while read(key)["rows"] and time.monotonic() < deadline:
        time.sleep(0.5)
    assert read(key)["rows"] == []
