"""Many clients that fetch one stored result at once must not take a node past `memory`."""

import contextlib
import shutil
from pathlib import Path

import pytest
from conftest import StartCluster
from harness import ROOT, Cluster, connect, receive, tallyhost

MEMORY_MIB = 512
CLIENTS = 900


def peak_mib(cluster: Cluster, node: int) -> int:
    return int(Path(f"/proc/{cluster.pid(node)}/status").read_text().split("VmHWM:")[1].split()[0]) >> 10


@pytest.mark.parametrize("door", ["coordinator", "other"])
def test_a_burst_of_reads_of_a_result_stays_within_memory(
    start_cluster: StartCluster, tmp_path: Path, door: str
) -> None:
    (folder := tmp_path / "noise").mkdir()
    shutil.copy(ROOT / "tests" / "services" / "noise.cc", folder)
    tallyhost("build", folder)
    cluster = start_cluster(memory_mib=MEMORY_MIB, cores=2)
    cluster.deploy("noise", folder / "noise.wasm")
    status = cluster.await_healthy()
    first = cluster.call("noise/noise", {"seed": 1, "size": 1_040_000}, key="report")
    call = first.headers["tallyhost-call-id"]
    leader = status["result_groups"][(int(call.split("-")[0], 16) - 1) % 24]["leader"]
    node = leader if door == "coordinator" else leader % 3 + 1
    headers = {"Authorization": f"Bearer {cluster.token}", "Tallyhost-Deadline-Ms": "30000"}
    with contextlib.ExitStack() as stack:
        links = [stack.enter_context(contextlib.closing(connect(cluster.url(node)))) for _ in range(CLIENTS)]
        for link in links:
            link.connect()
        for _ in range(2):
            for link in links:
                link.request("GET", f"/v1/calls/{call}", headers=headers)
            for link in links:
                reply = receive(link)
                assert reply.retryable or reply.body == first.body
    peaks = {each: peak_mib(cluster, each) for each in cluster.ids}
    assert max(peaks.values()) <= MEMORY_MIB, f"node {leader} leads, and node {node} was asked: {peaks} MiB"
