"""Two declarations do not add up to a rescue, though one of the nodes runs on an empty folder meanwhile."""

import itertools
import time
from pathlib import Path

import pytest
from conftest import StartCluster
from harness import eventually

SCHEMA = {"columns": [{"name": "id", "type": "int64"}], "partition_by": "id", "primary_key": ["id"]}


@pytest.mark.parametrize("meanwhile", ["down", "empty", "undeclared"])
def test_a_holder_that_was_declared_lost_by_itself_holds_up_a_rescue(
    start_cluster: StartCluster, tmp_path: Path, meanwhile: str
) -> None:
    cluster = start_cluster(nodes=7, partitions=14)
    cluster.create_table("t", SCHEMA)
    status = cluster.await_healthy()
    catalog = set(status["catalog"]["replicas"])
    partition = min(status["partitions"], key=lambda each: len(catalog & set(each["replicas"])))
    stayer, survivor, former = sorted(partition["replicas"], key=lambda node: node in catalog)

    def read(key: int) -> dict:
        return cluster.retrying("GET", f"/v1/tables/t/rows?key={key}").ok()

    def holders() -> set[int]:
        return set(cluster.status()["partitions"][partition["id"]]["replicas"])

    key = next(key for key in itertools.count() if read(key)["partition"] == partition["id"])
    cluster.kill(survivor)
    cluster.cli("drain", former, "--no-wait")
    eventually(lambda: former not in holders(), "the partition to move")
    time.sleep(3)  # For the other groups' moves.
    (newcomer,) = holders() - {stayer, survivor}
    cluster.insert("t", [{"id": key}])
    cluster.kill(stayer, former, newcomer)
    cluster.start(survivor)

    if meanwhile != "undeclared":
        cluster.cli("declare-lost", newcomer, "--yes")
    if meanwhile != "down":
        cluster.data_dir(newcomer).rename(tmp_path / "disk")
        cluster.start(newcomer)
        time.sleep(2)  # It joins.
    cluster.cli("declare-lost", stayer, former, "--yes")
    time.sleep(8)  # A rescue begins after 3 s of silence.
    answer = cluster.request("GET", f"/v1/tables/t/rows?key={key}")
    assert answer.retryable or answer.ok()["rows"] == [{"id": key}]
    command = "declare-lost " + " ".join(map(str, sorted((stayer, former, newcomer))))
    assert command in str(cluster.status()["problems"])
    cluster.cli(*command.split(), "--yes")
    assert read(key)["rows"] == []
