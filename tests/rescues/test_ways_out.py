"""The manual's ways out of a full node and of a lost majority."""

import contextlib
import random
import subprocess

import pytest
from harness import Cluster, eventually, tallyhost

MIB = 2**20
NOTES = {
    "columns": [{"name": "key", "type": "int64"}, {"name": "text", "type": "string"}],
    "partition_by": "key",
    "primary_key": ["key"],
}


@contextlib.contextmanager
def with_one_small_disk(folder, partitions, log_keep_bytes="512MiB", nodes=3):
    """Node 3 has 96 MiB, of which 32 are its reserve. Mounting needs root."""
    cluster = Cluster(folder)
    (disk := folder / "node-3").mkdir(parents=True)
    mount = ["mount", "-t", "tmpfs", "-o", "size=96m,mode=700", "tmpfs", disk]
    if subprocess.run(mount, capture_output=True, check=False).returncode != 0:
        pytest.skip("this user may not mount a tmpfs")
    try:
        limits = {"disk_reserve_bytes": 32 * MIB, "log_segment_bytes": MIB, "log_keep_bytes": log_keep_bytes}
        yield cluster.up(nodes=nodes, partitions=partitions, cores=1, limits=limits)
    finally:
        cluster.close()
        subprocess.run(["umount", disk], check=True)


def load(cluster, table, size_mib):
    cluster.create_table(table, NOTES)
    noise = random.Random(1)
    for part in range(size_mib):
        cluster.insert(table, [{"key": part * 512 + n, "text": noise.randbytes(2048).hex()} for n in range(512)])


def block_bytes(cluster):
    total = 0
    for block in cluster.data_dir(3).glob("groups/*/*.block"):
        with contextlib.suppress(FileNotFoundError):
            total += block.stat().st_size
    return total


def test_a_full_node_hears_of_a_drop_and_catches_up(tmp_path):
    with with_one_small_disk(tmp_path / "cluster", partitions=4) as cluster:
        load(cluster, "kept", 2)
        load(cluster, "large", 80)
        eventually(lambda: block_bytes(cluster) > 25 * MIB, "the small disk to fill")
        cluster.retrying("DELETE", "/v1/tables/large").ok()
        eventually(lambda: block_bytes(cluster) < 10 * MIB, "the full node to free the table")
        cluster.await_healthy()


def test_init_says_why_emptied_nodes_form_no_new_cluster(start_cluster):
    cluster = start_cluster(partitions=1, limits={"formation_deadline": "5s"})
    for nodes in ((2, 3), (1,)):
        cluster.kill(*nodes)
        for node in nodes:
            cluster.wipe(node)
            cluster.start(node)
            eventually(lambda node=node: cluster.log(node).count("entered cluster") == 2, "the old catalog to arrive")
    options = ("--url", cluster.url(1), "--secret-file", cluster.dir / "secret", "--nodes", 3, "--partitions", 1)
    assert "stop all nodes, then empty their folders" in tallyhost("cluster", "init", *options, check=False).stderr


@pytest.mark.parametrize("log_keep_bytes", ["4MiB", "512MiB"])
def test_a_full_node_hears_of_a_drop_that_leaves_more_than_its_reserve(tmp_path, log_keep_bytes):
    with with_one_small_disk(tmp_path / "cluster", 1, log_keep_bytes) as cluster:
        load(cluster, "kept", 40)
        load(cluster, "large", 40)
        cluster.retrying("DELETE", "/v1/tables/large").ok()
        eventually(lambda: cluster.metric("snapshots_installed_total", 3) > 0, "the full node to take a copy")
        eventually(lambda: block_bytes(cluster) < 45 * MIB, "it to free the table")


def test_a_full_node_makes_room_for_a_copy_after_a_voter_that_it_knew_has_left(tmp_path):
    with with_one_small_disk(tmp_path / "cluster", 1, nodes=4) as cluster:
        assert set(cluster.await_healthy()["partitions"][0]["replicas"]) == {1, 2, 3}
        load(cluster, "kept", 40)
        load(cluster, "large", 40)
        cluster.cli("drain", 1)
        cluster.stop(1)
        cluster.retrying("DELETE", "/v1/tables/large").ok()
        eventually(lambda: cluster.metric("snapshots_installed_total", 3) > 0, "the full node to take a copy")
        eventually(lambda: block_bytes(cluster) < 45 * MIB, "it to free the table")
