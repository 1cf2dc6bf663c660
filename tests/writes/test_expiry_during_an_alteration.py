"""The partitions that serve go on, though an alteration of their table waits for another partition."""

import datetime
import itertools
import time

COLUMNS = [{"name": "id", "type": "int64"}, {"name": "ts", "type": "timestamp"}]
SCHEMA = {"columns": COLUMNS, "partition_by": "id", "order_by": "ts", "primary_key": ["id"], "retention_s": 3600}
WIDER = {**SCHEMA, "columns": [*COLUMNS, {"name": "note", "type": "string", "nullable": True}]}


def read(cluster, key):
    return cluster.retrying("GET", f"/v1/tables/t/rows?key={key}").ok()


def stop_a_partition(cluster):
    """Kills two nodes that are a majority of some partition but not of the catalog. Gives a key that is served."""
    status = cluster.await_healthy()
    pairs = (set(pair) for group in status["partitions"] for pair in itertools.combinations(group["replicas"], 2))
    away = next(pair for pair in pairs if len(pair & set(status["catalog"]["replicas"])) < 2)
    sound = {each["id"] for each in status["partitions"] if not away <= set(each["replicas"])}
    key = next(key for key in range(1000) if read(cluster, key)["partition"] in sound)
    cluster.kill(*away)
    return key


def alter(cluster, schema):
    """It gets no answer within this time, and `503` later."""
    with cluster.queued(None, "PUT", "/v1/tables/t", schema, {"Idempotency-Key": "alter"}):
        time.sleep(3)


def test_rows_expire_while_a_new_column_waits_for_another_partition(start_cluster):
    cluster = start_cluster(nodes=6, partitions=12, limits={"expire_rows_interval": "1s"})
    cluster.create_table("t", SCHEMA)
    key = stop_a_partition(cluster)
    alter(cluster, WIDER)
    almost_expired = datetime.datetime.fromtimestamp(time.time() - 3597, datetime.UTC)
    cluster.insert("t", [{"id": key, "ts": almost_expired.isoformat()}])
    deadline = time.monotonic() + 30
    while read(cluster, key)["rows"] and time.monotonic() < deadline:
        time.sleep(0.5)
    assert read(cluster, key)["rows"] == []


def test_rows_are_replaced_while_a_version_by_waits_for_another_partition(start_cluster):
    cluster = start_cluster(nodes=6, partitions=12)
    cluster.create_table("t", SCHEMA)
    key = stop_a_partition(cluster)
    alter(cluster, {**SCHEMA, "version_by": "ts"})
    cluster.retrying("POST", "/v1/tables/t/rows?on_conflict=replace", [{"id": key, "ts": "2099-01-01T00:00:00Z"}]).ok()
