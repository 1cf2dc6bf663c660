"""A disk that other files have nearly filled, where a drop must free room. Mounting it needs root."""

import contextlib
import os
import random
import shutil
import subprocess
import time

import pytest
from harness import ROOT, TALLYHOST, eventually, tallyhost

MIB = 2**20
NOTES = {
    "columns": [{"name": "key", "type": "int64"}, {"name": "text", "type": "string"}],
    "partition_by": "key",
    "primary_key": ["key"],
}


@pytest.fixture
def disk(tmp_path):
    (folder := tmp_path / "cluster-0" / "node-1").mkdir(parents=True)
    mount = ["mount", "-t", "tmpfs", "-o", "size=600m,mode=700", "tmpfs", folder]
    if subprocess.run(mount, capture_output=True, check=False).returncode != 0:
        pytest.skip("this user may not mount a tmpfs")
    yield folder
    subprocess.run(["umount", folder], check=True)


@pytest.mark.parametrize("trigger", ["scrub", "purge"])
def test_a_drop_frees_a_short_disk_after_a_scrub_or_purge(disk, start_cluster, trigger):
    def free_bytes():
        return shutil.disk_usage(disk).free

    def failures():
        return cluster.log(1).count("could not make a checkpoint")

    cluster = start_cluster(nodes=1, partitions=1)
    noise = random.Random(1)
    for table in ("kept", "large"):
        cluster.create_table(table, NOTES)
        for first in range(0, 80000, 2000):
            cluster.insert(table, ({"key": first + n, "text": noise.randbytes(256).hex()} for n in range(2000)))
    for _ in range(2):
        time.sleep(6)  # Merges end, and the first scrub passes.
        cluster.retrying("POST", "/v1/tables/kept/purge").ok()
    cluster.retrying("POST", "/v1/tables/kept/deletions", [{"key": key} for key in range(7, 80000, 4000)]).ok()
    cluster.stop(1)
    with (disk / "other").open("wb") as other:
        os.posix_fallocate(other.fileno(), 0, free_bytes() - 6 * MIB)
    cluster.start(1)
    eventually(lambda: "nearly full" in cluster.log(1), "the node to notice")

    if trigger == "purge":
        with contextlib.suppress(subprocess.TimeoutExpired):
            tallyhost("table", "purge", "kept", "--dir", cluster.dir, check=False, timeout=3)
    else:
        time.sleep(14)  # A scrub begins 10 s after a start, and then every hour.
    before = free_bytes()
    cluster.retrying("DELETE", "/v1/tables/large").ok()
    eventually(lambda: free_bytes() > before + 10 * MIB or failures() > 20, "the drop to free room")
    assert free_bytes() > before + 10 * MIB, cluster.log(1)[-500:]


def test_a_backup_needs_next_to_no_room_on_a_node(disk, start_cluster, tmp_path):
    cluster = start_cluster(nodes=1, partitions=1)
    cluster.create_table("kept", NOTES)
    noise = random.Random(1)
    for first in range(0, 20000, 2000):
        cluster.insert("kept", ({"key": first + n, "text": noise.randbytes(256).hex()} for n in range(2000)))
    cluster.retrying("POST", "/v1/tables/kept/purge").ok()
    cluster.retrying("POST", "/v1/tables/kept/deletions", [{"key": key} for key in range(7, 20000, 1000)]).ok()
    with (disk / "other").open("wb") as other:
        os.posix_fallocate(other.fileno(), 0, shutil.disk_usage(disk).free - 6 * MIB)
    eventually(lambda: "nearly full" in cluster.log(1), "the node to notice")
    cluster.cli("backup", tmp_path / "backup")
    tallyhost("restore", "--check", tmp_path / "backup")


def test_a_backup_needs_no_room_for_a_copy_of_results(disk, start_cluster, tmp_path):
    (tmp_path / "service").mkdir()
    shutil.copy(ROOT / "tests/services/neighbour.cc", tmp_path / "service")
    tallyhost("build", tmp_path / "service", "--output", tmp_path / "service.wasm")
    cluster = start_cluster(nodes=1, partitions=1)
    columns = [{"name": "value", "type": "int64"}]
    cluster.create_table("numbers", {"columns": columns, "partition_by": "value", "primary_key": ["value"]})
    cluster.deploy("neighbour", tmp_path / "service.wasm")
    cluster.call("neighbour/run", {"answer_bytes": 4 * MIB}, headers={"Tallyhost-Deadline-Ms": "30000"})
    with (disk / "other").open("wb") as other:
        os.posix_fallocate(other.fileno(), 0, shutil.disk_usage(disk).free - 20 * MIB)
    eventually(lambda: "nearly full" in cluster.log(1), "the node to notice")
    with subprocess.Popen([TALLYHOST, "backup", tmp_path / "backup", "--dir", cluster.dir]) as backup:
        # It would go on trying for a minute.
        eventually(lambda: backup.poll() is not None or "no room for a copy" in cluster.log(1), "the backup's end")
        backup.kill()
    assert backup.returncode == 0
