"""A backup whose start is drawn out saves the tables' definitions of a later moment than their rows."""

import itertools
import subprocess
import time

import pytest
from harness import TALLYHOST

PLAIN = {
    "columns": [
        {"name": "id", "type": "int64"},
        {"name": "version", "type": "int64"},
        {"name": "state", "type": "string"},
    ],
    "partition_by": "id",
    "primary_key": ["id"],
}
REPLACE = "/v1/tables/payments/rows?on_conflict=replace"
PARTITIONS = 24


def state(cluster, key):
    return cluster.retrying("GET", f"/v1/tables/payments/rows?key={key}").ok()["rows"][0]["state"]


def two_that_stop_a_partition(status):
    """Two nodes that are a majority of some partition, but not of the catalog."""
    pairs = (set(pair) for group in status["partitions"] for pair in itertools.combinations(group["replicas"], 2))
    return next(pair for pair in pairs if len(pair & set(status["catalog"]["replicas"])) < 2)


@pytest.mark.parametrize("outage", [True, False], ids=["outage", "control"])
def test_writes_are_sent_again_under_their_version_by_after_a_slow_start_of_the_backup(start_cluster, tmp_path, outage):
    old = start_cluster(nodes=6, partitions=PARTITIONS)
    old.create_table("payments", PLAIN)
    old.insert("payments", ({"id": key, "version": 5, "state": "pending"} for key in range(10)))
    away = two_that_stop_a_partition(old.await_healthy()) if outage else set()
    old.kill(*away)

    folder = tmp_path / "backup"
    with subprocess.Popen([TALLYHOST, "backup", folder, "--url", old.url(), "--token", old.token]) as backup:
        time.sleep(4)  # Every partition that has a leader now has its hold.
        for key in range(10):  # The first that is in a partition with a leader.
            headers = {"Idempotency-Key": f"settle-{key}", "Tallyhost-Deadline-Ms": "1000"}
            write = ("POST", REPLACE, [{"id": key, "version": 1, "state": "settled"}])
            if (first := old.request(*write, headers=headers)).status == 200:
                break
        assert first.ok()["replaced"] == 1
        change = ("PUT", "/v1/tables/payments", {**PLAIN, "version_by": "version"})
        with old.queued(min(set(old.ids) - away), *change, {"Idempotency-Key": "change"}) as answer:
            time.sleep(1)
            for node in away:
                old.start(node)
            answer()
        old.retrying(*change, headers={"Idempotency-Key": "change"}).ok()
    assert backup.returncode == 0
    assert state(old, key) == "settled"
    old.down()

    new = start_cluster(partitions=PARTITIONS)
    new.cli("restore", folder)
    saved = new.retrying("GET", "/v1/tables/payments").ok(), state(new, key)
    again = new.retrying(*write, headers=headers).ok()
    new.retrying(*change, headers={"Idempotency-Key": "change"}).ok()
    assert state(new, key) == "settled", f"at first {first.json()}, then {again}, on {saved}"
