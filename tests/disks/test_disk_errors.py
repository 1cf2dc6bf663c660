"""Errors of the disk and the system that pass, and bad sectors that do not. None may cost a copy that is whole."""

import contextlib
import errno
import itertools
import shutil
import time

import pytest
from failing_calls import FailingCalls
from harness import ROOT, eventually, tallyhost

NOTES = {
    "columns": [{"name": "key", "type": "int64"}, {"name": "text", "type": "string"}],
    "partition_by": "key",
    "primary_key": ["key"],
}
SET_ASIDE = {".damaged", ".old"}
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


@pytest.mark.parametrize("scrubs", [False, True])
def test_a_purge_or_a_scrub_removes_a_key_file_that_could_not_be_removed_before(calls, start_cluster, scrubs):
    def key_files():
        cluster.retrying("GET", f"/v1/tables/notes/rows?key={next(keys) % 5000}").ok()
        return list(cluster.data_dir(1).rglob("*.keys.derived"))

    limits = {"block_rows": 1024, "scrub_interval": "5s" if scrubs else "1h"}
    cluster = start_cluster(nodes=1, partitions=1, limits=limits)
    columns = [{"name": "key", "type": "int64"}, {"name": "id", "type": "int64"}, {"name": "text", "type": "string"}]
    cluster.create_table("notes", {"columns": columns, "partition_by": "key", "primary_key": ["key", "id"]})
    for first in range(0, 40000, 1000):
        cluster.insert("notes", [{"key": n % 5000, "id": n, "text": f"note-{n}"} for n in range(first, first + 1000)])
    checkpoint(cluster)
    keys = itertools.count()
    eventually(key_files, "a key file")
    with calls.failing("remove", errno.EIO, "*.keys.derived"):
        cluster.retrying("DELETE", "/v1/tables/notes").ok()
        eventually(lambda: "an old key file stays" in cluster.log(1), "its removal to fail")
    if scrubs:
        eventually(lambda: not list(cluster.data_dir(1).rglob("*.keys.derived")), "a scrub to remove it")
    else:
        checkpoint(cluster)
    assert not list(cluster.data_dir(1).rglob("*.keys.derived"))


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


@pytest.mark.parametrize(("call", "number"), [("write", errno.EIO), ("open", errno.EMFILE)])
def test_the_result_store_goes_on_after_seconds_of_failed_writes(noise, calls, start_cluster, call, number):
    def try_a_call():
        body = {"seed": next(seeds), "size": 20000}
        return cluster.request("POST", "/services/noise/noise", body, headers={"Tallyhost-Deadline-Ms": "1000"})

    def failures() -> int:
        return cluster.log(1).count(f"failed on purpose: {call}")

    def await_a_failure_beyond(count: int) -> None:
        eventually(lambda: try_a_call() and failures() > count, "the store to meet the fault")

    cluster = start_cluster(nodes=1, partitions=1)
    cluster.deploy("noise", noise)
    seeds = itertools.count(1000)
    for turn in range(3):
        answers = [ask(cluster, 100 * turn + seed) for seed in range(100)]
        met = failures()
        with calls.failing(call, number, "*/results/*.sst"):
            cluster.request("DELETE", f"/v1/calls/{answers[0].headers['tallyhost-call-id']}")  # It asks for a flush.
            await_a_failure_beyond(met)
            end = time.monotonic() + 4
            while time.monotonic() < end:
                try_a_call()
        eventually(lambda: all(try_a_call().status == 200 for _ in range(60)), "every group to answer")


def set_aside(cluster):
    return [path for node in cluster.ids for path in cluster.data_dir(node).iterdir() if path.suffix in SET_ASIDE]


def with_a_result_in_files(cluster, noise):
    cluster.deploy("noise", noise)
    first = ask(cluster, 0)
    checkpoint(cluster)
    return first


@pytest.mark.parametrize("nodes", [1, 3])
def test_results_outlast_a_time_in_which_no_node_can_read_them(noise, calls, start_cluster, nodes):
    def all_have_met_it():
        seed = next(seeds)
        headers = {"Idempotency-Key": f"noise-{seed}", "Tallyhost-Deadline-Ms": "1000"}
        cluster.request("POST", "/services/noise/noise", {"seed": seed, "size": 2000}, headers=headers)
        return all("is damaged here" in cluster.log(node) for node in cluster.ids)

    cluster = start_cluster(nodes=nodes, partitions=1)
    cluster.deploy("noise", noise)
    ids = [ask(cluster, seed).headers["tallyhost-call-id"] for seed in range(100)]
    checkpoint(cluster)
    seeds = itertools.cycle(range(100))
    with calls.failing("read", errno.EIO, "*/results/*.sst"):
        eventually(all_have_met_it, "every replica to meet the error")
    assert not set_aside(cluster)
    assert [ask(cluster, seed).headers["tallyhost-call-id"] for seed in range(100)] == ids
    assert ask(cluster, 100).status == 200


@pytest.mark.parametrize("files", ["log/*.log", "cluster/genesis", "cluster/catalog"])
def test_a_node_that_cannot_read_at_its_start_stops_and_keeps_everything(calls, start_cluster, files):
    cluster = with_rows_in_files(start_cluster(nodes=1, partitions=1))
    cluster.stop(1)
    with calls.failing("read", errno.EIO, f"*/{files}"):
        assert cluster.cli("cluster", "start-node", 1, check=False).returncode != 0
    assert "Input/output error" in cluster.log(1) and not set_aside(cluster)
    cluster.start(1)
    assert cluster.retrying("GET", "/v1/tables/notes/rows?key=8").ok()["rows"] == [{"key": 8, "text": "note-8"}]


def test_results_outlast_a_start_at_which_they_cannot_be_read(noise, calls, start_cluster):
    cluster = start_cluster(nodes=1, partitions=1)
    first = with_a_result_in_files(cluster, noise)
    cluster.stop(1)
    with calls.failing("read", errno.EIO, "*/results/*.sst"):
        cluster.cli("cluster", "start-node", 1, check=False)
        eventually(lambda: "is damaged here" in cluster.log(1), "the node to meet the error")
    assert not set_aside(cluster)
    again = cluster.call("noise/noise", {"seed": 0, "size": 2000}, key="noise-0", node=1)
    assert again.headers["tallyhost-call-id"] == first.headers["tallyhost-call-id"]


def test_a_bad_sector_in_the_result_store_is_repaired_from_the_peers(noise, calls, start_cluster):
    cluster = start_cluster(partitions=1)
    first = with_a_result_in_files(cluster, noise)
    cluster.stop(1)
    with calls.failing("read", errno.EIO, max((cluster.data_dir(1) / "results").glob("*.sst"))):
        cluster.start(1)
        eventually(lambda: "is damaged here" in cluster.log(1), "the node to meet the error")
        eventually(lambda: set_aside(cluster) or "can be read again" in cluster.log(1), "the node to try again")
        assert set_aside(cluster)
    cluster.await_healthy()
    assert ask(cluster, 0).body == first.body


def test_a_bad_sector_in_the_log_is_repaired_from_the_peers(calls, start_cluster):
    cluster = with_rows_in_files(start_cluster(partitions=1))
    cluster.stop(1)
    with calls.failing("read", errno.EIO, max((cluster.data_dir(1) / "log").glob("*.log"))):
        assert cluster.cli("cluster", "start-node", 1, check=False).returncode == 0
    eventually(lambda: any((cluster.data_dir(1) / "groups").rglob("*.block")), "the rows to be copied")


@pytest.mark.parametrize("folder", ["log", "results"])
def test_a_node_whose_unreadable_folder_was_moved_away_is_repaired(noise, start_cluster, tmp_path, folder):
    cluster = start_cluster(partitions=1)
    first = with_a_result_in_files(cluster, noise)
    cluster.stop(1)
    (cluster.data_dir(1) / folder).rename(tmp_path / "unreadable")
    cluster.start(1)
    eventually(lambda: "was copied from" in cluster.log(1), "a copy to arrive")
    cluster.await_healthy()
    assert ask(cluster, 0).body == first.body


def test_a_damaged_result_store_that_cannot_be_set_aside_is_not_deleted(noise, calls, start_cluster):
    cluster = start_cluster(nodes=1, partitions=1)
    with_a_result_in_files(cluster, noise)
    cluster.stop(1)
    table = max((cluster.data_dir(1) / "results").glob("*.sst"))
    table.write_bytes(bytes(table.stat().st_size))
    (earlier := cluster.data_dir(1) / "results.damaged").mkdir()
    with calls.failing("remove", errno.EIO, earlier):
        cluster.cli("cluster", "start-node", 1, check=False)
        eventually(lambda: "failed on purpose" in cluster.log(1), "the node to meet the error")
        assert table.exists()
    eventually((earlier / table.name).exists, "the store to be set aside")


def test_results_that_a_group_left_behind_go_after_a_start(noise, start_cluster, tmp_path):
    def held():
        files = b"".join(path.read_bytes() for path in store.glob("*.sst"))
        return any(answer.body[50:80] in files for answer in answers)

    cluster = start_cluster(nodes=4, partitions=1)
    cluster.deploy("noise", noise)
    answers = [ask(cluster, seed) for seed in range(30)]
    checkpoint(cluster)
    store = cluster.data_dir(4) / "results"
    cluster.stop(4)
    shutil.copytree(store, tmp_path / "before")
    cluster.start(4)
    cluster.cli("drain", 4)
    checkpoint(cluster)
    cluster.stop(4)
    shutil.rmtree(store)
    (tmp_path / "before").rename(store)  # As if the erasures had not been flushed.
    assert held()
    cluster.start(4)
    eventually(lambda: not held(), "the results to leave the files")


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
