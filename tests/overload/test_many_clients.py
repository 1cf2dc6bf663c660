"""What many clients ask at once neither stops a node's loop nor fills its memory."""

import contextlib
import os
import resource
import socket
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from urllib.parse import urlsplit

from conftest import StartCluster
from harness import Cluster, eventually


def cpu_ticks(cluster: Cluster) -> tuple[int, int]:
    """Of the node's loop, and of all its threads."""
    pid = cluster.pid(1)
    loop, whole = (
        Path(path).read_text().rpartition(")")[2].split()
        for path in (f"/proc/{pid}/task/{pid}/stat", f"/proc/{pid}/stat")
    )
    return int(loop[11]), int(whole[11])


def test_the_loop_does_not_render_a_list_of_wide_tables(start_cluster: StartCluster) -> None:
    cluster = start_cluster(nodes=1, replicas=1, partitions=1)
    columns = [{"name": f"feature_{number}", "type": "int64"} for number in range(250)]
    schema = {"columns": columns, "partition_by": "feature_0", "primary_key": ["feature_0"]}
    names = [f"t{number:02}" for number in range(40)]
    for name in names:
        cluster.create_table(name, schema)
    before = cpu_ticks(cluster)
    with ThreadPoolExecutor(8) as pool:
        for listed in pool.map(lambda _: cluster.retrying("GET", "/v1/tables").ok(), range(150)):
            assert listed == {"tables": [{"name": name, "schema": schema} for name in names]}
    loop, whole = (after - first for first, after in zip(before, cpu_ticks(cluster), strict=True))
    assert loop < whole / 2


def test_unfinished_requests_leave_a_node_within_its_memory(start_cluster: StartCluster) -> None:
    most_files = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
    cluster = start_cluster(nodes=1, replicas=1, partitions=1, memory_mib=256, limits={"slow_client_grace": "10min"})
    url, before_mib = urlsplit(cluster.url(1)), cluster.peak_mib(1)
    head = b"POST /v1/query HTTP/1.1\r\nHost: a\r\nContent-Length: 16384\r\nCookie: " + b"a" * 32_000 + b"\r\n\r\n"
    with contextlib.ExitStack() as clients:
        for _ in range(min(5000, most_files // 2)):
            with contextlib.suppress(OSError):
                client = clients.enter_context(socket.create_connection((url.hostname, url.port), 5))
                client.sendall(head + b"b" * 16_383)
        with contextlib.suppress(OSError):
            cluster.request("GET", "/healthz")  # It is accepted after all of those.
    eventually(lambda: cluster.request("GET", "/healthz").status == 200, "a free connection")
    assert os.environ.get("TALLYHOST_SANITIZED") or cluster.peak_mib(1) <= min(before_mib + 64, 256)
