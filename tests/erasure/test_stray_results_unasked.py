"""A running node drops erased results unasked, also after it has lost its log."""

import shutil
import time
from pathlib import Path

import pytest
from conftest import StartCluster
from harness import ROOT, eventually, tallyhost
from test_disk_errors import NOTES, ask, checkpoint

SCRUB_INTERVAL_S = 10


@pytest.mark.parametrize("log", ["kept", "lost"])
def test_erased_results_go_unasked_from_a_node_that_lost_its_log(
    start_cluster: StartCluster, tmp_path: Path, log: str
) -> None:
    def kept() -> int:
        try:
            files = b"".join(path.read_bytes() for path in (cluster.data_dir(4) / "results").glob("*.sst"))
        except FileNotFoundError:
            return kept()
        return sum(answer.body[100:140] in files for answer in answers)

    def repaired() -> bool:
        problems = [problem["what"] for problem in cluster.status()["problems"]]
        return [what for what in problems if "disk is free" not in what] == ["Given up for dead: node 4"]

    (source := tmp_path / "noise").mkdir()
    shutil.copy(ROOT / "tests" / "services" / "noise.cc", source)
    tallyhost("build", source, "--output", source / "service.wasm")
    limits = {"absent_after": "1s", "replace_absent_after": "2s", "scrub_interval": f"{SCRUB_INTERVAL_S}s"}
    cluster = start_cluster(nodes=4, partitions=1, limits=limits)
    cluster.deploy("noise", source / "service.wasm")
    cluster.create_table("notes", NOTES)
    answers = [ask(cluster, seed) for seed in range(50)]
    checkpoint(cluster)
    assert kept() > 0
    cluster.kill(4)
    eventually(repaired, "its replicas to be made elsewhere")
    if log == "lost":
        shutil.rmtree(cluster.data_dir(4) / "log")
    cluster.start(4)
    cluster.await_healthy()
    for answer in answers:
        cluster.retrying("DELETE", f"/v1/calls/{answer.headers['tallyhost-call-id']}").ok()
    deadline = time.monotonic() + 4 * SCRUB_INTERVAL_S
    while kept() > 0 and time.monotonic() < deadline:
        time.sleep(0.5)
    assert kept() == 0
