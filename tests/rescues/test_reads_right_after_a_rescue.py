"""Reads and calls that wait for a rescue get no final refusal for a table or a column that the last disk had missed."""

import json
import shutil
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from conftest import StartCluster
from harness import RISK_SERVICE, ROOT

SCHEMA = json.loads((ROOT / "examples/sensors/tables/readings.json").read_text())


@pytest.mark.parametrize("missed", ["table", "column"])
def test_a_rescued_partition_answers_the_reads_and_calls_that_waited(
    start_cluster: StartCluster, tmp_path: Path, missed: str
) -> None:
    cluster = start_cluster(nodes=5, partitions=10)
    if missed == "column":
        cluster.create_table(
            "readings", {**SCHEMA, "columns": [c for c in SCHEMA["columns"] if c["name"] != "celsius"]}
        )
    status = cluster.await_healthy()
    copied, lost = pair = set(cluster.ids) - set(status["catalog"]["replicas"])
    partition = next(each for each in status["partitions"] if pair < set(each["replicas"]))
    (third,) = set(partition["replicas"]) - pair
    cluster.stop(copied)
    shutil.copytree(cluster.data_dir(copied), tmp_path / "copy")
    cluster.start(copied)
    cluster.await_healthy()

    cluster.kill(third)
    cluster.create_table("readings", {**SCHEMA, "columns": sorted(SCHEMA["columns"], key=lambda c: "nullable" in c)})
    cluster.deploy("sensors", RISK_SERVICE.with_name("sensors.wasm"))
    reads = (f"/v1/tables/readings/rows?key={key}" for key in range(1000))
    read = next(path for path in reads if cluster.retrying("GET", path).ok()["partition"] == partition["id"])
    cluster.kill(*pair)
    for node in pair:
        cluster.wipe(node)
    shutil.copytree(tmp_path / "copy", cluster.data_dir(copied))
    cluster.start(third)
    cluster.start(copied)

    def call(key: int) -> object:
        headers = {"Idempotency-Key": str(key), "Tallyhost-Deadline-Ms": "10000"}
        return cluster.retrying("GET", "/services/sensors/sites", headers=headers, node=third).ok()

    with ThreadPoolExecutor(8) as pool:
        rows = [pool.submit(lambda: cluster.retrying("GET", read, node=third).ok()["rows"]) for _ in range(4)]
        sites = [pool.submit(call, key) for key in range(4)]
        cluster.cli("declare-lost", lost, "--yes")
    assert [each.result() for each in rows] == [[]] * 4
    assert [each.result() for each in sites] == [{}] * 4
