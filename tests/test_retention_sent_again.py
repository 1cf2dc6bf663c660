"""Rows that a shorter retention erased after a backup are gone again once its changes have been sent again."""

import datetime
import time

import pytest

DAY_S = 86400
EVENTS = {
    "columns": [{"name": "id", "type": "int64"}, {"name": "ts", "type": "timestamp"}],
    "partition_by": "id",
    "order_by": "ts",
    "primary_key": ["id"],
    "retention_s": 90 * DAY_S,
}
INTERVAL_S = 4
SKIPPED = pytest.mark.xfail(reason="no round of expiry meets the short retention", raises=AssertionError, strict=True)


def set_retention(cluster, days):
    schema = {**EVENTS, "retention_s": days * DAY_S}
    cluster.retrying("PUT", "/v1/tables/events", schema, headers={"Idempotency-Key": f"days-{days}"}).ok()


def rows_after_a_round(cluster):
    time.sleep(INTERVAL_S + 2)
    return cluster.retrying("GET", "/v1/tables/events/rows?key=1").ok()["rows"]


@SKIPPED
def test_rows_that_a_passing_retention_erased_do_not_outlive_a_restore(start_cluster, tmp_path):
    options = {"nodes": 1, "partitions": 1, "limits": {"expire_rows_interval": f"{INTERVAL_S}s"}}
    old = start_cluster(**options)
    old.create_table("events", EVENTS)
    month_ago = datetime.datetime.now(datetime.UTC) - datetime.timedelta(days=30)
    old.insert("events", [{"id": 1, "ts": month_ago.isoformat()}])
    old.cli("backup", tmp_path / "backup")
    set_retention(old, 7)
    assert rows_after_a_round(old) == []
    set_retention(old, 60)
    old.down()

    new = start_cluster(**options)
    new.cli("restore", tmp_path / "backup")
    set_retention(new, 7)
    set_retention(new, 60)
    new.cli("accept-time")
    assert rows_after_a_round(new) == [], "in the restored cluster"
