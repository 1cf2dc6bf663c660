"""A new node, under a new id, on the address that a removed node had."""

import contextlib
import subprocess

from harness import TALLYHOST, eventually

TABLE = {"columns": [{"name": "k", "type": "int64"}], "partition_by": "k", "primary_key": ["k"]}


@contextlib.contextmanager
def new_node(cluster, folder, port):
    first = int(cluster.url(1).rsplit(":", 1)[1])
    flags = {
        "id": 9,
        "data-dir": folder,
        "listen": f"127.0.0.1:{port}",
        "peer-listen": f"127.0.0.1:{port + 1}",
        "secret-file": cluster.dir / "secret",
        "seeds": f"127.0.0.1:{first + 1},127.0.0.1:{first + 3}",
        "cores": 1,
    }
    with open(folder.with_suffix(".log"), "w") as log:
        node = subprocess.Popen([TALLYHOST, "node", *(f"--{k}={v}" for k, v in flags.items())], stderr=log)
    try:
        yield
    finally:
        node.kill()
        node.wait()


def test_a_purge_succeeds_after_a_machine_has_come_back_under_a_new_id(start_cluster, tmp_path):
    cluster = start_cluster(nodes=4, partitions=4, limits={"steady_after": "1s", "sums_patience": "2s"})
    cluster.create_table("t", TABLE)
    cluster.cli("drain", 4)
    cluster.stop(4)
    with new_node(cluster, tmp_path / "node-9", int(cluster.url(4).rsplit(":", 1)[1])):
        eventually(lambda: any(9 in one["replicas"] for one in cluster.status()["partitions"]))
        cluster.await_healthy()
        eventually(lambda: cluster.request("POST", "/v1/tables/t/purge", node=1).status == 200)
