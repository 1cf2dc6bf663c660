"""A deleted row leaves the files of a running node, even if that node's disk is below its reserve."""

import contextlib
import random
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from conftest import StartCluster
from failing_calls import FailingCalls
from harness import Response, eventually

NOTES = {
    "columns": [{"name": "id", "type": "int64"}, {"name": "text", "type": "string"}],
    "partition_by": "id",
    "primary_key": ["id"],
}
SECRET = "ZQXJ-WKVY-4711"
SCRUB_INTERVAL_S = 10


def files_with_the_secret(cluster, node):
    found = []
    for path in cluster.data_dir(node).rglob("*"):
        with contextlib.suppress(FileNotFoundError, IsADirectoryError):
            found += [path.name] if SECRET.encode() in path.read_bytes() else []
    return found


def with_a_short_disk(start_cluster, partitions):
    cluster = start_cluster(partitions=partitions, limits={"scrub_interval": f"{SCRUB_INTERVAL_S}s"})
    cluster.create_table("notes", NOTES)
    cluster.insert("notes", [{"id": 0, "text": SECRET}, *({"id": key, "text": "kept"} for key in range(1, 5000))])
    cluster.cli("table", "purge", "notes")
    assert files_with_the_secret(cluster, 3)
    cluster.stop(3)
    cluster.up(limits={"disk_reserve_bytes": 2**50})  # It reaches only the node that starts.
    time.sleep(2)
    return cluster


def delete_and_look(cluster, nodes):
    cluster.retrying("DELETE", "/v1/tables/notes/rows?key=0", node=2).ok()
    deadline = time.monotonic() + 4 * SCRUB_INTERVAL_S
    while any(files_with_the_secret(cluster, node) for node in nodes) and time.monotonic() < deadline:
        time.sleep(0.5)
    return [files_with_the_secret(cluster, node) for node in nodes]


def test_a_deleted_row_leaves_a_node_whose_disk_is_short(start_cluster):
    assert delete_and_look(with_a_short_disk(start_cluster, partitions=1), [1, 2, 3]) == [[], [], []]


def test_a_replica_that_has_moved_keeps_no_deleted_row_beside_a_full_disk(start_cluster):
    cluster = with_a_short_disk(start_cluster, partitions=2)
    cluster.up(nodes=4, limits={"disk_reserve_bytes": 2**26})
    cluster.cli("drain", 1)
    assert delete_and_look(cluster, [1, 2, 4]) == [[], [], []]


@pytest.mark.parametrize("purges", [False, True])
def test_a_deleted_row_leaves_a_short_disk_that_has_no_room_for_the_later_rows(start_cluster, purges):
    cluster = with_a_short_disk(start_cluster, partitions=1)
    cluster.insert("notes", [{"id": key, "text": str(key**5)} for key in range(5000, 20000)])
    if purges:
        cluster.retrying("DELETE", "/v1/tables/notes/rows?key=0").ok()
        cluster.cli("table", "purge", "notes")
        assert [files_with_the_secret(cluster, node) for node in cluster.ids] == [[], [], []]
    else:
        assert delete_and_look(cluster, cluster.ids) == [[], [], []]
    assert "gives up its files" in cluster.log(3)

    cluster.stop(3)
    cluster.up(limits={"disk_reserve_bytes": 2**26})
    partition = cluster.await_healthy()["partitions"][0]
    assert (len(partition["sound"]), partition["rows"]) == (3, 19999)


@pytest.mark.parametrize("purges", [False, True])
def test_an_erased_result_leaves_a_full_disk(
    start_cluster: StartCluster, tmp_path: Path, monkeypatch: pytest.MonkeyPatch, purges: bool
) -> None:
    def ask(where: str, key: int) -> Response:
        query = {"sql": f"select text, count(*) from notes where {where} group by text"}
        return cluster.retrying("POST", "/v1/query", query, headers={"Idempotency-Key": f"k{key}"})

    calls = FailingCalls(tmp_path, monkeypatch)
    limits = {"disk_reserve_bytes": 2**28, "scrub_interval": "1h" if purges else f"{SCRUB_INTERVAL_S}s"}
    cluster = start_cluster(partitions=1, limits=limits)
    cluster.create_table("notes", NOTES)
    others = ({"id": key, "text": random.Random(key).randbytes(1000).hex()} for key in range(1, 11))
    cluster.insert("notes", [{"id": 0, "text": SECRET}, *others])
    path = "/v1/calls/" + ask("id = 0", -1).headers["tallyhost-call-id"]
    kept = [ask("id > 0", key).headers["tallyhost-call-id"] for key in range(200)]
    cluster.retrying("DELETE", "/v1/tables/notes/rows?key=0").ok()
    cluster.cli("table", "purge", "notes")
    assert files_with_the_secret(cluster, 3)
    with calls.nearly_full(cluster.data_dir(3), free_mib=10):
        eventually(lambda: "new calls are refused" in cluster.log(3))
        cluster.retrying("DELETE", path).ok()
        if purges:
            cluster.cli("table", "purge", "notes")
        else:
            eventually(lambda: not files_with_the_secret(cluster, 3), "the result to go")
        assert not files_with_the_secret(cluster, 3)

    cluster.await_healthy()
    cluster.kill(1)
    assert cluster.retrying("GET", path).status == 410
    assert [ask("id > 0", key).headers["tallyhost-call-id"] for key in range(200)] == kept


def test_a_purge_ends_beside_a_full_disk_while_writes_go_on(
    start_cluster: StartCluster, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    calls = FailingCalls(tmp_path, monkeypatch)
    cluster = start_cluster(partitions=2, limits={"disk_reserve_bytes": 2**28})
    cluster.create_table("notes", NOTES)
    cluster.insert("notes", [{"id": 0, "text": SECRET}, *({"id": key, "text": "kept"} for key in range(1, 30))])
    cluster.cli("table", "purge", "notes")
    assert files_with_the_secret(cluster, 3)
    with calls.nearly_full(cluster.data_dir(3), free_mib=100), ThreadPoolExecutor(1) as pool:
        eventually(lambda: "refused" in cluster.log(3), "the node to notice")
        eventually(lambda: all(one["leader"] in (1, 2) for one in cluster.status()["partitions"]), "other leaders")
        cluster.retrying("DELETE", "/v1/tables/notes/rows?key=0", node=2).ok()
        purge, noise = pool.submit(cluster.cli, "table", "purge", "notes"), random.Random(1)
        while not purge.done():
            rows = [{"id": key, "text": noise.randbytes(2).hex()} for key in range(1, 30)]
            cluster.retrying("POST", "/v1/tables/notes/rows?on_conflict=replace", rows, node=2).ok()
            time.sleep(0.1)
        purge.result()
        assert [files_with_the_secret(cluster, node) for node in cluster.ids] == [[], [], []]
