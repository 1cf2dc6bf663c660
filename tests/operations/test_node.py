"""One node as a process, and clusters under TLS."""

import contextlib
import json
import re
import signal
import ssl
import subprocess
import time

import pytest
from harness import PATIENCE_S, TALLYHOST, Ports, eventually, send, tallyhost

SCHEMA = {"columns": [{"name": "id", "type": "int64"}], "partition_by": "id", "primary_key": ["id"]}


class LoneNode:
    """Runs `tallyhost node` from a config file, with certificates of its own."""

    def __init__(self, folder, port):
        self.folder, self.port = folder, port
        self.url = f"https://127.0.0.1:{port}"
        self.process = None
        tallyhost("certs", "--dir", folder / "tls", "--hosts", "127.0.0.1")
        (folder / "node.toml").write_text(
            f'id = 9\ndata_dir = "data"\nlisten = "127.0.0.1:{port}"\npeer_listen = "127.0.0.1:{port + 1}"\n'
            'tls_dir = "tls"\nsecret_file = "tls/secret"\ncores = 1\n[limits]\nheader_bytes = "1KiB"\n'
        )
        self.command = ["node", "--config", folder / "node.toml"]

    def start(self, *flags):
        with (self.folder / "log").open("w") as log:
            self.process = subprocess.Popen([TALLYHOST, *map(str, [*self.command, *flags])], stderr=log)
        eventually(lambda: self.get("/healthz").status == 200, "the node to answer")

    def get(self, path, **headers):
        return send(self.url, "GET", path, headers=headers, ca=str(self.folder / "tls/ca.pem"))

    def messages(self):
        return [json.loads(line)["message"] for line in (self.folder / "log").read_text().split("\n")[:-1]]

    def stop(self):
        self.process.send_signal(signal.SIGTERM)
        return self.process.wait(PATIENCE_S)


@pytest.fixture
def node(tmp_path):
    with contextlib.closing(Ports()) as ports:
        node = LoneNode(tmp_path, ports.first)
        yield node
        if node.process:
            node.process.kill()
            node.process.wait()


def test_flags_override_the_file_and_sigterm_ends_the_node_cleanly(node):
    node.start()
    assert node.get("/healthz", Padding="x" * 2000).json()["reason"] == "header_bytes"
    assert node.stop() == 0
    assert node.messages()[-1] == "stopped"
    node.start("--set", "header_bytes=4KiB")
    assert node.get("/healthz", Padding="x" * 2000).status == 200
    assert 'header_bytes = "4KiB"' in tallyhost(*node.command, "--set=header_bytes=4096", "--show-config").stdout


def test_a_second_node_is_kept_off_the_folder_and_the_ports(node):
    node.start()
    for flags, cause in [([], "another node is running"), (["--data-dir", node.folder / "other"], "already in use")]:
        refused = tallyhost(*node.command, *flags, check=False)
        assert (refused.returncode, refused.stderr.count("\n")) == (1, 1)
        assert cause in refused.stderr
    assert node.get("/healthz").status == 200


def test_a_node_does_not_listen_off_loopback_in_plain_text_unasked(node):
    refused = tallyhost(*node.command, "--tls-dir", "", "--listen", f"0.0.0.0:{node.port}", check=False)
    assert refused.returncode == 1
    assert "needs TLS" in refused.stderr
    assert not (node.folder / "data").exists()


def test_a_tls_cluster_serves_only_tls_and_survives_a_crash(start_cluster):
    cluster = start_cluster(tls=1, cores=4)
    cluster.create_table("t", SCHEMA)
    assert cluster.insert("t", [{"id": n} for n in range(50_000)])["inserted"] == 50_000
    assert send(cluster.url().replace("https", "http"), "GET", "/healthz").json()["reason"] == "tls_required"
    with pytest.raises(ssl.SSLCertVerificationError):
        send(cluster.url(), "GET", "/healthz")
    cluster.kill(1)
    cluster.up()
    assert cluster.url(1).startswith("https://")
    cluster.await_healthy()
    assert cluster.insert("t", [{"id": n} for n in range(50_000)])["duplicates"] == 50_000


@pytest.mark.parametrize(("stolen", "cause"), [("secret", "not trusted"), ("tls", "secret")])
def test_a_process_with_only_half_of_the_credentials_cannot_join(start_cluster, node, stolen, cause):
    cluster = start_cluster(tls=1)
    seed = f"127.0.0.1:{int(cluster.url(1).rpartition(':')[2]) + 1}"
    if stolen == "tls":
        for name in ("ca.pem", "node.pem", "node.key"):
            (node.folder / "tls" / name).write_bytes((cluster.dir / "tls" / name).read_bytes())
    else:
        (node.folder / "tls/secret").write_bytes((cluster.dir / "secret").read_bytes())
    node.start("--seeds", seed)
    eventually(lambda: any("refused the peer" in line and cause in line for line in node.messages()), "the refusal")
    assert [each["id"] for each in cluster.status()["nodes"]] == [1, 2, 3]
    assert node.get("/readyz").status == 503


def test_a5_a_key_that_every_user_can_read_is_refused(node):
    (node.folder / "tls/node.key").chmod(0o644)
    assert f"chmod 600 {node.folder}/tls/node.key" in tallyhost(*node.command, check=False).stderr


def test_a6_the_expiry_is_that_of_the_first_certificate_to_end_and_sighup_ends_nothing(node):
    tls = node.folder / "tls"
    resign = ["openssl", "x509", "-in", tls / "ca.pem", "-key", tls / "ca.key", "-days", "3"]
    (tls / "ca.pem").write_bytes(subprocess.check_output(resign))
    node.start()
    node.process.send_signal(signal.SIGHUP)
    flags = [f"--url={node.url}", f"--ca={tls}/ca.pem", f"--secret-file={tls}/secret", "--nodes=1", "--partitions=1"]
    token = tallyhost("cluster", "init", *flags).stdout.strip()
    metrics = eventually(lambda: (got := node.get("/metrics", Authorization=f"Bearer {token}")).status == 200 and got)
    expiry_s = float(re.search(rb"^tallyhost_certificate_expiry_time_seconds (\S+)", metrics.body, re.MULTILINE)[1])
    assert 2 < (expiry_s - time.time()) / 86400 <= 3
    assert node.stop() == 0


def test_nodes_with_expired_certificates_are_to_be_restarted_together(node):
    tls = node.folder / "tls"
    (valid := node.folder / "valid.pem").write_bytes((tls / "ca.pem").read_bytes())
    resign = ["openssl", "x509", "-in", valid, "-key", tls / "ca.key", "-days", "0"]
    (tls / "ca.pem").write_bytes(valid.read_bytes() + subprocess.check_output(resign))
    node.start()
    flags = [f"--url={node.url}", f"--ca={valid}", f"--secret-file={tls}/secret"]
    tallyhost("cluster", "init", *flags, "--nodes=1", "--partitions=1")
    said = eventually(lambda: "has expired" in (told := tallyhost("status", *flags, check=False).stdout) and told)
    assert "restart them together" in " ".join(said.split())
