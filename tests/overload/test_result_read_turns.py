"""One principal's reads of stored results do not keep another's waiting behind them all."""

import contextlib
import select
import shutil
from pathlib import Path

from conftest import StartCluster
from harness import ROOT, connect, receive, tallyhost

READS = 300
PATIENT = {"Tallyhost-Deadline-Ms": "30000"}


def test_a_storm_of_reads_does_not_hold_up_another_principal(start_cluster: StartCluster, tmp_path: Path) -> None:
    (folder := tmp_path / "noise").mkdir()
    shutil.copy(ROOT / "tests" / "services" / "noise.cc", folder)
    tallyhost("build", folder)
    cluster = start_cluster()
    cluster.deploy("noise", folder / "noise.wasm")
    cluster.retrying("PUT", "/v1/principals/other", {"admin": True}).ok()
    token = cluster.retrying("POST", "/v1/principals/other/tokens").ok()["token"]
    call = cluster.call("noise/noise", {"seed": 1, "size": 50_000}, key="report").headers["tallyhost-call-id"]
    leader = cluster.await_healthy()["result_groups"][(int(call.split("-")[0], 16) - 1) % 24]["leader"]
    door = leader % 3 + 1
    cluster.retrying("GET", f"/v1/calls/{call}", token=token, node=door)
    with contextlib.ExitStack() as stack:
        *storm, last = (stack.enter_context(contextlib.closing(connect(cluster.url(door)))) for _ in range(READS + 1))
        arrivals = stack.enter_context(select.epoll())  # It lists connections in the order in which their answers came.
        # No read can end without a majority, so all are in line before the first does.
        with contextlib.ExitStack() as pause:
            for node in set(cluster.ids) - {door}:
                cluster.pause(node)
                pause.callback(cluster.resume, node)
            for link in (*storm, last):
                bearer = f"Bearer {token if link is last else cluster.token}"
                link.request("GET", f"/v1/calls/{call}", headers={"Authorization": bearer, **PATIENT})
                arrivals.register(link.sock, select.EPOLLIN | select.EPOLLONESHOT)
            cluster.metric("http_connections", door)  # By then the node has read the requests.
        order = []
        while last.sock.fileno() not in order:
            order += [socket for socket, _ in arrivals.poll()]
        assert order.index(last.sock.fileno()) < READS // 2
        assert receive(last).status == 200
