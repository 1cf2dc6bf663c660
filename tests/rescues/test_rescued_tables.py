"""A partition that goes on from a replica that had missed changes of tables is told of them again."""

import shutil
from pathlib import Path

import pytest
from conftest import StartCluster
from harness import Cluster, eventually
from test_erasure import holders

COLUMNS = [{"name": "id", "type": "int64"}, {"name": "text", "type": "string"}]
SCHEMA = {"columns": COLUMNS, "partition_by": "id", "primary_key": ["id"]}


def test_a_rescued_partition_learns_of_a_creation_and_a_drop(start_cluster: StartCluster) -> None:
    cluster = start_cluster(nodes=5, partitions=10)
    cluster.create_table("dropped", SCHEMA)
    cluster.insert("dropped", [{"id": key, "text": "SECRETxyzzy123"} for key in range(100)])
    cluster.create_table("kept", SCHEMA)
    cluster.insert("kept", [{"id": key, "text": ""} for key in range(100)])
    status = cluster.await_healthy()
    pair = set(cluster.ids) - set(status["catalog"]["replicas"])
    partition = next(each for each in status["partitions"] if pair < set(each["replicas"]))
    rescued = {each["id"] for each in status["partitions"] if pair < set(each["replicas"])}
    (third,) = set(partition["replicas"]) - pair

    cluster.kill(third)
    cluster.create_table("made", SCHEMA)
    cluster.retrying("DELETE", "/v1/tables/dropped").ok()
    cluster.kill(*pair)
    for node in pair:
        cluster.wipe(node)
    for node in (third, *pair):
        cluster.start(node)
    cluster.cli("declare-lost", *pair, "--yes")
    eventually(lambda: all(len(one["sound"]) == 3 for one in cluster.await_healthy()["partitions"]), "three replicas")

    for table in ("made", "kept"):
        assert cluster.insert(table, [{"id": key, "text": ""} for key in range(100, 200)])["inserted"] == 100
    kept = (cluster.retrying("GET", f"/v1/tables/kept/rows?key={key}").ok() for key in range(100))
    assert all(one["rows"] for one in kept if one["partition"] not in rescued)
    cluster.cli("table", "purge", "dropped")
    cluster.down()
    assert holders(cluster.dir, ["SECRETxyzzy"]) == []


def test_a_partition_that_goes_on_with_an_old_copy_learns_of_the_changes_of_tables(
    start_cluster: StartCluster, tmp_path: Path
) -> None:
    cluster = start_cluster(nodes=5, partitions=10)
    cluster.create_table("dropped", SCHEMA)
    cluster.insert("dropped", [{"id": key, "text": "SECRETxyzzy123"} for key in range(100)])
    cluster.create_table("altered", SCHEMA)
    status = cluster.await_healthy()
    copied, lost = set(cluster.ids) - set(status["catalog"]["replicas"])
    partition = next(each for each in status["partitions"] if {copied, lost} < set(each["replicas"]))
    (third,) = set(partition["replicas"]) - {copied, lost}
    cluster.stop(copied)
    shutil.copytree(cluster.data_dir(copied), tmp_path / "copy")
    cluster.start(copied)
    cluster.await_healthy()

    cluster.kill(third)
    cluster.create_table("made", SCHEMA)
    cluster.create_table(
        "altered", {**SCHEMA, "columns": [*COLUMNS, {"name": "fee", "type": "int64", "nullable": True}]}
    )
    cluster.retrying("DELETE", "/v1/tables/dropped").ok()
    cluster.kill(copied, lost)
    cluster.wipe(lost)
    cluster.wipe(copied)
    shutil.copytree(tmp_path / "copy", cluster.data_dir(copied))
    cluster.start(third)
    cluster.start(copied)
    cluster.cli("declare-lost", lost, "--yes")
    for key in range(100):
        assert cluster.retrying("GET", f"/v1/tables/made/rows?key={key}").ok()["rows"] == []
    assert cluster.insert("made", [{"id": key, "text": ""} for key in range(100)])["inserted"] == 100
    assert cluster.insert("altered", [{"id": key, "text": "", "fee": 1} for key in range(100)])["inserted"] == 100

    cluster.start(lost)  # A purge needs every node.
    cluster.retrying("POST", "/v1/tables/dropped/purge").ok()
    assert holders(cluster.dir, ["SECRETxyzzy"]) == []


def replace(cluster: Cluster, folder: Path, text: str) -> None:
    (file := folder / f"{text}.csv").write_text("id,text\n" + "".join(f"{key},{text}\n" for key in range(100)))
    cluster.cli("load", "t", "--replace", file)


def rows_by_table(cluster: Cluster) -> dict[str, dict[int, str]]:
    names = [table["name"] for table in cluster.retrying("GET", "/v1/tables").ok()["tables"]]
    answers = {name: cluster.retrying("POST", "/v1/query", {"sql": f"select * from {name}"}).ok() for name in names}
    return {name: {row["id"]: row["text"] for row in answer["rows"]} for name, answer in answers.items()}


@pytest.mark.parametrize("past", ["none", "a swap", "a swap and a restore"])
def test_a_partition_that_missed_a_replacement_keeps_its_old_rows(
    start_cluster: StartCluster, tmp_path: Path, past: str
) -> None:
    cluster = start_cluster(nodes=5, partitions=10)
    cluster.create_table("t", SCHEMA)
    cluster.insert("t", [{"id": key, "text": "old"} for key in range(100)])
    if past != "none":
        replace(cluster, tmp_path, "old")
    if past == "a swap and a restore":
        cluster.cli("backup", tmp_path / "backup")
        cluster.down()
        cluster = start_cluster(nodes=5, partitions=10)
        cluster.cli("restore", tmp_path / "backup")
    cluster.cli("table", "purge", "t")  # It waits for every replica.
    status = cluster.await_healthy()
    pair = set(cluster.ids) - set(status["catalog"]["replicas"])
    (third,) = next(set(each["replicas"]) - pair for each in status["partitions"] if pair < set(each["replicas"]))

    cluster.kill(third)
    replace(cluster, tmp_path, "new")
    cluster.kill(*pair)
    for node in pair:
        cluster.wipe(node)
    for node in (third, *pair):
        cluster.start(node)
    cluster.cli("declare-lost", *pair, "--yes")
    if past == "none":
        cluster.cli("table", "purge", "t")
    eventually(lambda: len(cluster.retrying("GET", "/v1/tables").ok()["tables"]) == 2, "the recovered table")

    found = rows_by_table(cluster)
    (recovered,) = set(found) - {"t"}
    assert recovered.startswith("recovered_")
    assert found[recovered] == {key: "old" for key in range(100) if key not in found["t"]}
    assert set(found["t"].values()) == {"new"}

    cluster.await_healthy()
    cluster.cli("table", "purge", "t")
    cluster.down()
    cluster.up()
    assert rows_by_table(cluster) == found
    cluster.retrying("DELETE", f"/v1/tables/{recovered}").ok()
    replace(cluster, tmp_path, "last")
    cluster.cli("table", "purge", "t")
    assert rows_by_table(cluster) == {"t": dict.fromkeys(range(100), "last")}
