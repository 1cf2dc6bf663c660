"""A cluster under load goes to the next release, back, and there again for good. See next_level.patch."""

import json
import subprocess
import tarfile
from pathlib import Path

import pytest
from conftest import StartCluster
from format_fixtures import FIXTURES
from harness import RISK_SERVICE, TALLYHOST, Cluster, eventually
from traffic import ALL_TIME, Ledger, Traffic
from wire_shapes import RECORDS

NEXT_LEVEL = len(list(RECORDS.iterdir())) + 1
NEXT = TALLYHOST.with_name("tallyhost-next")
# What the next release shows when it meets its own new formats.
NEW_MESSAGES = "tallyhost_named_log_reads_total"
NEW_RECORD = "read a checkpoint that counts"


def run(program: Path, cluster: Cluster, *arguments: object) -> subprocess.CompletedProcess[str]:
    command = [program, *map(str, arguments), "--dir", cluster.dir]
    return subprocess.run(command, capture_output=True, text=True, check=False)


def start(program: Path, cluster: Cluster, node: int) -> None:
    run(program, cluster, "cluster", "start-node", node).check_returncode()
    cluster.await_start(node)


def roll(program: Path, cluster: Cluster, nodes: list[int], traffic: Traffic) -> None:
    for node in nodes:
        cluster.stop(node)
        start(program, cluster, node)
        eventually(lambda node=node: cluster.request("GET", "/readyz", node=node).status == 200, "the node to be ready")
        traffic.await_progress()


def has_new_messages(cluster: Cluster) -> bool:
    return any(NEW_MESSAGES.encode() in cluster.retrying("GET", "/metrics", node=node).body for node in cluster.ids)


def await_notice(cluster: Cluster, words: str) -> None:
    eventually(lambda: words in cluster.cli("status", check=False).stdout, f"status to say {words}")


def test_an_upgrade_under_load_can_be_taken_back_until_it_is_finished(start_cluster: StartCluster, tmp_path: Path):
    cluster = start_cluster(partitions=4)
    ledger = Ledger(cluster)
    cluster.cli("archive", "start", tmp_path / "archive")
    bases = set((tmp_path / "archive" / "bases").iterdir())  # A keeper that was deposed may have left one more.
    first = cluster.call("risk/summary", ALL_TIME, key="first").body
    with Traffic(ledger) as traffic:
        roll(NEXT, cluster, [1, 2], traffic)
        await_notice(cluster, "Still on the old release: node 3")
        assert "[3] still run an older release" in cluster.cli("upgrade", "finish", check=False).stderr
        run(NEXT, cluster, "deploy", RISK_SERVICE, "--name=other").check_returncode()
        run(NEXT, cluster, "backup", tmp_path / "mixed").check_returncode()

        roll(NEXT, cluster, [3], traffic)
        await_notice(cluster, "tallyhost upgrade finish")
        cluster.cli("backup", tmp_path / "unfinished")  # It leaves checkpoints that the new program wrote.
        assert not has_new_messages(cluster)
        roll(TALLYHOST, cluster, [3, 2, 1], traffic)
        await_notice(cluster, "All is well")
        assert "nothing to finish" in cluster.cli("upgrade", "finish").stdout

        roll(NEXT, cluster, [1, 2, 3], traffic)
        assert not any(NEW_RECORD in cluster.log(node) for node in cluster.ids)
        assert f"level {NEXT_LEVEL}" in cluster.cli("upgrade", "finish").stdout
        eventually(lambda: has_new_messages(cluster), "the new message")
        eventually(lambda: all(f"working at level {NEXT_LEVEL}" in cluster.log(node) for node in cluster.ids))
        assert "too old" in cluster.cli("backup", tmp_path / "refused", check=False).stderr
        run(NEXT, cluster, "backup", tmp_path / "finished").check_returncode()
        roll(NEXT, cluster, [1, 2, 3], traffic)
        assert any(NEW_RECORD in cluster.log(node) for node in cluster.ids)

    ledger.check()
    assert cluster.call("risk/summary", ALL_TIME, key="first").body == first
    assert not any("unreadable message" in cluster.log(node) for node in cluster.ids)
    run(NEXT, cluster, "archive", "stop").check_returncode()
    assert set((tmp_path / "archive" / "bases").iterdir()) == bases

    old = start_cluster(nodes=1, partitions=4)
    assert "too old" in old.cli("restore", tmp_path / "finished", check=False).stderr
    assert "upgrade it first" in run(NEXT, old, "restore", tmp_path / "archive").stderr
    old.cli("restore", tmp_path / "mixed")
    assert old.call("risk/summary", ALL_TIME, key="first").body == first

    ledger.cluster = new = start_cluster(nodes=1, partitions=4)
    new.stop(1)
    start(NEXT, new, 1)
    await_notice(new, "tallyhost upgrade finish")
    new.cli("upgrade", "finish")
    run(NEXT, new, "restore", tmp_path / "archive").check_returncode()
    ledger.check()


def test_the_old_program_says_why_it_no_longer_runs(start_cluster: StartCluster) -> None:
    cluster = start_cluster(partitions=1)
    for node in cluster.ids:
        cluster.stop(node)
        start(NEXT, cluster, node)
    await_notice(cluster, "tallyhost upgrade finish")
    eventually(lambda: cluster.cli("upgrade", "finish", check=False).returncode == 0)
    eventually(lambda: f"working at level {NEXT_LEVEL}" in cluster.log(3))

    def said_by_old_program() -> str:
        run(TALLYHOST, cluster, "cluster", "start-node", 3)
        eventually(lambda: not cluster.running(3), "the node to end")
        return cluster.log(3).splitlines()[-1]

    cluster.stop(3)
    assert "too old: release" in (said := said_by_old_program()) and f"the data folder to level {NEXT_LEVEL}" in said
    cluster.wipe(3)
    assert f"the cluster to level {NEXT_LEVEL}" in said_by_old_program()
    start(NEXT, cluster, 3)
    cluster.await_healthy()


def test_a_node_that_skips_a_level_beside_running_ones_changes_nothing(
    start_cluster: StartCluster, tmp_path: Path
) -> None:
    """The cluster is at level 3, which the next program has left behind."""
    with tarfile.open(FIXTURES / "release-0.9.0.tar.xz") as archive:
        archive.extractall(tmp_path, filter="tar")
    token = json.loads((tmp_path / "data.json").read_text())[0][0]["token"]
    cluster = start_cluster(partitions=4)
    cluster.down()
    for node in cluster.ids:
        cluster.wipe(node)
    (tmp_path / "data").rename(cluster.data_dir(1))
    file = cluster.dir / "cluster.json"
    file.write_text(file.read_text().replace(cluster.token, token))
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("TALLYHOST_VOUCHED", "1")
        cluster.up()
    eventually(lambda: len(cluster.status()["catalog"]["sound"]) == 3, "the catalog's other replicas")
    for node in cluster.ids:
        cluster.stop(node)
        run(NEXT, cluster, "cluster", "start-node", node)
        eventually(lambda node=node: not cluster.running(node), "the node to end")
        assert "too new" in cluster.log(node).splitlines()[-1]
        cluster.start(node)
        eventually(lambda node=node: cluster.request("GET", "/readyz", node=node).status == 200, "the node to be ready")
        assert cluster.status(node)["level"] == 3
