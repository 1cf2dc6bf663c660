"""Real nodes are killed, paused and restarted, also on an empty or old disk."""

import shutil

import pytest
from harness import eventually
from traffic import ALL_TIME, Ledger, Traffic

# The log is cut so early that a node that was away needs snapshots.
SHORT_LOG = {"log_segment_bytes": "64KiB", "log_keep_bytes": "256KiB"}


def leads(cluster, node):
    return sum(partition["leader"] == node for partition in cluster.status()["partitions"])


@pytest.mark.smoke
def test_killing_every_node_loses_no_row_and_no_result(start_cluster):
    cluster = start_cluster(nodes=3, partitions=24)
    ledger = Ledger(cluster)
    ledger.write(3000)
    first = cluster.call("risk/summary", ALL_TIME, key="before")
    assert first.ok()["count"] == 3000
    ledger.write(500)

    cluster.kill(*cluster.ids)
    cluster.up()

    for node in cluster.ids:
        ledger.check(node=node)
        again = cluster.call("risk/summary", ALL_TIME, key="before", node=node)
        assert (again.status, again.body) == (first.status, first.body)
        assert again.headers["idempotent-replayed"] == "true"


@pytest.mark.smoke
def test_work_goes_on_without_any_one_node_and_it_catches_up(start_cluster):
    cluster = start_cluster(nodes=3, partitions=24)
    ledger = Ledger(cluster)
    with Traffic(ledger) as traffic:
        for node in cluster.ids:
            cluster.kill(node)
            traffic.await_progress()
            cluster.start(node)
            cluster.await_healthy()
    ledger.check()


def test_a_node_catches_up_past_a_truncated_log(start_cluster):
    cluster = start_cluster(nodes=3, partitions=6, limits={**SHORT_LOG, "steady_after": "200ms"})
    ledger = Ledger(cluster)
    ledger.write()
    cluster.kill(3)
    segments = [segment for node in (1, 2) for segment in (cluster.data_dir(node) / "log").iterdir()]
    assert segments
    while ledger.acknowledged < 50_000:
        ledger.write(1000)
    eventually(lambda: ledger.write() or not any(segment.exists() for segment in segments), "the logs to be cut")

    cluster.start(3)
    cluster.await_healthy()
    eventually(lambda: leads(cluster, 3) == 2, "node 3 to lead its share")
    ledger.check()
    cluster.kill(1)
    ledger.write()
    ledger.check()


def test_work_goes_on_while_any_one_node_is_paused(start_cluster):
    cluster = start_cluster(nodes=4, partitions=24)
    ledger = Ledger(cluster)
    for node in cluster.ids:
        cluster.pause(node)
        ledger.write()
        ledger.check()
        cluster.resume(node)
        ledger.check(node=node)


def test_each_node_in_turn_returns_empty(start_cluster):
    cluster = start_cluster(nodes=3, partitions=24)
    ledger = Ledger(cluster)
    ledger.write(1000)
    first = cluster.call("risk/summary", ALL_TIME, key="kept")
    with Traffic(ledger) as traffic:
        for node in cluster.ids:
            cluster.kill(node)
            cluster.wipe(node)
            cluster.start(node)
            cluster.await_healthy()
            traffic.await_progress()
    ledger.check()
    assert cluster.call("risk/summary", ALL_TIME, key="kept").body == first.body


@pytest.mark.parametrize("wiped_between", [False, True])
def test_a_node_returns_on_an_old_disk(start_cluster, tmp_path, wiped_between):
    cluster = start_cluster(nodes=3, partitions=24)
    ledger = Ledger(cluster)
    with Traffic(ledger) as traffic:
        traffic.await_progress()
        cluster.kill(2)
        shutil.copytree(cluster.data_dir(2), tmp_path / "old")
        if wiped_between:
            cluster.wipe(2)
        cluster.start(2)
        cluster.await_healthy()
        traffic.await_progress()

        cluster.kill(2)
        cluster.wipe(2)
        shutil.move(tmp_path / "old", cluster.data_dir(2))
        cluster.start(2)
        cluster.await_healthy()
        cluster.kill(1)
        traffic.await_progress()
    ledger.check()


def test_a_node_returns_from_another_machine_to_its_original_folder(start_cluster, tmp_path, monkeypatch):
    boot, first_machine = tmp_path / "boot", tmp_path / "first-machine"
    monkeypatch.setenv("TALLYHOST_BOOT_DIR", str(boot))
    cluster = start_cluster(nodes=3, partitions=24)
    ledger = Ledger(cluster)
    ledger.write(500)
    cluster.kill(2)
    memory = next(each for each in boot.iterdir() if (each / "owner").resolve() == cluster.data_dir(2).resolve())
    shutil.copytree(cluster.data_dir(2), first_machine / "data")
    shutil.move(memory, first_machine / "memory")
    cluster.start(2)
    cluster.await_healthy()
    cluster.kill(3)
    ledger.write(500)

    cluster.kill(1, 2)
    cluster.wipe(2)
    shutil.rmtree(memory)
    shutil.move(first_machine / "data", cluster.data_dir(2))
    shutil.move(first_machine / "memory", memory)
    cluster.start(2)
    cluster.start(3)
    eventually(lambda: "later copy of its data folder" in cluster.log(2), "node 2 to learn that its disk is old")
    assert cluster.log(2).count("nothing proves") == 1
    assert not any(partition["leader"] for partition in cluster.status()["partitions"])
    cluster.start(1)
    cluster.await_healthy()
    ledger.check()


def test_a_node_is_not_ready_while_it_reaches_no_other(start_cluster):
    cluster = start_cluster(nodes=3)
    cluster.await_healthy()
    for node in (2, 3):
        cluster.pause(node)
    eventually(lambda: cluster.request("GET", "/readyz", node=1).status == 503, "node 1 to notice")
    assert "cannot reach" in cluster.request("GET", "/readyz", node=1).json()["detail"]
    cluster.resume(2)
    eventually(lambda: cluster.request("GET", "/readyz", node=1).status == 200, "node 1 to be ready again")
    cluster.resume(3)
