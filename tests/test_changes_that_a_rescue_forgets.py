"""After a rescue from an old copy of the catalog, new columns and principals are not taken for forgotten ones."""

import pytest
from test_ids_after_a_rescue import KEYLESS, ROWS, copy_a_keeper, new_token, rescue_catalog

BASE = {"columns": [{"name": "id", "type": "int64"}], "partition_by": "id", "primary_key": ["id"]}


def plus(name):
    return {**BASE, "columns": [*BASE["columns"], {"name": name, "type": "int64", "nullable": True}]}


def rows(cluster):
    return cluster.retrying("GET", "/v1/tables/t/rows?key=1").ok()["rows"]


@pytest.mark.xfail(reason="it gets the forgotten column's id and version", raises=AssertionError, strict=True)
def test_a_new_column_starts_empty(start_cluster, tmp_path):
    cluster = start_cluster(nodes=6, partitions=1)
    cluster.create_table("t", BASE)
    survivor, lost = copy_a_keeper(cluster, tmp_path / "copy")
    cluster.create_table("t", plus("salary"))
    cluster.insert("t", [{"id": 1, "salary": 777}])
    rescue_catalog(cluster, survivor, lost, tmp_path / "copy")
    cluster.create_table("t", plus("refund"))
    assert rows(cluster) == [{"id": 1, "refund": None}]


@pytest.mark.xfail(reason="it gets the forgotten principal's ordinal", raises=AssertionError, strict=True)
def test_a_new_principals_keyed_rows_are_its_own(start_cluster, tmp_path):
    cluster, headers = start_cluster(nodes=6, partitions=1), {"Idempotency-Key": "1"}
    cluster.create_table("t", KEYLESS)
    survivor, lost = copy_a_keeper(cluster, tmp_path / "copy")
    cluster.insert("t", ROWS, token=new_token(cluster, "till-a"), headers=headers)
    rescue_catalog(cluster, survivor, lost, tmp_path / "copy")
    cluster.insert("t", ROWS, token=new_token(cluster, "till-b"), headers=headers)
    assert len(rows(cluster)) == 2
