"""A principal that is made again after a restore gives its rows the `_digest` that they had at first."""

import json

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


def let_a_guest_come_and_go(cluster):
    make_principal(cluster, "guest", {})
    cluster.retrying("DELETE", "/v1/principals/guest", headers={"Idempotency-Key": "go"}).ok()


def sales(cluster):
    return cluster.retrying("GET", "/v1/tables/sales/rows?key=500").ok()["rows"]


@pytest.mark.parametrize("made", ["during", "after", "after_a_guest", "without_admin"])
def test_a_deletion_is_sent_again_for_the_rows_of_a_principal_that_came_after_the_backup(start_cluster, tmp_path, made):
    def admit(_verb, path, _body):
        if made == "during" and "/groups/" in path and not tokens:
            tokens.append(make_principal(old, "till", {"write": ["sales"]}))
        if made == "after_a_guest" and "/groups/" in path and due:
            due.pop()(old)
        return True

    def write(cluster, token, path, rows):
        headers = {"Idempotency-Key": path}
        return cluster.retrying("POST", f"/v1/tables/sales/{path}", rows, headers=headers, token=token).ok()

    old, tokens = start_cluster(nodes=1, partitions=2), []
    old.create_table("sales", SALES)
    due = [let_a_guest_come_and_go]
    if made == "without_admin":
        boss = make_principal(old, "boss", {"admin": True})
        old.retrying("DELETE", "/v1/principals/admin", token=boss).ok()
        file = old.dir / "cluster.json"
        file.write_text(json.dumps({**json.loads(file.read_text()), "token": boss}))
    with relay(old, admit) as url:
        tallyhost("backup", tmp_path / "backup", "--url", url, "--token", old.token)
    token = tokens[0] if tokens else make_principal(old, "till", {"write": ["sales"]})
    write(old, token, "rows", [{"cents": 500}])
    stored = sales(old)
    assert write(old, token, "deletions", stored)["deleted"] == 1
    old.down()

    new = start_cluster(nodes=1, partitions=2)
    new.cli("restore", tmp_path / "backup")
    if made == "after_a_guest":
        let_a_guest_come_and_go(new)
    token = make_principal(new, "till", {"write": ["sales"]})
    write(new, token, "rows", [{"cents": 500}])
    again = write(new, token, "deletions", stored)
    assert sales(new) == [], f"the deletion of {stored} got {again}"
