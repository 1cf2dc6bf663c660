"""Erasures and purges beside nodes that leave, freeze, return or fail a checkpoint."""

import contextlib
import errno
import random
import shutil
from concurrent.futures import ThreadPoolExecutor

import pytest
from failing_calls import FailingCalls
from harness import ROOT, eventually, tallyhost

PURGE = "/v1/tables/notes/purge"
NOTES = {
    "columns": [{"name": "key", "type": "int64"}, {"name": "text", "type": "string"}],
    "partition_by": "key",
    "primary_key": ["key"],
}


@pytest.fixture(scope="module")
def noise(tmp_path_factory):
    folder = tmp_path_factory.mktemp("noise")
    shutil.copy(ROOT / "tests" / "services" / "noise.cc", folder)
    tallyhost("build", folder, "--output", folder / "service.wasm")
    return folder / "service.wasm"


def holders(folder, secrets):
    found = []
    for path in folder.rglob("*"):
        with contextlib.suppress(FileNotFoundError, IsADirectoryError):
            content = path.read_bytes()
            found += [str(path) for secret in secrets if secret in content][:1]
    return found


def publish(cluster, noise, count=30):
    """Results in the store's files, by their ids."""
    cluster.deploy("noise", noise)
    answers = [cluster.call("noise/noise", {"seed": seed, "size": 200}, key=f"key-{seed}") for seed in range(count)]
    cluster.retrying("POST", PURGE).ok()
    return {answer.headers["tallyhost-call-id"]: answer.body[50:80] for answer in answers}


def erase(cluster, results):
    for call in results:
        cluster.retrying("DELETE", f"/v1/calls/{call}").ok()


def test_an_erased_result_leaves_the_files_unasked(start_cluster, noise):
    cluster = start_cluster(nodes=1, partitions=1)
    results = publish(cluster, noise)
    assert holders(cluster.data_dir(1) / "results", results.values())
    erase(cluster, results)
    eventually(lambda: not holders(cluster.data_dir(1) / "results", results.values()), "the results to leave the store")


def test_an_erased_result_is_not_left_on_a_node_that_was_drained(start_cluster, noise):
    cluster = start_cluster(nodes=4, partitions=1)
    results = publish(cluster, noise)
    assert holders(cluster.data_dir(4), results.values())
    cluster.cli("drain", 4)
    erase(cluster, results)
    eventually(lambda: cluster.retrying("POST", PURGE).ok() == {}, "a purge that every node answers")
    assert holders(cluster.dir, results.values()) == []


def test_an_erased_result_is_not_left_on_a_node_that_caught_up_by_a_copy(start_cluster, noise):
    cluster = start_cluster(partitions=1, limits={"log_keep_bytes": "256KiB", "log_segment_bytes": "64KiB"})
    results = publish(cluster, noise)
    cluster.stop(3)
    erase(cluster, results)
    cluster.create_table("notes", NOTES)
    for key in range(500):  # They push the erasures out of the log.
        cluster.insert("notes", [{"key": key, "text": "x" * 4000}])
    cluster.start(3)
    cluster.retrying("POST", PURGE).ok()
    assert cluster.metric("snapshots_installed_total", 3) > 0
    assert holders(cluster.dir, results.values()) == []


def test_a_checkpoint_that_was_written_and_not_stored_leaves_no_file(noise, tmp_path, monkeypatch, start_cluster):
    calls = FailingCalls(tmp_path, monkeypatch)
    cluster = start_cluster(nodes=1, partitions=1)
    results = publish(cluster, noise, count=1)
    folder = cluster.data_dir(1) / "groups" / str(int(next(iter(results))[:2], 16))
    # The file is opened to be written, and then again to be sent.
    with calls.failing("open-to-read", errno.EMFILE, folder / "*.results", once=True):
        cluster.cli("archive", "start", tmp_path / "archive")
    cluster.cli("archive", "stop")
    assert "failed on purpose" in cluster.log(1)
    erase(cluster, results)
    cluster.retrying("POST", PURGE).ok()
    assert holders(cluster.dir, results.values()) == []


def test_a_purge_names_a_node_that_freezes_meanwhile(tmp_path, monkeypatch, start_cluster):
    def purge_until_refused_for_node_3():
        def refused():
            answer = cluster.request("POST", PURGE, node=1)
            assert answer.status == 503
            return "node 3" in answer.json()["detail"]

        eventually(refused, "a refusal that names the node")

    calls = FailingCalls(tmp_path, monkeypatch)
    cluster = start_cluster(partitions=1)
    cluster.create_table("notes", NOTES)
    cluster.insert("notes", [{"key": 1, "text": "kept"}])
    cluster.await_healthy()
    with ThreadPoolExecutor() as pool:
        with calls.failing("open", errno.EMFILE, cluster.data_dir(3) / "*.block"):  # So its purge cannot end.
            purge = pool.submit(purge_until_refused_for_node_3)
            eventually(lambda: "failed on purpose" in cluster.log(3), "the purge to reach node 3")
            cluster.pause(3)
        try:
            purge.result()
        finally:
            cluster.resume(3)


def test_a_purge_does_not_end_before_a_new_disk_has_its_replicas(start_cluster):
    # A node takes only four copies at a time, and each of these lasts about a second.
    cluster = start_cluster(
        partitions=12, limits={"snapshot_bytes_per_second": "64KiB", "transfer_chunk_bytes": "8KiB"}
    )
    cluster.create_table("notes", NOTES)
    rows = [{"key": key, "text": random.Random(key).randbytes(500).hex()} for key in range(600)]
    cluster.insert("notes", rows)
    cluster.retrying("POST", PURGE).ok()
    cluster.retrying("POST", "/v1/tables/notes/deletions", [{"key": key} for key in range(0, 600, 20)]).ok()
    cluster.kill(3)
    cluster.wipe(3)
    cluster.start(3)
    cluster.retrying("POST", PURGE, node=1).ok()
    assert len([folder for folder in (cluster.data_dir(3) / "groups").iterdir() if any(folder.glob("*.block"))]) == 12
    assert holders(cluster.dir, [row["text"][:40].encode() for row in rows[::20]]) == []
