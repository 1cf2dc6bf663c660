"""A catalog that has gone back in time gives nobody the id of a table or a principal that it has forgotten."""

import shutil
import subprocess
import time
from pathlib import Path

import pytest
from conftest import StartCluster
from harness import TALLYHOST, Cluster, eventually
from test_revocations_that_a_node_missed import as_operator

SCHEMA = {"columns": [{"name": "id", "type": "int64"}], "partition_by": "id", "primary_key": ["id"]}
KEYLESS = {
    "columns": [{"name": name, "type": "int64"} for name in ("id", "_row", "_digest")],
    "partition_by": "id",
    "primary_key": ["id", "_digest", "_row"],
}
TIMED = {
    **SCHEMA,
    "columns": [{"name": "id", "type": "int64"}, {"name": "ts", "type": "timestamp"}],
    "order_by": "ts",
    "retention_s": 3600,
}
ROWS = [{"id": key} for key in range(100)]


def rescue_catalog(cluster: Cluster, survivor: int, lost: list[int], copy: Path) -> None:
    """Goes on from a copy of the survivor's folder. On the disks that are kept, the copy of the catalog is damaged."""
    cluster.kill(*cluster.ids)
    for node in (survivor, *lost):
        cluster.wipe(node)
    shutil.copytree(copy, cluster.data_dir(survivor))
    for node in set(cluster.ids) - {survivor, *lost}:
        (cluster.data_dir(node) / "cluster/catalog").write_bytes(b"damaged")
    for node in cluster.ids:
        cluster.start(node)
    cluster.cli("declare-lost", *lost, "--yes")


def sort_keepers(cluster: Cluster) -> tuple[int, list[int]]:
    """Returns one keeper of the catalog, and the two others, which hold no rows."""
    status = cluster.await_healthy()
    survivor, *lost = sorted(
        status["catalog"]["replicas"], key=lambda node: node not in status["partitions"][0]["replicas"]
    )
    assert not set(lost) & set(status["partitions"][0]["replicas"])
    return survivor, lost


def copy_a_keeper(cluster: Cluster, copy: Path) -> tuple[int, list[int]]:
    survivor, lost = sort_keepers(cluster)
    cluster.stop(survivor)
    shutil.copytree(cluster.data_dir(survivor), copy)
    cluster.start(survivor)
    cluster.await_healthy()
    return survivor, lost


def recovered(cluster: Cluster) -> set[str]:
    return {table["name"] for table in cluster.retrying("GET", "/v1/tables").ok()["tables"]} - {"other"}


def check_held_expiry(cluster: Cluster, table: str) -> None:
    def rows() -> list[object]:
        return list(cluster.retrying("GET", f"/v1/tables/{table}/rows?key=1").ok()["rows"])

    cluster.insert(table, [{"id": 1, "ts": "2020-01-01T00:00:00Z"}])
    time.sleep(5)  # A leader of the catalog has told the time, and rows have had many turns to expire.
    assert rows()
    cluster.cli("accept-time")
    eventually(lambda: not rows(), "the row to expire")


def new_token(cluster: Cluster, name: str) -> str:
    cluster.retrying("PUT", f"/v1/principals/{name}", {"write": ["t"]}).ok()
    return str(cluster.retrying("POST", f"/v1/principals/{name}/tokens").ok()["token"])


def test_a_new_principal_does_not_get_the_keys_of_a_forgotten_one(start_cluster: StartCluster, tmp_path: Path) -> None:
    cluster = start_cluster(nodes=6, partitions=1)
    cluster.create_table("t", SCHEMA)
    survivor, lost = copy_a_keeper(cluster, tmp_path / "copy")
    token = new_token(cluster, "forgotten")
    headers = {"Idempotency-Key": "1"}
    cluster.insert("t", [{"id": 1}], token=token, headers=headers)
    rescue_catalog(cluster, survivor, lost, tmp_path / "copy")
    cluster.await_healthy()
    assert cluster.insert("t", [{"id": 2}], token=new_token(cluster, "new"), headers=headers)["inserted"] == 1


def test_two_rescues_from_one_copy_give_out_different_ids(start_cluster: StartCluster, tmp_path: Path) -> None:
    cluster = start_cluster(nodes=6, partitions=1)
    survivor, lost = copy_a_keeper(cluster, tmp_path / "copy")
    for table in ("first", "second"):
        rescue_catalog(cluster, survivor, lost, tmp_path / "copy")
        cluster.await_healthy()
        cluster.create_table(table, SCHEMA)
        assert cluster.insert(table, ROWS)["inserted"] == len(ROWS)


@pytest.mark.parametrize("is_purged", [False, True])
def test_a_forgotten_table_is_recovered(start_cluster: StartCluster, tmp_path: Path, is_purged: bool) -> None:
    cluster = start_cluster(nodes=6, partitions=1)
    survivor, lost = copy_a_keeper(cluster, tmp_path / "copy")
    cluster.create_table("forgotten", SCHEMA)
    cluster.insert("forgotten", ROWS)
    cluster.cli("table", "purge", "forgotten")  # It waits for every replica.
    rescue_catalog(cluster, survivor, lost, tmp_path / "copy")
    cluster.await_healthy()
    cluster.cli("table", "purge", "other") if is_purged else cluster.create_table("other", SCHEMA)
    [name] = eventually(lambda: recovered(cluster), "the forgotten table")
    assert name.startswith("recovered_")
    assert cluster.retrying("POST", "/v1/query", {"sql": f"select id from {name} order by id"}).ok()["rows"] == ROWS


def test_a_recovered_table_does_not_expire_unasked(start_cluster: StartCluster, tmp_path: Path) -> None:
    cluster = start_cluster(nodes=6, partitions=1, limits={"expire_rows_interval": "100ms"})
    survivor, lost = copy_a_keeper(cluster, tmp_path / "copy")
    cluster.create_table("forgotten", TIMED)
    cluster.cli("table", "purge", "forgotten")  # It waits for every replica.
    rescue_catalog(cluster, survivor, lost, tmp_path / "copy")
    cluster.await_healthy()
    cluster.create_table("other", SCHEMA)
    [name] = eventually(lambda: recovered(cluster), "the forgotten table")
    check_held_expiry(cluster, name)


def test_a_rescue_of_the_catalog_holds_the_expiry_though_it_is_cut_short(start_cluster: StartCluster) -> None:
    cluster = start_cluster(nodes=6, partitions=1, limits={"expire_rows_interval": "100ms"})
    cluster.create_table("t", TIMED)
    survivor, lost = sort_keepers(cluster)
    cluster.kill(*lost)
    seen = len(cluster.log(survivor))
    options = ["--yes", "--keep-tokens", *as_operator(cluster, survivor)]
    with subprocess.Popen([TALLYHOST, "declare-lost", *map(str, lost), *options]) as command:
        while command.poll() is None and "goes on without the lost disk" not in cluster.log(survivor)[seen:]:
            time.sleep(0.002)
        cluster.kill(survivor)
        command.kill()
    others = set(cluster.ids) - {survivor, *lost}
    cluster.kill(*others)  # They forget the declaration too.
    for node in (survivor, *others):
        cluster.start(node)
    check_held_expiry(cluster, "t")


def test_the_keyed_rows_of_a_principal_that_is_made_again_are_not_doubled(
    start_cluster: StartCluster, tmp_path: Path
) -> None:
    cluster = start_cluster(nodes=6, partitions=1)
    cluster.create_table("t", KEYLESS)
    survivor, lost = copy_a_keeper(cluster, tmp_path / "copy")
    headers = {"Idempotency-Key": "1"}
    cluster.insert("t", ROWS, token=new_token(cluster, "writer"), headers=headers)
    rescue_catalog(cluster, survivor, lost, tmp_path / "copy")
    cluster.await_healthy()
    cluster.insert("t", ROWS, token=new_token(cluster, "writer"), headers=headers)
    assert len(cluster.retrying("GET", "/v1/tables/t/rows?key=1").ok()["rows"]) == 1


def test_a_rescue_gives_up_a_disk_that_every_catalog_has_forgotten(start_cluster: StartCluster, tmp_path: Path) -> None:
    cluster = start_cluster(nodes=5, partitions=10)
    survivor, *lost = cluster.await_healthy()["catalog"]["replicas"]
    cluster.stop(survivor)
    shutil.copytree(cluster.data_dir(survivor), tmp_path / "copy")
    cluster.start(survivor)
    for node in lost:
        cluster.await_healthy()
        cluster.kill(node)
        cluster.wipe(node)
        cluster.start(node)
        eventually(
            lambda: all(len(one["sound"]) == 3 for one in cluster.await_healthy()["partitions"]), "three replicas"
        )
    rescue_catalog(cluster, survivor, lost, tmp_path / "copy")
    time.sleep(15)
    assert all(one["serving"] for one in cluster.status()["partitions"])
