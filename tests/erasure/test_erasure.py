"""What was deleted leaves backups and disks. The tests search the files for its text."""

import contextlib
import json
import random
import string
from datetime import UTC, datetime, timedelta

import pytest
from harness import RISK_SERVICE, ROOT, eventually
from traffic import Ledger, Traffic

SCHEMA = json.loads((ROOT / "examples/sensors/tables/readings.json").read_text())
SMALL_BLOCKS = {"memory_table_rows": 32, "block_rows": 128, "log_segment_bytes": "64KiB"}


def holders(folder, texts):
    """The files that hold any of the texts."""
    found = []
    for path in folder.rglob("*"):
        with contextlib.suppress(FileNotFoundError, IsADirectoryError):
            content = path.read_bytes()
            found += [str(path) for text in texts if text.encode() in content][:1]
    return found


class Readings:
    """Devices and sites with random names, which no compression shortens and nothing else holds."""

    def __init__(self, cluster, seed=1):
        self.cluster, self.draw, self.minutes, self.rows = cluster, random.Random(seed), 0, []
        self.devices = [self.name() for _ in range(24)]
        cluster.create_table("readings", SCHEMA)
        cluster.deploy("sensors", RISK_SERVICE.with_name("sensors.wasm"))

    def name(self):
        return "".join(self.draw.choices(string.ascii_letters, k=20))

    def write(self, count):
        rows = []
        for _ in range(count):
            self.minutes += 1
            ts = (datetime(2025, 1, 1, tzinfo=UTC) + timedelta(minutes=self.minutes)).isoformat()
            rows.append({"device": self.draw.choice(self.devices), "ts": ts, "site": self.name(), "on_battery": True})
        self.cluster.insert("readings", rows)
        self.rows += rows

    def remove_some(self):
        """Deletes a device and some rows, replaces others, and returns the texts that no row has any more."""
        device = self.devices.pop()
        self.cluster.retrying("DELETE", f"/v1/tables/readings/rows?key={device}").ok()
        gone = [device, *(row["site"] for row in self.rows if row["device"] == device)]
        self.rows = [row for row in self.rows if row["device"] != device]
        chosen = [*self.draw.sample(self.rows[:-1], 9), self.rows[-1]]
        gone += [row["site"] for row in chosen]
        keys = [{"device": row["device"], "ts": row["ts"]} for row in chosen[5:]]
        self.cluster.retrying("POST", "/v1/tables/readings/deletions", keys).ok()
        self.rows = [row for row in self.rows if row not in chosen[5:]]
        for row in chosen[:5]:
            row["site"] = self.name()
        self.cluster.retrying("POST", "/v1/tables/readings/rows?on_conflict=replace", chosen[:5]).ok()
        return gone

    def check(self):
        for device in self.devices:
            stored = self.cluster.retrying("GET", f"/v1/tables/readings/rows?key={device}").ok()["rows"]
            assert [row["site"] for row in stored] == [row["site"] for row in self.rows if row["device"] == device]


def fill(cluster):
    """Leaves rows in the log, in block files and in memory."""
    readings = Readings(cluster)
    for _ in range(20):
        readings.write(150)
    cluster.cli("backup", cluster.dir.parent / "earlier")
    readings.write(20)
    return readings


def test_a2_a_deleted_row_is_in_no_later_backup(start_cluster, tmp_path):
    cluster = start_cluster(partitions=3, limits=SMALL_BLOCKS)
    readings = fill(cluster)
    gone = readings.remove_some()
    cluster.cli("backup", tmp_path / "later")
    assert holders(tmp_path / "earlier", gone)
    assert holders(tmp_path / "later", gone) == []
    restored = start_cluster(partitions=3)
    restored.cli("restore", tmp_path / "later")
    readings.cluster = restored
    readings.check()


@pytest.mark.parametrize("log_keep_bytes", ["512MiB", "256KiB"])
def test_a2_a_purge_takes_deleted_rows_off_every_disk_and_keeps_all_others(start_cluster, log_keep_bytes):
    cluster = start_cluster(partitions=3, limits={**SMALL_BLOCKS, "log_keep_bytes": log_keep_bytes})
    readings = fill(cluster)
    readings.check()
    eventually(
        lambda: any(name.endswith(".derived") for name in holders(cluster.dir, readings.devices[-1:])), "a key file"
    )
    ledger = Ledger(cluster)
    with Traffic(ledger) as traffic:
        for _ in range(2):
            gone = readings.remove_some()
            assert holders(cluster.dir, gone)
            cluster.cli("table", "purge", "readings")
            assert holders(cluster.dir, gone) == []
            traffic.await_progress()
    cluster.kill(*cluster.ids)
    cluster.up()
    readings.check()
    ledger.check()

    cluster.cli("table", "drop", "readings", "--yes")
    cluster.cli("table", "purge", "readings")
    assert holders(cluster.dir, readings.devices + [row["site"] for row in readings.rows[::20]]) == []


def test_a2_a_purge_does_not_end_while_a_node_is_away(start_cluster):
    cluster = start_cluster(partitions=3, limits=SMALL_BLOCKS)
    readings = fill(cluster)
    cluster.kill(3)
    gone = readings.remove_some()
    refusal = cluster.request("POST", "/v1/tables/readings/purge")
    assert refusal.status == 503 and "node 3" in refusal.json()["detail"]
    cluster.start(3)
    cluster.cli("table", "purge", "readings")
    assert holders(cluster.dir, gone) == []
    readings.check()


def test_a2_deleted_rows_leave_the_disks_unasked_and_a_removed_node_keeps_none(start_cluster):
    cluster = start_cluster(partitions=3, limits={**SMALL_BLOCKS, "scrub_interval": "2s"})
    readings = fill(cluster)
    gone = readings.remove_some()
    eventually(lambda: not holders(cluster.dir, gone), "deleted rows to leave the disks")
    readings.check()

    cluster = start_cluster(nodes=4, partitions=3)
    readings = Readings(cluster)
    readings.write(200)
    assert holders(cluster.data_dir(2), readings.devices)
    cluster.cli("drain", 2)
    eventually(lambda: not holders(cluster.data_dir(2), readings.devices), "the removed node to hold no row")
    assert "Node 2" not in cluster.cli("table", "purge", "readings").stdout
    cluster.stop(2)
    assert "Node 2 was removed and does not answer" in cluster.cli("table", "purge", "readings").stdout


@pytest.mark.parametrize("padding", [0, 3000], ids=["whole", "in pieces"])
def test_a2_a_result_can_be_turned_into_its_tombstone(start_cluster, tmp_path, padding):
    cluster = start_cluster(partitions=3, limits={"transfer_chunk_bytes": "2KiB"} if padding else {})
    readings = Readings(cluster)
    tokens = {}
    for name in ("owner", "other"):
        cluster.retrying("PUT", f"/v1/principals/{name}", {"call": ["sensors"]}).ok()
        tokens[name] = cluster.retrying("POST", f"/v1/principals/{name}/tokens").ok()["token"]

    def ask(device):  # The service repeats the name of a device that it does not know.
        path = f"/services/sensors/devices/{device}{'x' * padding}/days"
        return cluster.retrying("GET", path, headers={"Idempotency-Key": device[:8]}, token=tokens["owner"])

    secret, kept = readings.name(), readings.name()
    path = f"/v1/calls/{ask(secret).headers['tallyhost-call-id']}"
    ask(kept)
    cluster.cli("table", "purge", "readings")
    assert any(name.endswith(".sst") for name in holders(cluster.dir, [secret]))
    assert cluster.retrying("DELETE", path, token=tokens["other"]).status == 404
    assert secret.encode() in cluster.retrying("GET", path).body
    cluster.retrying("DELETE", path, token=tokens["owner"]).ok()
    cluster.cli("erase-result", path.rpartition("/")[2])

    cluster.cli("backup", tmp_path / "backup")
    cluster.cli("table", "purge", "readings")
    assert holders(tmp_path, [secret]) == []
    cluster.kill(*cluster.ids)
    cluster.up()
    assert [ask(secret).status, cluster.retrying("GET", path).status] == [410, 410]
    assert ask(kept).headers["idempotent-replayed"] == "true"
