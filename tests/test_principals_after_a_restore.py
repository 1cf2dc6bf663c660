"""A principal that is made again after a restore gives its rows the `_digest` that they had at first."""

import pytest
from harness import tallyhost
from relay import relay

SALES = {
    "columns": [{"name": name, "type": "int64"} for name in ("cents", "_row", "_digest")],
    "partition_by": "cents",
    "primary_key": ["cents", "_digest", "_row"],
}


def make_principal(cluster, name, rights):
    cluster.retrying("PUT", f"/v1/principals/{name}", rights, headers={"Idempotency-Key": name}).ok()
    return cluster.retrying("POST", f"/v1/principals/{name}/tokens").ok()["token"]


def sales(cluster):
    return cluster.retrying("GET", "/v1/tables/sales/rows?key=500").ok()["rows"]


@pytest.mark.parametrize("made", ["during", "after"])
def test_a_deletion_is_sent_again_for_the_rows_of_a_principal_that_came_after_the_backup(start_cluster, tmp_path, made):
    def admit(_verb, path, _body):
        if made == "during" and "/groups/" in path and not tokens:
            tokens.append(make_principal(old, "till", {"write": ["sales"]}))
        return True

    def write(cluster, token, path, rows):
        headers = {"Idempotency-Key": path}
        return cluster.retrying("POST", f"/v1/tables/sales/{path}", rows, headers=headers, token=token).ok()

    old, tokens = start_cluster(nodes=1, partitions=2), []
    old.create_table("sales", SALES)
    with relay(old, admit) as url:
        tallyhost("backup", tmp_path / "backup", "--url", url, "--token", old.token)
    token = tokens[0] if tokens else make_principal(old, "till", {"write": ["sales"]})
    write(old, token, "rows", [{"cents": 500}])
    stored = sales(old)
    assert write(old, token, "deletions", stored)["deleted"] == 1
    old.down()

    new = start_cluster(nodes=1, partitions=2)
    new.cli("restore", tmp_path / "backup")
    token = make_principal(new, "till", {"write": ["sales"]})
    write(new, token, "rows", [{"cents": 500}])
    again = write(new, token, "deletions", stored)
    assert sales(new) == [], f"the deletion of {stored} got {again}"
