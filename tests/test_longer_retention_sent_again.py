"""Rows that a longer retention saved after a backup are there once that change has been sent again."""

import datetime
import time

EVENTS = {
    "columns": [{"name": "id", "type": "int64"}, {"name": "ts", "type": "timestamp"}],
    "partition_by": "id",
    "order_by": "ts",
    "primary_key": ["id"],
    "retention_s": 3600,
}
LEFT_S = 10


def keep_for_ever(cluster):
    cluster.retrying("PUT", "/v1/tables/events", {**EVENTS, "retention_s": 0}, headers={"Idempotency-Key": "keep"}).ok()


def rows(cluster):
    return cluster.retrying("GET", "/v1/tables/events/rows?key=1").ok()["rows"]


def test_rows_that_a_longer_retention_saved_outlive_a_restore(start_cluster, tmp_path):
    old, new = (start_cluster(nodes=1, partitions=1, limits={"expire_rows_interval": "1s"}) for _ in range(2))
    old.create_table("events", EVENTS)
    almost_expired = datetime.datetime.fromtimestamp(time.time() - 3600 + LEFT_S, datetime.UTC)
    old.insert("events", [{"id": 1, "ts": almost_expired.isoformat()}])
    old.cli("backup", tmp_path / "backup")
    keep_for_ever(old)

    new.cli("restore", tmp_path / "backup")
    time.sleep(LEFT_S + 6)  # The operator checks the cluster and hands out tokens.
    keep_for_ever(new)
    assert len(rows(old)) == 1
    assert rows(new) == rows(old)
