"""The procedures of docs/operations.md and docs/recovery.md, on real processes."""

import shutil

from harness import eventually
from traffic import Ledger, Traffic, activity_row


def replica_counts(cluster):
    counts = dict.fromkeys(cluster.ids, 0)
    for partition in cluster.status()["partitions"]:
        for node in partition["replicas"]:
            counts[node] += 1
    return list(counts.values())


def states(cluster):
    return [node["state"] for node in cluster.status()["nodes"]]


def test_nodes_are_added_and_drained_under_load(start_cluster):
    cluster = start_cluster(nodes=3, partitions=20)
    ledger = Ledger(cluster)
    with Traffic(ledger) as traffic:
        refused = cluster.cli("drain", 1, check=False)
        assert "add a node first" in refused.stderr
        cluster.up(nodes=5)
        eventually(lambda: replica_counts(cluster) == [12] * 5, "replicas to spread")

        assert "node 2 is removed" in cluster.cli("drain", 1, 2).stdout
        assert replica_counts(cluster) == [0, 0, 20, 20, 20]
        cluster.stop(1)
        cluster.stop(2)
        traffic.await_progress()
    ledger.check()
    cluster.await_healthy()
    assert states(cluster) == ["removed", "removed", "active", "active", "active"]


def test_a_dead_node_is_replaced_without_an_operator(start_cluster):
    cluster = start_cluster(nodes=4, partitions=20, limits={"replace_absent_after": "3s"})
    ledger = Ledger(cluster)
    with Traffic(ledger) as traffic:
        cluster.kill(1)
        assert "Not answering: node 1" in cluster.cli("status", check=False).stdout
        eventually(lambda: len(cluster.status()["problems"]) == 1 and replica_counts(cluster) == [0, 20, 20, 20])
        assert states(cluster)[0] == "dead"
        cluster.kill(2)
        traffic.await_progress()
    ledger.check()


def test_a_rolling_restart_keeps_serving(start_cluster):
    cluster = start_cluster(nodes=4, partitions=20)
    ledger = Ledger(cluster)
    with Traffic(ledger) as traffic:
        for node in cluster.ids:
            cluster.stop(node)
            assert '"stopped"' in cluster.log(node)
            cluster.start(node)
            cluster.await_healthy()
            traffic.await_progress()
    ledger.check()


def test_status_names_the_nodes_that_a_lost_majority_needs(start_cluster):
    cluster = start_cluster(nodes=3)
    cluster.kill(2, 3)
    eventually(lambda: cluster.cli("status", check=False).returncode == 1)
    assert "Bring back nodes 2, 3" in cluster.cli("status", check=False).stdout
    cluster.start(3)
    eventually(lambda: cluster.cli("status", check=False).returncode == 0)


def test_a_lost_majority_comes_back_from_one_survivor_and_an_old_copy(start_cluster, tmp_path):
    cluster = start_cluster(nodes=3)
    ledger = Ledger(cluster)
    ledger.write(500)
    cluster.stop(2)
    shutil.copytree(cluster.data_dir(2), tmp_path / "copy")
    ledger.write(500)  # Node 1 must have these, since node 2 is away.
    cluster.kill(3)
    cluster.wipe(2)
    cluster.wipe(3)

    shutil.move(tmp_path / "copy", cluster.data_dir(2))
    cluster.start(2)
    cluster.cli("declare-lost", 3, "--yes")
    cluster.start(3)
    cluster.await_healthy()
    ledger.check()


def test_a_full_cluster_refuses_writes_and_still_answers_calls(start_cluster):
    cluster = start_cluster(nodes=3)
    ledger = Ledger(cluster)
    ledger.write()
    cluster.down()
    cluster.up(limits={"disk_reserve_bytes": "1000000GiB"})
    assert "disk is free" in cluster.cli("status").stdout
    refusal = cluster.request("POST", "/v1/tables/activity/rows", [activity_row(101)])
    assert (refusal.status, refusal.json()["reason"]) == (503, "disk_full")
    ledger.check()
    cluster.request("DELETE", "/v1/tables/activity").ok()


def test_declaring_a_node_lost_ends_the_wait_after_a_power_loss(start_cluster, tmp_path, monkeypatch):
    monkeypatch.setenv("TALLYHOST_BOOT_DIR", str(tmp_path / "boot"))
    cluster = start_cluster(nodes=3)
    ledger = Ledger(cluster)
    ledger.write(1000)
    assert "is running on its disk" in cluster.cli("declare-lost", 3, "--yes", check=False).stderr
    cluster.kill(1, 2, 3)
    shutil.rmtree(tmp_path / "boot")
    cluster.wipe(3)
    cluster.start(1)
    cluster.start(2)
    eventually(lambda: "Bring it back or, if it is gone" in cluster.cli("status", check=False).stdout)

    assert "--yes" in cluster.cli("declare-lost", 3, check=False).stderr
    cluster.cli("declare-lost", 3, "--yes")
    ledger.check()
    cluster.start(3)
    cluster.await_healthy()
    ledger.write()
    ledger.check(node=3)
