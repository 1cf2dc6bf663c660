"""Nodes on small disks of their own, which stored results fill. Mounting them needs root."""

import contextlib
import itertools
import shutil
import subprocess
from concurrent.futures import ThreadPoolExecutor

import pytest
from harness import ROOT, Cluster, eventually, tallyhost

MIB = 2**20
SCHEMA = {"columns": [{"name": "id", "type": "int64"}], "partition_by": "id", "primary_key": ["id"]}
RESERVE = 64 * MIB
LIMITS = {"disk_reserve_bytes": RESERVE, "log_segment_bytes": RESERVE // 16}  # In the proportion of the defaults.


@pytest.fixture(scope="module")
def noise(tmp_path_factory):
    folder = tmp_path_factory.mktemp("noise")
    shutil.copy(ROOT / "tests" / "services" / "noise.cc", folder)
    tallyhost("build", folder, "--output", folder / "service.wasm")
    return folder / "service.wasm"


@pytest.fixture
def on_small_disks(tmp_path, noise):
    with contextlib.ExitStack() as stack:

        def start(*sizes_mib):
            cluster = Cluster(tmp_path / "cluster")
            for node, size in enumerate(sizes_mib, 1):
                (folder := cluster.dir / f"node-{node}").mkdir(parents=True)
                mount = ["mount", "-t", "tmpfs", "-o", f"size={size}m,mode=700", "tmpfs", folder]
                if subprocess.run(mount, capture_output=True, check=False).returncode != 0:
                    pytest.skip("this user may not mount a tmpfs")
                stack.callback(subprocess.run, ["umount", folder], check=True)
            stack.callback(lambda: (crashed := cluster.close()) and pytest.fail(cluster.log(crashed[0])[-3000:]))
            cluster.up(nodes=len(sizes_mib), partitions=4, cores=1, limits=LIMITS)
            cluster.create_table("numbers", SCHEMA)
            cluster.insert("numbers", [{"id": 1}])
            cluster.deploy("noise", noise)
            return cluster

        yield start


def call(cluster, seed, size=MIB // 4):
    headers = {"Idempotency-Key": f"noise-{seed}", "Tallyhost-Deadline-Ms": "10000"}
    return cluster.request("POST", "/services/noise/noise", {"seed": seed, "size": size}, headers=headers)


def free_bytes(cluster):
    return [shutil.disk_usage(cluster.data_dir(node)).free for node in cluster.ids]


def fill_with_results(cluster, seeds):
    """Calls until 400 calls in a row are refused for room."""
    refused = 0
    with ThreadPoolExecutor(8) as pool:
        while refused < 400:
            for answer in pool.map(lambda seed: call(cluster, seed), list(itertools.islice(seeds, 8))):
                assert answer.status == 200 or answer.retryable, answer.body
                refused = refused + 1 if answer.status == 503 and answer.json()["reason"] == "disk_full" else 0
            assert min(free_bytes(cluster)) > RESERVE // 4, "results are eating the reserve"


@pytest.mark.parametrize("sizes_mib", [(256, 256, 256), (192, 320, 320)])
def test_c2_results_leave_the_reserve_and_expire_out_of_a_full_disk(on_small_disks, sizes_mib):
    cluster = on_small_disks(*sizes_mib)
    first = eventually(lambda: (answer := call(cluster, 0)).status == 200 and answer)
    seeds = itertools.count(1)
    fill_with_results(cluster, seeds)

    assert eventually(lambda: (answer := call(cluster, 0)).status == 200 and answer).body == first.body
    cluster.retrying("DELETE", "/v1/tables/numbers").ok()
    cluster.kill(*cluster.ids)
    cluster.up(limits={"result_retention": "2s"})
    eventually(lambda: min(free_bytes(cluster)) > 2 * RESERVE, "expired results to leave the disks")
    cluster.create_table("numbers", SCHEMA)
    assert cluster.insert("numbers", [{"id": 2}])["inserted"] == 1
    eventually(lambda: call(cluster, next(seeds)).status == 200)
    eventually(lambda: call(cluster, 0).status == 410)
