"""Errors of the disk and the system that pass, and bad sectors that do not. None needs an operator."""

import contextlib
import errno
import shutil

import pytest
from failing_calls import FailingCalls
from harness import ROOT, eventually, tallyhost

NOTES = {
    "columns": [{"name": "key", "type": "int64"}, {"name": "text", "type": "string"}],
    "partition_by": "key",
    "primary_key": ["key"],
}
REPLACE = "/v1/tables/notes/rows?on_conflict=replace"


@pytest.fixture(scope="module")
def noise(tmp_path_factory):
    folder = tmp_path_factory.mktemp("noise")
    shutil.copy(ROOT / "tests" / "services" / "noise.cc", folder)
    tallyhost("build", folder, "--output", folder / "service.wasm")
    return folder / "service.wasm"


@pytest.fixture
def calls(tmp_path, monkeypatch):
    return FailingCalls(tmp_path, monkeypatch)


def checkpoint(cluster):
    cluster.retrying("POST", "/v1/tables/notes/purge").ok()


def with_rows_in_files(cluster):
    cluster.create_table("notes", NOTES)
    cluster.insert("notes", ({"key": key, "text": f"note-{key}"} for key in range(1000)))
    checkpoint(cluster)
    cluster.down()
    return cluster.up()


@pytest.mark.parametrize(("call", "number"), [("open", errno.EMFILE), ("open", errno.EIO), ("read", errno.EIO)])
def test_a_partition_whose_replicas_all_could_not_read_for_a_while_comes_back(calls, start_cluster, call, number):
    def all_have_met_it():
        cluster.request("POST", REPLACE, [{"key": 7, "text": "new"}], headers={"Tallyhost-Deadline-Ms": "3000"})
        sign = "failed on purpose" if number == errno.EMFILE else "is damaged here"
        return all(sign in cluster.log(node) for node in cluster.ids)

    cluster = with_rows_in_files(start_cluster(partitions=1))
    with calls.failing(call, number, "*.block"):
        eventually(all_have_met_it, "every replica to meet the error")
    cluster.retrying("POST", REPLACE, [{"key": 7, "text": "new"}]).ok()
    assert cluster.retrying("GET", "/v1/tables/notes/rows?key=8").ok()["rows"] == [{"key": 8, "text": "note-8"}]
    assert number != errno.EMFILE or not any("is damaged here" in cluster.log(node) for node in cluster.ids)


def test_the_log_waits_for_a_descriptor(calls, start_cluster):
    cluster = start_cluster(nodes=1, partitions=1, limits={"log_segment_bytes": "64KiB"})
    cluster.create_table("notes", NOTES)
    with calls.failing("open", errno.EMFILE, "*/log/*", once=True):
        for key in range(100):
            cluster.insert("notes", [{"key": key, "text": "x" * 4000}])
    assert "failed on purpose" in cluster.log(1)


def ask(cluster, seed):
    return cluster.call("noise/noise", {"seed": seed, "size": 2000}, key=f"noise-{seed}")


@pytest.mark.parametrize(("call", "number"), [("write", errno.EIO), ("open", errno.EMFILE), ("write", errno.EDQUOT)])
def test_the_result_store_goes_on_after_a_failed_write(noise, calls, start_cluster, call, number):
    cluster = start_cluster(nodes=1, partitions=1)
    cluster.deploy("noise", noise)
    first = ask(cluster, 0)
    with calls.failing(call, number, "*.sst", once=True):
        checkpoint(cluster)
    assert "failed on purpose" in cluster.log(1)
    assert ask(cluster, 1).status == 200
    checkpoint(cluster)
    cluster.kill(1)
    cluster.start(1)
    assert ask(cluster, 0).headers["tallyhost-call-id"] == first.headers["tallyhost-call-id"]


def test_a_bad_sector_in_the_result_store_is_repaired_from_the_peers(noise, calls, start_cluster):
    cluster = start_cluster(partitions=1)
    cluster.deploy("noise", noise)
    first = ask(cluster, 0)
    checkpoint(cluster)
    cluster.stop(1)
    with calls.failing("read", errno.EIO, cluster.data_dir(1) / "results" / "*.sst"):
        cluster.start(1)
        eventually((cluster.data_dir(1) / "results.damaged").exists, "the store to be set aside")
    cluster.await_healthy()
    assert ask(cluster, 0).body == first.body


def test_a_bad_sector_in_the_log_is_repaired_from_the_peers(calls, start_cluster):
    cluster = with_rows_in_files(start_cluster(partitions=1))
    cluster.stop(1)
    with calls.failing("read", errno.EIO, max((cluster.data_dir(1) / "log").glob("*.log"))):
        cluster.start(1)
    eventually(lambda: any((cluster.data_dir(1) / "groups").rglob("*.block")), "the rows to be copied")
    cluster.await_healthy()


def test_a_node_that_is_refused_more_threads_goes_on_with_those_that_it_has(calls, start_cluster):
    cluster = start_cluster(nodes=1, cores=8)
    rows = [{"key": key, "text": "x"} for key in range(1500)]
    with calls.failing("thread", errno.EAGAIN), contextlib.ExitStack() as stack:
        cluster.create_table("notes", NOTES)  # It also opens the result store.
        cluster.pause(1)  # So that the writes arrive at once.
        writes = [
            stack.enter_context(cluster.queued(1, "POST", REPLACE, rows, {"Idempotency-Key": f"write-{number}"}))
            for number in range(100)
        ]
        cluster.resume(1)
        assert all((answer := write()).status == 200 or answer.retryable for write in writes)
        cluster.insert("notes", rows)
    assert "failed on purpose" in cluster.log(1)
