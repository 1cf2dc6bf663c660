"""A rescue closes a table until it is replaced or reopened, and never swaps in or destroys what it cannot vouch for."""

import os
import secrets
import shutil
from collections.abc import Callable
from pathlib import Path

import pytest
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


@pytest.mark.parametrize(("knew_the_stage", "swaps"), [(True, 1), (False, 1), (False, 2)])
def test_a_swap_that_only_the_partitions_know_is_recalled(
    start_cluster: StartCluster, tmp_path: Path, knew_the_stage: bool, swaps: int
) -> None:
    cluster = start_cluster(nodes=6, partitions=1, limits={"stage_lease": "10min"})
    table = Table(cluster)
    stage = table.stage(1) if knew_the_stage else None
    survivor, lost = copy_a_keeper(cluster, tmp_path / "copy")
    for generation in range(1, swaps + 1):
        (stage or table.stage(generation)).swap().ok()
    once = {"Idempotency-Key": "after the swap"}
    table.send("POST", "/rows", rows_of(7, [ROWS]), headers=once).ok()
    if swaps == 2:
        cluster.cli("table", "purge", table.name)  # The partitions then know it from a checkpoint, and not the log.
    rescue_catalog(cluster, survivor, lost, tmp_path / "copy")
    cluster.await_healthy()
    Table(cluster)  # This gives up all that is forgotten, as does the purge.
    cluster.cli("table", "purge", table.name)
    assert table.marks()["closed"] == "1"
    assert table.counts() == {swaps: ROWS, 7: 1}

    assert table.send("POST", "/rows", rows_of(7, [ROWS]), headers=once).ok()["inserted"] == 1
    cluster.insert(table.name, rows_of(8, [ROWS + 1]))
    assert table.counts() == {swaps: ROWS, 7: 1, 8: 1}
    table.stage(9).swap().ok()
    assert table.counts() == {9: ROWS}


def test_a_table_whose_drop_is_forgotten_is_closed_and_can_be_replaced(
    start_cluster: StartCluster, tmp_path: Path
) -> None:
    cluster = start_cluster(nodes=6, partitions=1, limits={"stage_lease": "10min"})
    table = Table(cluster)
    stage = table.stage(1)
    survivor, lost = copy_a_keeper(cluster, tmp_path / "copy")
    stage.swap().ok()
    table.send("DELETE").ok()
    rescue_catalog(cluster, survivor, lost, tmp_path / "copy")
    cluster.await_healthy()
    assert table.marks()["closed"] == "1"
    refused = cluster.retrying("POST", "/v1/query", table.query())
    assert refusal(refused) == (500, "table_missing")
    assert f"tallyhost load {table.name} --replace" in refused.json()["detail"]
    table.stage(2).swap().ok()
    assert table.counts() == {2: ROWS}


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="the catalog does not recall a drop")
def test_a_table_whose_drop_is_forgotten_gives_no_500(start_cluster: StartCluster, tmp_path: Path) -> None:
    cluster = start_cluster(nodes=6, partitions=1)
    table = Table(cluster)
    survivor, lost = copy_a_keeper(cluster, tmp_path / "copy")
    table.send("DELETE").ok()
    rescue_catalog(cluster, survivor, lost, tmp_path / "copy")
    cluster.await_healthy()
    if cluster.retrying("POST", "/v1/query", table.query()).status == 500:
        pytest.fail("the table is listed, and cannot be read")


class Secret:
    """A row in a table of its own, which can be looked for on the disks."""

    def __init__(self, cluster: Cluster) -> None:
        note = {"name": "note", "type": "string", "nullable": True}
        self.table = Table(cluster, schema={**SCHEMA, "columns": [*SCHEMA["columns"], note]})
        self.text = secrets.token_hex()
        self.row = {"id": ROWS, "generation": 0, "note": self.text}
        cluster.insert(self.table.name, [self.row])

    def holders_after_a_purge(self) -> list[Path]:
        cluster = self.table.cluster
        self.table.send("DELETE", f"/rows?key={ROWS}").ok()
        cluster.cli("table", "purge", self.table.name)
        assert self.table.counts() == {0: ROWS}
        cluster.kill(*cluster.ids)
        files = (file for node in cluster.ids for file in cluster.data_dir(node).rglob("*") if file.is_file())
        return [file for file in files if self.text.encode() in file.read_bytes()]


def test_a_purge_erases_a_row_from_a_stage_that_a_rescue_has_forgotten(start_cluster: StartCluster) -> None:
    cluster = start_cluster()
    secret = Secret(cluster)
    cluster.cli("table", "purge", secret.table.name)  # It waits until the disk that survives has every row.
    secret.table.stage(1).write([secret.row]).ok()
    cluster.await_healthy()
    lose_two_disks(cluster)
    assert secret.holders_after_a_purge() == []


@pytest.fixture
def own_boot_memory(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setenv("TALLYHOST_BOOT_DIR", str(tmp_path / "boot"))


def put_back_the_keepers(cluster: Cluster, copies: Path, meanwhile: Callable[[], object]) -> None:
    """The catalog forgets what happens meanwhile, though no disk is declared lost. The rows' node does not."""
    status = cluster.await_healthy()
    keepers = status["catalog"]["replicas"]
    assert not set(keepers) & set(status["partitions"][0]["replicas"])
    cluster.down()
    for node in keepers:
        shutil.copytree(cluster.data_dir(node), copies / str(node))
    cluster.up()
    meanwhile()
    cluster.down()
    for node in cluster.ids:
        (cluster.data_dir(node) / "cluster/catalog").write_bytes(b"damaged")
    for node in keepers:
        cluster.wipe(node)
        shutil.copytree(copies / str(node), cluster.data_dir(node))
    shutil.rmtree(os.environ["TALLYHOST_BOOT_DIR"])
    cluster.up().await_healthy()


@pytest.mark.usefixtures("own_boot_memory")
def test_a_purge_erases_a_row_from_a_stage_that_was_forgotten_without_a_lost_disk(
    start_cluster: StartCluster, tmp_path: Path
) -> None:
    cluster = start_cluster(nodes=6, replicas=1, partitions=1)
    secret = Secret(cluster)
    put_back_the_keepers(cluster, tmp_path / "copy", lambda: secret.table.stage(1).write([secret.row]).ok())
    assert secret.holders_after_a_purge() == []


@pytest.mark.usefixtures("own_boot_memory")
def test_a_swap_is_recalled_without_a_lost_disk(start_cluster: StartCluster, tmp_path: Path) -> None:
    cluster = start_cluster(nodes=6, replicas=1, partitions=1)
    table = Table(cluster)
    put_back_the_keepers(cluster, tmp_path / "copy", lambda: table.stage(1).swap().ok())
    cluster.cli("table", "purge", table.name)
    assert table.counts() == {1: ROWS}
