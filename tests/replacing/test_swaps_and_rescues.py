"""A rescue closes a table until it is replaced or reopened, and never swaps in or destroys what it cannot vouch for."""

import secrets
import shutil
from pathlib import Path

from conftest import StartCluster
from harness import Cluster
from stages import ROWS, SCHEMA, Table, refusal, rows_of
from test_ids_after_a_rescue import copy_a_keeper, rescue_catalog


def lose_two_disks(cluster: Cluster) -> None:
    cluster.kill(2, 3)
    for node in (2, 3):
        cluster.wipe(node)
        cluster.start(node)
    cluster.cli("declare-lost", 2, 3, "--yes")
    cluster.await_healthy()


def test_a_rescue_voids_a_stage_and_closes_the_tables(start_cluster: StartCluster) -> None:
    cluster = start_cluster()
    replaced, reopened = Table(cluster), Table(cluster)
    stage, before = replaced.stage(1), reopened.marks()
    assert (before["closed"], before["losses"]) == ("0", "0")
    lose_two_disks(cluster)
    assert refusal(stage.swap()) == (409, "stage_gone")
    assert replaced.marks()["closed"] == reopened.marks()["closed"] == "1"
    cluster.insert(replaced.name, rows_of(7, [ROWS]))

    replaced.stage(2).swap().ok()
    assert (replaced.marks()["closed"], replaced.counts()) == ("0", {2: ROWS})
    assert refusal(reopened.send("POST", "/reopen", headers={"Tallyhost-Losses": "0"})) == (409, "rescued")
    reopened.send("POST", "/reopen", headers={"Tallyhost-Losses": reopened.marks()["losses"]}).ok()
    assert reopened.marks()["closed"] == Table(cluster).marks()["closed"] == "0"

    lose_two_disks(cluster)
    assert replaced.marks()["closed"] == reopened.marks()["closed"] == "1"


def test_a_later_copy_of_the_catalog_brings_a_forgotten_swap_back(start_cluster: StartCluster, tmp_path: Path) -> None:
    cluster = start_cluster(nodes=6, partitions=1, limits={"stage_lease": "10min"})
    table = Table(cluster)
    stage = table.stage(1)
    survivor, lost = copy_a_keeper(cluster, tmp_path / "copy")
    stage.swap().ok()
    cluster.insert(table.name, rows_of(7, [ROWS]))
    cluster.kill(*cluster.ids)
    for node in (survivor, *lost):
        cluster.wipe(node)
    shutil.copytree(tmp_path / "copy", cluster.data_dir(survivor))
    for node in cluster.ids:
        cluster.start(node)
    cluster.cli("declare-lost", *lost, "--yes")
    cluster.await_healthy()
    assert table.counts() == {1: ROWS, 7: 1}


def test_a_table_whose_swap_is_forgotten_is_closed_and_can_be_replaced(
    start_cluster: StartCluster, tmp_path: Path
) -> None:
    cluster = start_cluster(nodes=6, partitions=1, limits={"stage_lease": "10min"})
    table = Table(cluster)
    stage = table.stage(1)
    survivor, lost = copy_a_keeper(cluster, tmp_path / "copy")
    stage.swap().ok()
    rescue_catalog(cluster, survivor, lost, tmp_path / "copy")
    cluster.await_healthy()
    assert table.marks()["closed"] == "1"
    refused = cluster.retrying("POST", "/v1/query", table.query())
    assert refusal(refused) == (500, "table_missing")
    assert f"tallyhost load {table.name} --replace" in refused.json()["detail"]
    table.stage(2).swap().ok()
    assert table.counts() == {2: ROWS}


def test_a_purge_erases_a_row_from_a_stage_that_a_rescue_has_forgotten(start_cluster: StartCluster) -> None:
    cluster = start_cluster()
    note = {"name": "note", "type": "string", "nullable": True}
    table = Table(cluster, schema={**SCHEMA, "columns": [*SCHEMA["columns"], note]})
    secret = secrets.token_hex()
    row = {"id": ROWS, "generation": 0, "note": secret}

    def holders() -> list[Path]:
        files = (file for node in cluster.ids for file in cluster.data_dir(node).rglob("*") if file.is_file())
        return [file for file in files if secret.encode() in file.read_bytes()]

    cluster.insert(table.name, [row])
    table.stage(1).write([row]).ok()
    cluster.await_healthy()
    lose_two_disks(cluster)
    table.send("DELETE", f"/rows?key={ROWS}").ok()
    cluster.cli("table", "purge", table.name)
    assert table.counts() == {0: ROWS}
    cluster.kill(*cluster.ids)
    assert holders() == []
