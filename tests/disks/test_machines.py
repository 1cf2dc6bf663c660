"""Machines are replaced, copied and wrongly set up, and the cluster keeps what it has and says what is wrong."""

import contextlib
import shutil
import subprocess

import pytest
from harness import RISK_SERVICE, ROOT, TALLYHOST, Ports, eventually, send, tallyhost

SCHEMA = {"columns": [{"name": "id", "type": "int64"}], "partition_by": "id", "primary_key": ["id"]}


class Yard:
    """Machines by number, each with two ports and a folder. A machine may run under any node's id."""

    def __init__(self, folder, port):
        self.folder, self.port, self.token, self.processes = folder, port, "", {}
        (folder / "secret").touch(0o600)
        (folder / "secret").write_text("0123456789abcdef" * 4)

    def peer(self, machine):
        return f"127.0.0.1:{self.port + 2 * machine + 1}"

    def url(self, machine):
        return f"http://127.0.0.1:{self.port + 2 * machine}"

    def start(self, machine, node=None, advertise=None):
        flags = ["--id", node or machine, "--data-dir", self.folder / f"machine-{machine}", "--cores", 1, "--no-tls"]
        flags += ["--secret-file", self.folder / "secret", "--listen", self.url(machine).removeprefix("http://")]
        flags += ["--peer-listen", self.peer(machine), "--seeds", self.peer(1)]
        flags += ["--advertise", self.peer(advertise or machine)]
        with (self.folder / f"machine-{machine}.log").open("a") as log:
            self.processes[machine] = subprocess.Popen([str(TALLYHOST), "node", *map(str, flags)], stderr=log)

    def form(self, nodes):
        for machine in range(1, nodes + 1):
            self.start(machine)
        eventually(lambda: self.ask(1, "GET", "/healthz").status == 200)
        flags = ["--url", self.url(1), "--secret-file", self.folder / "secret", "--nodes", nodes, "--partitions", 12]
        self.token = tallyhost("cluster", "init", "--no-tls", *flags).stdout.strip()
        eventually(lambda: self.ask(1, "PUT", "/v1/tables/t", SCHEMA).status == 200)
        self.await_well()

    def stop(self, machine):
        self.processes[machine].kill()
        self.processes[machine].wait()

    def ask(self, machine, method, path, body=None):
        return send(self.url(machine), method, path, body, {"Authorization": f"Bearer {self.token}"})

    def status(self, machine=1):
        return eventually(lambda: (answer := self.ask(machine, "GET", "/v1/cluster")).status == 200 and answer).json()

    def await_well(self):
        eventually(lambda: all("disk is free" in each["what"] for each in self.status()["problems"]), "all to be well")

    def await_stop_of(self, intruder, rightful):
        eventually(lambda: any(self.processes[each].poll() is not None for each in (intruder, rightful)), "a stop")
        assert self.processes[rightful].poll() is None
        assert "is already running" in (self.folder / f"machine-{intruder}.log").read_text()
        self.await_well()


@pytest.fixture
def yard(tmp_path):
    with contextlib.closing(Ports()) as ports:
        yard = Yard(tmp_path, ports.first)
        yield yard
        for machine in yard.processes:
            yard.stop(machine)
            shutil.rmtree(tmp_path / f"machine-{machine}", ignore_errors=True)


def problems(cluster):
    return "\n".join(f"{each['severity']}: {each['what']}" for each in cluster.status()["problems"])


def deploy_risk(cluster):
    for schema in sorted((ROOT / "examples" / "risk" / "tables").glob("*.json")):
        cluster.cli("table", "put", schema.stem, schema)
    cluster.deploy("risk", RISK_SERVICE)


def test_a_backup_can_be_made_after_one_drain_of_all_the_first_nodes(start_cluster, tmp_path):
    cluster = start_cluster()
    deploy_risk(cluster)
    cluster.up(nodes=6)
    eventually(lambda: len(cluster.status()["nodes"]) == 6)
    cluster.cli("drain", 1, 2, 3)
    for node in (1, 2, 3):
        cluster.kill(node)
    cluster.cli("backup", tmp_path / "backup")


def test_status_names_a_service_whose_files_are_lost(start_cluster):
    cluster = start_cluster(nodes=1, replicas=1)
    deploy_risk(cluster)
    cluster.stop(1)
    shutil.rmtree(cluster.data_dir(1) / "artifacts")
    cluster.start(1)
    eventually(lambda: "critical: Service risk cannot be loaded on node 1" in problems(cluster), "the loss to be named")
    assert "Files of service risk, version 1, are missing on node 1" in problems(cluster)
    cluster.deploy("risk", RISK_SERVICE)
    cluster.await_healthy()


def test_status_fails_when_no_replica_of_a_partition_can_read_its_files(start_cluster):
    cluster = start_cluster(partitions=1)
    cluster.create_table("t", SCHEMA)
    cluster.insert("t", [{"id": number} for number in range(100)])
    cluster.cli("table", "purge", "t")  # It takes a checkpoint of every group.
    cluster.down()
    for node in cluster.ids:
        for file in (cluster.data_dir(node) / "groups" / "25").iterdir():
            file.unlink()
    for node in cluster.ids:
        cluster.start(node)
    named = "critical: No running replica can read its files for partition 0"
    eventually(lambda: named in problems(cluster), "the damage to be named")
    assert cluster.cli("status", check=False).returncode == 1


def test_status_names_certificates_that_end_soon(tmp_path, yard):
    tls = tmp_path / "tls"
    tallyhost("certs", "--dir", tls, "--hosts", "127.0.0.1", "--days", 3)
    listen = yard.url(1).removeprefix("http://")
    flags = ["--id", 1, "--data-dir", tmp_path / "machine-1", "--cores", 1, "--tls-dir", tls]
    flags += ["--secret-file", tls / "secret", "--listen", listen, "--peer-listen", yard.peer(1)]
    yard.processes[1] = subprocess.Popen([str(TALLYHOST), "node", *map(str, flags)], stderr=subprocess.DEVNULL)
    client = ["--url", f"https://{listen}", "--ca", tls / "ca.pem"]
    eventually(lambda: send(f"https://{listen}", "GET", "/healthz", ca=str(tls / "ca.pem")).status == 200)
    token = tallyhost(
        "cluster", "init", *client, "--secret-file", tls / "secret", "--nodes", 1, "--partitions", 1
    ).stdout
    (tmp_path / "token").touch(0o600)
    (tmp_path / "token").write_text(token)
    shown = tallyhost("status", *client, "--token-file", tmp_path / "token", check=False).stdout
    assert "expires within 30 days: node 1" in shown


def test_a_replaced_machine_that_boots_again_is_the_one_that_stops(yard):
    yard.form(3)
    yard.stop(2)
    yard.start(4, node=2)
    eventually(lambda: yard.status()["nodes"][1]["address"] == yard.peer(4), "the successor to join")
    yard.await_well()
    for _ in range(4):  # It is a race, so the machine boots several times from the folder that it had.
        shutil.copytree(yard.folder / "machine-2", yard.folder / "kept")
        yard.start(2)
        yard.await_stop_of(2, rightful=4)
        shutil.rmtree(yard.folder / "machine-2")
        (yard.folder / "kept").rename(yard.folder / "machine-2")


@pytest.mark.parametrize("with_folder", [False, True])
def test_a_machine_with_copied_settings_stops(yard, with_folder):
    yard.form(3)
    if with_folder:
        yard.stop(2)
        shutil.copytree(yard.folder / "machine-2", yard.folder / "machine-4")
        tallyhost("folder", "adopt", yard.folder / "machine-4", "--original-is-gone")  # By mistake.
        yard.start(2)
        yard.await_well()
    yard.start(4, node=2, advertise=2)
    yard.await_stop_of(4, rightful=2)


def test_a_node_that_cannot_be_dialled_takes_writes_and_is_named(yard):
    yard.form(5)
    yard.stop(5)
    yard.start(5, advertise=20)  # Nothing listens there.
    eventually(lambda: any(each["leader"] == 5 for each in yard.status()["partitions"]), "node 5 to lead")
    rows = [{"id": number} for number in range(200)]
    for machine in range(1, 6):
        eventually(lambda machine=machine: yard.ask(machine, "POST", "/v1/tables/t/rows", rows).status == 200)
    eventually(lambda: any("Node 5 is running, but" in each["what"] for each in yard.status()["problems"]))


def test_drain_does_not_believe_a_removal_from_before_it(start_cluster, scripted):
    cluster = start_cluster(nodes=4)
    version = int(cluster.retrying("POST", "/v1/nodes/4/drain").headers["tallyhost-catalog-version"])
    view = eventually(lambda: (status := cluster.status())["nodes"][3]["state"] == "removed" and status)
    assert view["version"] > version
    headers = {"Content-Type": "application/json"}
    scripted.script = [(200, {**headers, "Tallyhost-Catalog-Version": str(version)}, {})]
    scripted.script += [(200, headers, {**view, "version": version - 1}), (200, headers, view)]
    tallyhost("drain", 4, "--url", scripted.url, env={"TALLYHOST_TOKEN": cluster.token})
    assert not scripted.script

    # It does not stay with a node that is behind, either. With several URLs, it first asks for /healthz.
    scripted.script = [(200, {}, "ok"), (200, {**headers, "Tallyhost-Catalog-Version": str(version)}, {})]
    scripted.script += [(200, headers, {**view, "version": version - 1})] * 10
    tallyhost("drain", 4, "--url", f"{scripted.url},{cluster.url(1)}", env={"TALLYHOST_TOKEN": cluster.token})
    assert scripted.script
