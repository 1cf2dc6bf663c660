"""A node that has lost its log must not keep the results of groups that have moved away."""

import errno
import shutil

import pytest
from failing_calls import FailingCalls
from harness import ROOT, eventually, tallyhost
from test_disk_errors import NOTES, ask, checkpoint


@pytest.fixture(scope="module")
def noise(tmp_path_factory):
    folder = tmp_path_factory.mktemp("noise")
    shutil.copy(ROOT / "tests" / "services" / "noise.cc", folder)
    tallyhost("build", folder, "--output", folder / "service.wasm")
    return folder / "service.wasm"


@pytest.mark.parametrize("log", ["unreadable", "missing"])
def test_a_purge_leaves_no_erased_result_on_a_node_that_lost_its_log(noise, start_cluster, tmp_path, monkeypatch, log):
    def kept():
        files = b"".join(path.read_bytes() for path in (cluster.data_dir(4) / "results").glob("*.sst"))
        return sum(answer.body[100:140] in files for answer in answers)

    def repaired():
        problems = [problem["what"] for problem in cluster.status()["problems"]]
        return [what for what in problems if "disk is free" not in what] == ["Given up for dead: node 4"]

    calls = FailingCalls(tmp_path, monkeypatch)
    cluster = start_cluster(nodes=4, partitions=1, limits={"absent_after": "1s", "replace_absent_after": "2s"})
    cluster.deploy("noise", noise)
    cluster.create_table("notes", NOTES)
    answers = [ask(cluster, seed) for seed in range(50)]
    checkpoint(cluster)
    assert kept() > 0
    cluster.kill(4)
    eventually(repaired, "its replicas to be made elsewhere")
    if log == "missing":
        shutil.rmtree(cluster.data_dir(4) / "log")
    with calls.failing("read", errno.EIO, cluster.data_dir(4) / "log" / ("*.log" if log == "unreadable" else "none")):
        cluster.cli("cluster", "start-node", 4, check=False)
        eventually(lambda: log != "unreadable" or (cluster.data_dir(4) / "log.damaged").exists(), "the log to go")
    cluster.await_healthy()
    for answer in answers:
        cluster.retrying("DELETE", f"/v1/calls/{answer.headers['tallyhost-call-id']}").ok()
    cluster.cli("table", "purge", "notes")
    assert kept() == 0
