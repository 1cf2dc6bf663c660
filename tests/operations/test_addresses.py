"""Nodes find each other after their addresses have changed, and through seeds that are names."""

import contextlib
import secrets
import subprocess

import pytest
from harness import TALLYHOST, Ports, eventually, send, tallyhost

SCHEMA = {"columns": [{"name": "id", "type": "int64"}], "partition_by": "id", "primary_key": ["id"]}


class Machines:
    """Nodes on loopback addresses of their own. In `generation` g, node n has 127.0.g.n."""

    def __init__(self, folder, port):
        self.folder, self.port = folder, port
        self.generation = 1
        self.launcher = []
        self.processes = []
        self.token = ""
        (folder / "secret").touch(0o600)
        (folder / "secret").write_text(secrets.token_hex(32))  # With the id, it tells nodes of one machine apart.

    def host(self, node):
        return f"127.0.{self.generation}.{node}"

    def peer(self, node):
        return f"{self.host(node)}:{self.port + 1}"

    def start(self, nodes, seeds, advertise=None):
        for node in nodes:
            flags = ["--id", node, "--data-dir", self.folder / f"node-{node}", "--secret-file", self.folder / "secret"]
            flags += ["--listen", f"{self.host(node)}:{self.port}", "--peer-listen", self.peer(node), "--cores", 1]
            flags += [
                "--no-tls",
                "--seeds",
                ",".join(seeds),
                "--advertise",
                advertise(node) if advertise else self.peer(node),
            ]
            with (self.folder / f"node-{node}.log").open("a") as log:
                command = [*self.launcher, TALLYHOST, "node", *flags]
                self.processes.append(subprocess.Popen([str(part) for part in command], stderr=log))
        for node in nodes:
            eventually(lambda node=node: self.ask(node, "GET", "/healthz").status == 200, f"node {node} to answer")

    def form(self, through, nodes):
        flags = ["--url", f"http://{self.host(through)}:{self.port}", "--secret-file", self.folder / "secret"]
        self.token = tallyhost(
            "cluster", "init", "--no-tls", *flags, "--nodes", nodes, "--partitions", 8
        ).stdout.strip()

    def ask(self, node, method, path, body=None):
        return send(
            f"http://{self.host(node)}:{self.port}", method, path, body, {"Authorization": f"Bearer {self.token}"}
        )

    def await_ok(self, node, *request):
        return eventually(lambda: (answer := self.ask(node, *request)).status < 300 and answer, str(request[:2]))

    def kill(self):
        while self.processes:
            self.processes[-1].kill()
            self.processes.pop().wait()


@pytest.fixture
def machines(tmp_path):
    with contextlib.closing(Ports()) as ports:
        machines = Machines(tmp_path, ports.first)
        yield machines
        machines.kill()


def test_c3_all_nodes_get_new_addresses_and_no_seed_holds_the_catalog(machines):
    nodes = range(1, 6)
    machines.start(nodes, [machines.peer(1)])
    machines.form(1, len(nodes))
    machines.await_ok(1, "PUT", "/v1/tables/numbers", SCHEMA)
    rows = [{"id": number} for number in range(100)]
    machines.await_ok(1, "POST", "/v1/tables/numbers/rows", rows)
    seed = min(set(nodes) - set(machines.await_ok(1, "GET", "/v1/cluster").json()["catalog"]["replicas"]))
    machines.kill()

    machines.generation = 2
    machines.start(nodes, [machines.peer(seed)])
    for node in nodes:
        machines.await_ok(node, "GET", "/readyz")
        assert machines.await_ok(node, "POST", "/v1/tables/numbers/rows", rows).json()["duplicates"] == len(rows)
    known = machines.await_ok(seed, "GET", "/v1/cluster").json()["nodes"]
    assert [node["address"] for node in known] == [machines.peer(node) for node in nodes]


def test_c3_names_whose_first_address_is_down(machines):
    nodes = range(2, 5)
    names = [(machines.host(node), "seeds.test") for node in range(1, 5)]
    names += [(machines.host(at), f"node{node}.test") for node in nodes for at in (1, node)]
    (hosts := machines.folder / "hosts").write_text("".join(f"{host} {name}\n" for host, name in names))
    # Each node sees this file as /etc/hosts, in a mount namespace of its own.
    machines.launcher = [
        "unshare",
        "--map-root-user",
        "--mount",
        "sh",
        "-c",
        'mount --bind "$0" /etc/hosts && exec "$@"',
        hosts,
    ]
    if subprocess.run([*machines.launcher, "true"], capture_output=True, check=False).returncode != 0:
        pytest.skip("this user may not make a mount namespace")

    port = machines.port + 1
    machines.start(nodes, [f"seeds.test:{port}"], advertise=lambda node: f"node{node}.test:{port}")
    machines.form(4, len(nodes))
    machines.await_ok(2, "PUT", "/v1/tables/numbers", SCHEMA)
    assert machines.await_ok(3, "POST", "/v1/tables/numbers/rows", [{"id": 1}]).json()["inserted"] == 1
