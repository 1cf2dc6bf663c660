"""A revocation that was confirmed holds on a node that was down at the time."""

import contextlib
import shutil
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from conftest import StartCluster
from harness import TALLYHOST, Cluster, tallyhost


def with_a_second_admin(start_cluster: StartCluster) -> tuple[Cluster, str]:
    cluster = start_cluster(nodes=3, partitions=1, limits={"token_lease": "5s"})
    cluster.cli("principal", "put", "leaver", "--admin")
    token = cluster.retrying("POST", "/v1/principals/leaver/tokens", {}).ok()["token"]
    cluster.retrying("GET", "/v1/cluster", token=token, node=3).ok()
    return cluster, token


def remove_it_unheard(cluster: Cluster) -> None:
    cluster.stop(3)
    cluster.cli("principal", "remove", "leaver")
    cluster.kill(1, 2)
    cluster.start(3)


def alone_with_an_old_catalog(start_cluster: StartCluster) -> tuple[Cluster, str]:
    cluster, token = with_a_second_admin(start_cluster)
    remove_it_unheard(cluster)
    return cluster, token


def as_operator(cluster: Cluster, node: int = 3) -> tuple[str, ...]:
    return ("--url", cluster.url(node), "--token", cluster.token, "--secret-file", str(cluster.dir / "secret"))


def start_empty(cluster: Cluster, *nodes: int) -> None:
    for node in nodes:
        cluster.wipe(node)
        cluster.start(node)


def test_a_revoked_token_does_not_read_the_status(start_cluster: StartCluster) -> None:
    cluster, token = alone_with_an_old_catalog(start_cluster)
    for path in ("/v1/cluster", "/metrics"):
        assert cluster.request("GET", path, token=token, node=3).status == 503
        assert cluster.request("GET", path, token=cluster.secret_token, node=3).status == 200
    assert cluster.request("GET", "/v1/tables", token=cluster.secret_token, node=3).status in (401, 503)
    for flags in (("--dir", cluster.dir), ("--url", cluster.url(3), "--secret-file", cluster.dir / "secret")):
        assert "1 partitions x 3 replicas" in tallyhost("status", *flags, check=False).stdout


@pytest.mark.parametrize(("flags", "status"), [((), 401), (("--keep-tokens",), 200)])
def test_a_rescue_revives_no_removed_admin_unasked(
    start_cluster: StartCluster, flags: tuple[str, ...], status: int
) -> None:
    cluster, token = alone_with_an_old_catalog(start_cluster)
    start_empty(cluster, 1, 2)
    command = ("declare-lost", 1, 2, "--yes", *flags, *as_operator(cluster))
    tallyhost(*command)
    for node in cluster.ids:
        assert cluster.retrying("GET", "/v1/principals", token=token, node=node).status == status

    issued = cluster.retrying("POST", "/v1/principals/admin/tokens", {}).ok()["token"]
    tallyhost(*command)
    cluster.retrying("GET", "/v1/principals", token=issued).ok()


def beside_an_old_copy(start_cluster: StartCluster, tmp_path: Path) -> tuple[Cluster, str]:
    cluster, token = with_a_second_admin(start_cluster)
    cluster.stop(2)
    shutil.copytree(cluster.data_dir(2), tmp_path / "copy")
    cluster.start(2)
    cluster.await_healthy()
    remove_it_unheard(cluster)
    cluster.wipe(2)
    (tmp_path / "copy").rename(cluster.data_dir(2))
    cluster.start(2)
    return cluster, token


def test_a_rescue_with_a_copy_revives_no_removed_admin(start_cluster: StartCluster, tmp_path: Path) -> None:
    cluster, token = beside_an_old_copy(start_cluster, tmp_path)
    with ThreadPoolExecutor(8) as pool:
        answers = [pool.submit(cluster.retrying, "GET", "/v1/tables", token=token, node=3) for _ in range(8)]
        tallyhost("declare-lost", 1, "--yes", *as_operator(cluster))
    assert {answer.result().status for answer in answers} == {401}
    assert cluster.retrying("GET", "/v1/principals", token=token, node=3).status == 401


def test_a_revoked_token_gets_no_answer_during_a_rescue(start_cluster: StartCluster) -> None:
    cluster, token = alone_with_an_old_catalog(start_cluster)
    start_empty(cluster, 1, 2)
    with ThreadPoolExecutor(8) as pool:
        answers = [pool.submit(cluster.retrying, "GET", "/v1/tables", token=token, node=3) for _ in range(8)]
        tallyhost("declare-lost", 1, 2, "--yes", *as_operator(cluster))
    assert {answer.result().status for answer in answers} == {401}


def test_a_revoked_token_declares_no_disk_lost(start_cluster: StartCluster) -> None:
    cluster, token = alone_with_an_old_catalog(start_cluster)
    start_empty(cluster, 1, 2)
    for headers in ({}, {"Tallyhost-Secret-Token": token}):
        answer = cluster.request("POST", "/v1/nodes/1/lost", {"with": [2]}, token=token, node=3, headers=headers)
        assert answer.status == 503
        assert "--secret-file" in answer.json()["detail"]
    assert "but yours may have ended" in tallyhost("declare-lost", 1, 2, "--yes", *as_operator(cluster)).stdout
    assert cluster.retrying("GET", "/v1/principals", token=token, node=3).status == 401


def test_an_empty_disk_vouches_for_no_token(start_cluster: StartCluster) -> None:
    cluster, token = alone_with_an_old_catalog(start_cluster)
    start_empty(cluster, 1)
    for path in ("/v1/cluster", "/metrics") * 3:
        assert cluster.request("GET", path, token=token, node=3).status == 503
        assert cluster.request("GET", path, token=cluster.secret_token, node=3).status == 200


def test_an_interrupted_rescue_revives_no_removed_admin(start_cluster: StartCluster) -> None:
    cluster, token = alone_with_an_old_catalog(start_cluster)
    start_empty(cluster, 1, 2)
    time.sleep(3)  # A disk is given up only after so long a silence.
    command = [TALLYHOST, "declare-lost", "1", "2", "--yes", *as_operator(cluster)]
    for tenths in range(30, 70, 5):
        with contextlib.suppress(subprocess.TimeoutExpired):
            subprocess.run(command, timeout=tenths / 10, check=True)
        time.sleep(3)  # For an election, or for the word to lapse.
        if cluster.request("GET", "/v1/cluster", token=cluster.secret_token, node=3).ok()["catalog"]["leader"]:
            break
    assert cluster.retrying("GET", "/v1/principals", token=token, node=3).status == 401


def test_a_rescue_that_did_nothing_ends_no_token(
    start_cluster: StartCluster, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setenv("TALLYHOST_BOOT_DIR", str(tmp_path / "boot"))
    cluster = start_cluster(nodes=5, partitions=3)
    token = cluster.retrying("POST", "/v1/principals/admin/tokens", {}).ok()["token"]
    late, kept, named = sorted(cluster.status()["catalog"]["replicas"])
    others = sorted(set(cluster.ids) - {late, kept, named})
    cluster.kill(*cluster.ids)
    with monkeypatch.context() as patch:
        patch.setenv("TALLYHOST_BOOT_DIR", str(tmp_path / "rebooted"))
        for node in (*others, kept):
            cluster.start(node)
    time.sleep(4)  # A disk is given up only after so long a silence.
    with contextlib.suppress(subprocess.TimeoutExpired):
        subprocess.run(
            [TALLYHOST, "declare-lost", str(named), "--yes", *as_operator(cluster, others[0])], timeout=2, check=False
        )
    cluster.start(late)
    time.sleep(6)  # For an election.
    assert cluster.retrying("GET", "/v1/tables", token=token, node=kept).status == 200


def test_an_old_copy_vouches_for_no_token(start_cluster: StartCluster, tmp_path: Path) -> None:
    cluster, token = beside_an_old_copy(start_cluster, tmp_path)
    for _ in range(10):  # A refusal takes half a second.
        for path in ("/v1/cluster", "/metrics"):
            refusal = cluster.request("GET", path, token=token, node=3)
            assert refusal.status == 503 and "--secret-file" in refusal.json()["detail"]
    assert cluster.request("GET", "/v1/cluster", token=cluster.secret_token, node=3).status == 200
