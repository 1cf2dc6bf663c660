"""After a rescue from an old copy of the catalog, new columns and principals are not taken for forgotten ones."""

from harness import eventually
from test_ids_after_a_rescue import KEYLESS, ROWS, copy_a_keeper, new_token, rescue_catalog

BASE = {"columns": [{"name": "id", "type": "int64"}], "partition_by": "id", "primary_key": ["id"]}


def plus(*names):
    added = [{"name": name, "type": "int64", "nullable": True} for name in names]
    return {**BASE, "columns": [*BASE["columns"], *added]}


def rows(cluster):
    return cluster.retrying("GET", "/v1/tables/t/rows?key=1").ok()["rows"]


def test_a_new_column_starts_empty(start_cluster, tmp_path):
    cluster = start_cluster(nodes=6, partitions=1)
    cluster.create_table("t", BASE)
    survivor, lost = copy_a_keeper(cluster, tmp_path / "copy")
    cluster.create_table("t", plus("salary"))
    cluster.insert("t", [{"id": 1, "salary": 777}])
    rescue_catalog(cluster, survivor, lost, tmp_path / "copy")
    refusal = cluster.retrying("PUT", "/v1/tables/t", plus("refund"))
    assert refusal.status == 409
    assert "salary" in refusal.json()["detail"]
    cluster.create_table("t", plus("salary", "refund"))
    assert rows(cluster) == [{"id": 1, "salary": 777, "refund": None}]


def test_forgotten_columns_come_back_unasked(start_cluster, tmp_path):
    cluster = start_cluster(nodes=6, partitions=1)
    cluster.create_table("t", BASE)
    survivor, lost = copy_a_keeper(cluster, tmp_path / "copy")
    cluster.create_table("t", plus("salary"))
    cluster.create_table("t", plus("salary", "bonus"))
    rescue_catalog(cluster, survivor, lost, tmp_path / "copy")
    eventually(lambda: len(cluster.retrying("GET", "/v1/tables/t").ok()["columns"]) == 3, "the columns")
    row = {"id": 1, "salary": 777, "bonus": 7}
    cluster.insert("t", [row])
    assert rows(cluster) == [row]


def test_a_new_principals_keyed_rows_are_its_own(start_cluster, tmp_path):
    cluster, headers = start_cluster(nodes=6, partitions=1), {"Idempotency-Key": "1"}
    cluster.create_table("t", KEYLESS)
    survivor, lost = copy_a_keeper(cluster, tmp_path / "copy")
    cluster.insert("t", ROWS, token=new_token(cluster, "till-a"), headers=headers)
    rescue_catalog(cluster, survivor, lost, tmp_path / "copy")
    cluster.insert("t", ROWS, token=new_token(cluster, "till-b"), headers=headers)
    assert len(rows(cluster)) == 2
