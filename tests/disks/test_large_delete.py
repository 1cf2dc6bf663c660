"""The delete of a partition key keeps a version for each of its rows, and those need room."""

from pathlib import Path

import pytest
from conftest import StartCluster
from failing_calls import FailingCalls
from harness import Response, eventually
from small_tables import create

ROWS = 400_000
SCHEMA = {
    "columns": [{"name": name, "type": "int64"} for name in ("k", "id", "v")],
    "partition_by": "k",
    "primary_key": ["k", "id"],
    "version_by": "v",
}


def test_a_key_whose_versions_do_not_fit_is_refused_and_stays(
    start_cluster: StartCluster, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    calls = FailingCalls(tmp_path, monkeypatch)
    cluster = start_cluster(nodes=1, partitions=1, limits={"disk_reserve_bytes": 2**28})
    name, file = create(cluster, SCHEMA), tmp_path / "rows.csv"
    file.write_text("k,id,v\n2,0,1\n" + "".join(f"1,{n},1\n" for n in range(ROWS)))
    cluster.cli("load", name, file)
    path = f"/v1/tables/{name}/rows?key="

    def is_refused_for_its_size() -> bool:
        answer = cluster.request("DELETE", f"{path}1", headers={"Idempotency-Key": "large"})
        assert answer.retryable, answer.body
        return answer.json()["reason"] == "disk_full" and f"{ROWS} rows" in answer.json()["detail"]

    with calls.nearly_full(cluster.data_dir(1), free_mib=256 + 12):
        eventually(is_refused_for_its_size)
        assert cluster.retrying("DELETE", f"{path}2", headers={"Idempotency-Key": "small"}).ok() == {"deleted": 1}
    counted = cluster.retrying("POST", "/v1/query", {"sql": f"select count(*) n from {name}"})
    assert counted.ok()["rows"] == [{"n": ROWS}]
    assert cluster.retrying("DELETE", f"{path}1", headers={"Idempotency-Key": "large"}).ok() == {"deleted": ROWS}


def test_a_key_whose_versions_fit_only_on_its_leader_is_refused(
    start_cluster: StartCluster, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    calls = FailingCalls(tmp_path, monkeypatch)
    cluster = start_cluster(nodes=3, partitions=1, limits={"disk_reserve_bytes": 2**28})
    name, file = create(cluster, SCHEMA), tmp_path / "rows.csv"
    file.write_text("k,id,v\n" + "".join(f"1,{n},1\n" for n in range(ROWS)))
    cluster.cli("load", name, file)
    refusals = 0
    while refusals < 5:  # One may come from a follower that has just become the leader.
        leader = cluster.await_healthy()["partitions"][0]["leader"]
        with calls.nearly_full(cluster.dir / f"node-[!{leader}]", free_mib=256 + 12):
            answer = cluster.request("DELETE", f"/v1/tables/{name}/rows?key=1", headers={"Idempotency-Key": "large"})
        if not answer.retryable:
            assert answer.ok() == {"deleted": ROWS}
            pytest.fail("it was committed on two replicas that have no room for its versions")
        refusals += f"{ROWS} rows" in answer.json()["detail"]
    cluster.kill(next(node for node in cluster.ids if node != leader))
    answer = cluster.retrying("DELETE", f"/v1/tables/{name}/rows?key=1", headers={"Idempotency-Key": "large"})
    assert answer.ok() == {"deleted": ROWS}


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="a node that is down cannot tell its free bytes")
def test_a_key_whose_versions_do_not_fit_on_a_stopped_node_is_refused(
    start_cluster: StartCluster, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    calls = FailingCalls(tmp_path, monkeypatch)
    cluster = start_cluster(nodes=3, partitions=1, limits={"disk_reserve_bytes": 2**28})
    name, file = create(cluster, SCHEMA), tmp_path / "rows.csv"
    file.write_text("k,id,v\n" + "".join(f"1,{n},1\n" for n in range(ROWS)))
    cluster.cli("load", name, file)
    with calls.nearly_full(cluster.data_dir(3), free_mib=256 + 12):
        eventually(lambda: cluster.status()["nodes"][2]["free_bytes"] < 2**29, "the news of its disk")
        cluster.stop(3)

        def decided() -> Response | None:
            answer = cluster.request("DELETE", f"/v1/tables/{name}/rows?key=1", headers={"Idempotency-Key": "large"})
            return answer if not answer.retryable or answer.json()["reason"] == "disk_full" else None

        answer = eventually(decided)
    if answer is not None and answer.status == 200:
        pytest.fail("it was committed, though a replica has no room for its versions")
