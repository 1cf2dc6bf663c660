"""A key or a column's name that could mean two things is refused."""

import pytest
from harness import Cluster
from small_tables import create, create_with, stored, values


@pytest.mark.parametrize(
    ("kind", "key", "listed"), [("decimal(18,0)", "101102", "101,102"), ("decimal(9,2)", "10.2", "10,20")]
)
def test_a_list_of_decimal_keys_deletes_no_other_key(cluster: Cluster, kind: str, key: str, listed: str) -> None:
    table = create(cluster, {"columns": [{"name": "k", "type": kind}], "partition_by": "k", "primary_key": ["k"]})
    cluster.insert(table, [{"k": key}])
    for text in (listed, listed.replace(",", " ")):
        assert cluster.cli("table", "delete", table, "--key", text, check=False).returncode == 1
    assert len(stored(cluster, table, key)) == 1
    assert "1 deleted" in cluster.cli("table", "delete", table, "--key", key).stdout


@pytest.mark.parametrize(
    ("kind", "body"), [("text/csv", "k,id,Fee\n1,0,6\n"), ("application/json", '{"k":1,"id":0,"Fee":6}')]
)
def test_a_field_that_fits_two_columns_is_not_left_out(cluster: Cluster, kind: str, body: str) -> None:
    table = create_with(cluster, fee="int64", _fee="int64")
    cluster.insert(table, [{"k": 1, "id": 0, "fee": 5}])
    path = f"/v1/tables/{table}/rows?unknown_columns=ignore&on_conflict=replace"
    assert cluster.retrying("POST", path, body, headers={"Content-Type": kind}).json().get("reason") == "ambiguous"
    cluster.retrying("POST", path, body.replace("Fee", "fee"), headers={"Content-Type": kind}).ok()
    assert values(cluster, table, "fee") == [6]
