"""What a rescue may have lost is decided by the groups' voters, and not by how many disks the command names."""

import datetime
import shutil
import signal
import subprocess
import time
from collections.abc import Callable
from pathlib import Path

import pytest
from conftest import StartCluster
from harness import TALLYHOST, Cluster, eventually
from test_revocations_that_a_node_missed import as_operator

COLUMNS = [{"name": "id", "type": "int64"}]
SCHEMA = {"columns": COLUMNS, "partition_by": "id", "primary_key": ["id"]}


def declare(cluster: Cluster, *nodes: int) -> None:
    eventually(lambda: cluster.cli("declare-lost", *nodes, "--yes", "--keep-tokens", check=False).returncode == 0)


def load(cluster: Cluster, folder: Path) -> str:
    """Returns the complaint."""
    (folder / "rows.csv").write_text("id\n" + "".join(f"{n}\n" for n in range(100)))
    done = cluster.cli("load", "t", folder / "rows.csv", check=False)
    return done.stderr if done.returncode else ""


def cut_a_declaration_short(cluster: Cluster, gateway: int) -> None:
    """Node 2 hears of the loss, and the catalog cannot record it without node 3. Then all forget what is in memory."""
    eventually(lambda: "declare-lost" in cluster.cli("status", check=False).stdout, "the advice")
    cluster.pause(3)
    command = [TALLYHOST, "declare-lost", "1", "--yes", "--keep-tokens", *as_operator(cluster, gateway)]
    with subprocess.Popen(command, stdout=subprocess.DEVNULL) as first:
        try:
            eventually((cluster.data_dir(2) / "cluster/doubted").exists, "node 2 to hear of the loss")
            cluster.kill(gateway)
        finally:
            first.kill()
    assert first.returncode == -signal.SIGKILL
    cluster.kill(2, 3)
    for node in (2, 3, gateway):
        cluster.start(node)
    eventually(lambda: "declare-lost" in cluster.cli("status", check=False).stdout, "the advice to repeat it")


def race_a_declaration(cluster: Cluster, _: int) -> None:
    """Its node dies once the catalog has a leader again, which may or may not have recorded the loss."""
    eventually(lambda: "declare-lost" in cluster.cli("status", check=False).stdout, "the advice")
    command = [TALLYHOST, "declare-lost", "1", "--yes", "--keep-tokens", *as_operator(cluster, 2)]
    with subprocess.Popen(command, stdout=subprocess.DEVNULL) as first:
        while first.poll() is None and cluster.request("GET", "/v1/tables", node=2).status != 200:
            time.sleep(0.002)
        first.kill()
        cluster.kill(2)
    cluster.start(2)


@pytest.mark.parametrize("first_try", [None, cut_a_declaration_short, race_a_declaration])
def test_one_lost_disk_beside_an_old_copy_closes_the_tables(
    start_cluster: StartCluster, tmp_path: Path, first_try: Callable[[Cluster, int], None] | None
) -> None:
    cluster = start_cluster(partitions=4, gateways=1 if first_try is cut_a_declaration_short else 0)
    cluster.create_table("t", SCHEMA)
    cluster.await_healthy()
    cluster.stop(2)
    shutil.copytree(cluster.data_dir(2), tmp_path / "copy")
    cluster.start(2)
    cluster.await_healthy()
    cluster.stop(3)
    assert load(cluster, tmp_path) == ""
    cluster.kill(1, 2)
    cluster.wipe(1)
    cluster.wipe(2)
    shutil.copytree(tmp_path / "copy", cluster.data_dir(2), dirs_exist_ok=True)
    cluster.start(2)
    cluster.start(3)
    if first_try:
        first_try(cluster, cluster.ids[-1])
    declare(cluster, 1)
    assert "source open" in load(cluster, tmp_path)


def test_two_of_three_voters_are_a_rescue_with_five_replicas_too(start_cluster: StartCluster, tmp_path: Path) -> None:
    cluster = start_cluster(nodes=3, replicas=5, partitions=4)
    cluster.create_table("t", SCHEMA)
    cluster.stop(1)
    assert load(cluster, tmp_path) == ""
    lose_all_but_the_first(cluster)
    assert "source open" in load(cluster, tmp_path)


def test_one_lost_disk_beside_sound_ones_is_no_rescue(start_cluster: StartCluster, tmp_path: Path) -> None:
    cluster = start_cluster(partitions=4)
    cluster.create_table("t", SCHEMA)
    cluster.await_healthy()
    cluster.kill(3)
    declare(cluster, 3)
    assert load(cluster, tmp_path) == ""


def lose_all_but_the_first(cluster: Cluster) -> None:
    cluster.kill(2, 3)
    for node in (2, 3):
        cluster.wipe(node)
    for node in cluster.ids:
        cluster.start(node)
    declare(cluster, 2, 3)


def test_no_row_expires_by_a_retention_that_a_rescue_may_have_brought_back(start_cluster: StartCluster) -> None:
    cluster = start_cluster(partitions=2, limits={"expire_rows_interval": "100ms"})
    timed = {**SCHEMA, "columns": [*COLUMNS, {"name": "ts", "type": "timestamp"}], "order_by": "ts"}
    cluster.create_table("t", {**timed, "retention_s": 3600})
    cluster.await_healthy()
    cluster.stop(1)
    cluster.create_table("t", {**timed, "retention_s": 0})
    lose_all_but_the_first(cluster)
    assert "No row expires since the restore or rescue: table t" in str(cluster.status()["problems"])

    def count() -> int:
        return cluster.retrying("POST", "/v1/query", {"sql": "select count(*) as n from t"}).ok()["rows"][0]["n"]

    old = datetime.datetime.now(datetime.UTC) - datetime.timedelta(days=1)
    cluster.insert("t", [{"id": 1, "ts": old.isoformat()}])
    time.sleep(3)
    assert count() == 1
    cluster.cli("accept-time")
    eventually(lambda: count() == 0, "the row to expire")
