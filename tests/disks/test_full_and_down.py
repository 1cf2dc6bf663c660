"""Of three nodes, one has a full disk and has fallen behind, and another then crashes."""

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
QUERY = ("POST", "/v1/query", {"sql": "select text, count(*) from notes group by text"})
KEYS, WAIT_S = 300, 8


@pytest.mark.xfail(reason="a new leader must commit before it reads", raises=pytest.fail.Exception, strict=True)
def test_answered_keys_are_replayed(
    start_cluster: StartCluster, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    calls = FailingCalls(tmp_path, monkeypatch)
    cluster = start_cluster(partitions=1, limits={"disk_reserve_bytes": 2**28})
    cluster.create_table("notes", NOTES)
    cluster.insert("notes", ({"id": n, "text": random.Random(n).randbytes(1500).hex()} for n in range(10)))

    door = 2

    def ask(key: int, patient: bool = False) -> Response:
        headers = {"Idempotency-Key": f"k{key}", "Tallyhost-Deadline-Ms": "2000"}
        return (cluster.retrying if patient else cluster.request)(*QUERY, headers=headers, node=door)

    with calls.nearly_full(cluster.data_dir(1), free_mib=10), ThreadPoolExecutor(50) as pool:
        eventually(lambda: "new calls are refused" in cluster.log(1))
        ids = [ask(key, patient=True).headers["tallyhost-call-id"] for key in range(KEYS)]
        # Only the groups of a dead leader wait, and a busy node may have handed all of its own over.
        leaders = [group["leader"] for group in cluster.status()["result_groups"]]
        door, victim = sorted((2, 3), key=leaders.count)
        cluster.kill(victim)
        end, refused = time.monotonic() + WAIT_S, list(range(50))
        while refused and time.monotonic() < end:
            refused = [key for key, answer in zip(refused, pool.map(ask, refused), strict=True) if answer.retryable]
    assert [ask(key, patient=True).headers["tallyhost-call-id"] for key in range(KEYS)] == ids
    if refused:
        pytest.fail(f"{len(refused)} of 50 keys were replayed only once there was room")
