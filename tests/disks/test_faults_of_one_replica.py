"""A fault of one replica costs only that replica."""

import errno
import random
import resource
import shutil
import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

import pytest
from conftest import StartCluster
from failing_calls import HANG, FailingCalls
from harness import Cluster, eventually

NOTES = {
    "columns": [{"name": "key", "type": "int64"}, {"name": "note", "type": "string"}],
    "partition_by": "key",
    "primary_key": ["key"],
}
ALL_NOTES = {"sql": "select note, count(*) from notes group by note"}


@pytest.fixture
def calls(tmp_path, monkeypatch):
    return FailingCalls(tmp_path, monkeypatch)


def store_notes(cluster, count):
    notes = [random.Random(key).randbytes(2000).hex() for key in range(count)]
    cluster.create_table("notes", NOTES)
    cluster.insert("notes", ({"key": key, "note": note} for key, note in enumerate(notes)))
    return notes


def restart_from_files(cluster):
    cluster.retrying("POST", "/v1/tables/notes/purge").ok()
    cluster.down()
    cluster.up()


def holds_within(patience_s, probe):
    end = time.monotonic() + patience_s
    eventually(lambda: probe() or time.monotonic() > end)
    return probe()


def test_a_leader_that_cannot_open_its_blocks_gives_way(calls, start_cluster):
    cluster = start_cluster(partitions=1)
    store_notes(cluster, 10)
    restart_from_files(cluster)
    leader = cluster.await_healthy()["partitions"][0]["leader"]
    with calls.failing("open-to-read", errno.EIO, cluster.data_dir(leader) / "*.block"):
        assert len(cluster.retrying("POST", "/v1/query", ALL_NOTES).ok()["rows"]) == 10


def gives_way(cluster: Cluster, leader: int) -> bool:
    def has_successor() -> bool:
        state = cluster.retrying("GET", "/v1/cluster", node=leader % 3 + 1).ok()
        return state["partitions"][0]["leader"] in set(cluster.ids) - {leader}

    return holds_within(15, has_successor)


@pytest.mark.parametrize("call", ["read", "open-to-read"])
def test_a_leader_whose_reads_hang_gives_way(calls: FailingCalls, start_cluster: StartCluster, call: str) -> None:
    cluster = start_cluster(partitions=1)
    store_notes(cluster, 10)
    restart_from_files(cluster)
    leader = cluster.await_healthy()["partitions"][0]["leader"]
    with calls.failing(call, HANG, cluster.data_dir(leader) / "*.block"):
        cluster.request("POST", "/v1/query", ALL_NOTES, headers={"Tallyhost-Deadline-Ms": "2000"}, node=leader % 3 + 1)
        eventually(lambda: "failed on purpose" in cluster.log(leader))
        assert gives_way(cluster, leader)


def test_a_leader_whose_reads_of_results_hang_gives_way(calls: FailingCalls, start_cluster: StartCluster) -> None:
    def leaders() -> list[int]:
        return [group["leader"] for group in cluster.retrying("GET", "/v1/cluster", node=1).ok()["result_groups"]]

    cluster = start_cluster(partitions=1)
    first = [ask_for_note(cluster, key) for key in range(len(store_notes(cluster, 100)))]
    restart_from_files(cluster)
    eventually(lambda: leaders().count(3) >= 4)
    with calls.failing("read", HANG, cluster.data_dir(3) / "results/*.sst"):
        for _, call in first:
            if "failed on purpose" not in cluster.log(3):
                cluster.request("GET", f"/v1/calls/{call}", headers={"Tallyhost-Deadline-Ms": "300"}, node=1)
        assert "failed on purpose" in cluster.log(3)
        assert holds_within(15, lambda: set(leaders()) <= {1, 2})
        assert [ask_for_note(cluster, key) for key in range(len(first))] == first


def test_a_leader_that_can_make_no_checkpoint_gives_way(calls: FailingCalls, start_cluster: StartCluster) -> None:
    cluster = start_cluster(partitions=1, limits={"new_rows_bytes": "64KiB"})
    leader = cluster.await_healthy()["partitions"][0]["leader"]
    with calls.failing("open", errno.EIO, cluster.data_dir(leader) / "groups/*"):
        store_notes(cluster, 30)
        eventually(lambda: "could not make a checkpoint" in cluster.log(leader))
        assert gives_way(cluster, leader)


def test_a_wrong_bit_in_a_stored_result_is_found_unasked(start_cluster):
    cluster = start_cluster(partitions=1, limits={"scrub_interval": "1s"})
    store_notes(cluster, 50)
    cluster.retrying("POST", "/v1/query", ALL_NOTES).ok()
    restart_from_files(cluster)
    largest = max((cluster.data_dir(1) / "results").glob("*.sst"), key=lambda path: path.stat().st_size)
    content = largest.read_bytes()
    with largest.open("r+b") as file:
        file.write(bytes([content[file.seek(len(content) // 2)] ^ 1]))
    assert holds_within(8, lambda: "is damaged" in cluster.log(1))


def flip_a_bit_of(note: str, folder: Path) -> None:
    for path in folder.glob("*.sst"):
        content = path.read_bytes()
        for start in range(0, len(note), 20):
            if (at := content.find(note[start : start + 20].encode())) >= 0:
                with path.open("r+b") as file:
                    file.write(bytes([content[file.seek(at)] ^ 1]))
                return
    raise AssertionError("the result is in no file")


def ask_for_note(cluster: Cluster, key: int) -> tuple[object, str]:
    """The rows and the call's id."""
    query = {"sql": f"select note, count(*) from notes where key = {key} group by note"}
    answer = cluster.retrying("POST", "/v1/query", query, headers={"Idempotency-Key": f"k{key}"})
    return answer.ok()["rows"], answer.headers["tallyhost-call-id"]


@pytest.mark.parametrize("nodes", [2, 3])
def test_wrong_bits_in_other_groups_on_all_nodes_at_once_lose_no_result(
    start_cluster: StartCluster, nodes: int
) -> None:
    cluster = start_cluster(nodes=nodes, replicas=nodes, partitions=1)
    notes = store_notes(cluster, 240)
    ask = partial(ask_for_note, cluster)
    first = [ask(key) for key in range(len(notes))]
    groups: dict[int, list[int]] = {}
    for key, (_, call) in enumerate(first):
        groups.setdefault(int(call.split("-")[0], 16), []).append(key)
    cluster.retrying("POST", "/v1/tables/notes/purge").ok()
    leaders = dict(zip(sorted(groups), cluster.await_healthy()["result_groups"], strict=True))
    struck = []
    for node in cluster.ids:
        # The neighbours of a middle result in its file are of the same group.
        keys = groups.pop(max(groups, key=lambda group: (leaders[group]["leader"] == node, len(groups[group]))))
        struck.append(keys[len(keys) // 2])
        flip_a_bit_of(notes[struck[-1]], cluster.data_dir(node) / "results")
    with ThreadPoolExecutor(len(struck)) as pool:
        assert list(pool.map(ask, struck)) == [first[key] for key in struck]
    assert [ask(key) for key in range(len(notes))] == first
    cluster.await_healthy()
    assert [ask(key) for key in range(len(notes))] == first


def test_an_only_node_keeps_the_result_groups_that_a_wrong_bit_missed(start_cluster: StartCluster) -> None:
    cluster = start_cluster(nodes=1, replicas=1, partitions=1)
    notes = store_notes(cluster, 240)
    first = [ask_for_note(cluster, key) for key in range(len(notes))]
    groups = [call.split("-")[0] for _, call in first]
    struck = [key for key, group in enumerate(groups) if group == max(groups, key=groups.count)]
    cluster.retrying("POST", "/v1/tables/notes/purge").ok()
    middle = struck[len(struck) // 2]
    flip_a_bit_of(notes[middle], cluster.data_dir(1) / "results")
    assert cluster.request("GET", f"/v1/calls/{first[middle][1]}", headers={"Tallyhost-Deadline-Ms": "300"}).retryable
    eventually((cluster.data_dir(1) / "results.damaged").exists)
    cluster.kill(1)  # Mostly before the groups are back.
    cluster.start(1)
    for key in set(range(len(notes))) - set(struck):
        assert ask_for_note(cluster, key) == first[key]


def leave_few_descriptors(cluster: Cluster, *nodes: int) -> None:
    for node in nodes:
        most = len(list(Path(f"/proc/{cluster.pid(node)}/fd").iterdir())) + 60
        resource.prlimit(cluster.pid(node), resource.RLIMIT_NOFILE, (most, most))


def test_a_copy_of_many_blocks_needs_few_descriptors(start_cluster: StartCluster) -> None:
    cluster = start_cluster(partitions=1)
    for table in range(100):
        cluster.create_table(f"t{table}", NOTES)
        cluster.insert(f"t{table}", [{"key": 1, "note": "one"}])
    cluster.retrying("POST", "/v1/tables/t0/purge").ok()
    leave_few_descriptors(cluster, 1, 2)
    cluster.stop(3)
    shutil.rmtree(cluster.data_dir(3))
    cluster.start(3)
    cluster.await_healthy()
    assert "Too many open files" not in cluster.log(1) + cluster.log(2)


def test_a_copy_of_many_files_needs_few_descriptors(start_cluster):
    cluster = start_cluster(partitions=1, limits={"result_dump_file_bytes": 1})
    store_notes(cluster, 1)
    for _ in range(3000):
        cluster.retrying("POST", "/v1/query", ALL_NOTES, node=1).ok()
    cluster.retrying("POST", "/v1/tables/notes/purge").ok()
    leave_few_descriptors(cluster, 1, 2)
    cluster.stop(3)
    shutil.rmtree(cluster.data_dir(3) / "results")
    with ThreadPoolExecutor(1) as pool:
        pool.submit(cluster.cli, "cluster", "start-node", 3, check=False)
        ran_out = holds_within(15, lambda: "Too many open files" in cluster.log(1) + cluster.log(2))
        cluster.kill(*cluster.ids)
    assert not ran_out
