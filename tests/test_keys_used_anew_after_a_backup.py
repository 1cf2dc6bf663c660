"""A write whose key had been forgotten and was used anew applies when it is sent again. It takes over a minute."""

import time

import pytest

CART = {
    "columns": [{"name": "id", "type": "int64"}, {"name": "item", "type": "string"}],
    "partition_by": "id",
    "primary_key": ["id", "item"],
}
LIMITS = {"result_retention": "1s", "write_deadline": "1s", "write_id_tick": "200ms"}
REMEMBERED = pytest.mark.xfail(reason="keys do not age in a backup", raises=AssertionError, strict=True)


def clear(cluster, key):
    return cluster.retrying("DELETE", "/v1/tables/cart/rows?key=7", headers={"Idempotency-Key": key}).ok()


def work(cluster, key):
    cluster.insert("cart", [{"id": 7, "item": "gone"}], headers={"Idempotency-Key": "insert"})
    clear(cluster, key)
    return cluster.retrying("GET", "/v1/tables/cart/rows?key=7").ok()["rows"]


@REMEMBERED
def test_a_deletion_under_a_key_that_had_been_forgotten_is_sent_again(start_cluster, tmp_path):
    old = start_cluster(nodes=1, partitions=1, limits=LIMITS)
    old.create_table("cart", CART)
    clear(old, "clear-7")
    old.cli("backup", tmp_path / "backup")
    time.sleep(70)  # A key is kept for a minute longer than `result_retention`.
    assert work(old, "clear-7") == []
    old.down()

    new = start_cluster(nodes=1, partitions=1, limits=LIMITS)
    new.cli("restore", tmp_path / "backup")
    assert work(new, "clear-7") == [], "in the restored cluster"
