"""Mistakes and mishaps around a command must not pass for success, or make it act on something else."""

import os
import subprocess

import pytest
from harness import TALLYHOST, tallyhost


@pytest.mark.parametrize("flag", ["--dir", "--url", "--token", "--token-file"])
def test_an_empty_flag_does_not_fall_back_on_the_environment(cluster, flag):
    environment = {**os.environ, "TALLYHOST_URL": cluster.url(), "TALLYHOST_TOKEN": cluster.token}
    refused = tallyhost("table", "list", flag, "", env=environment, check=False)
    assert (refused.returncode, f"{flag}: it is empty" in refused.stderr) == (2, True)


def test_an_empty_token_file_does_not_make_an_admin(cluster, tmp_path):
    (tmp_path / "token").touch()
    assert "holds no token" in cluster.cli("token", "list", "--token-file", tmp_path / "token", check=False).stderr


def test_a5_the_token_leaves_loopback_in_plain_text_only_when_asked(scripted):
    command = ["table", "list", f"--url={scripted.url.replace('127.0.0.1', '0.0.0.0')}", "--token=t"]
    for flags in ([], ["--ca=ca.pem"], ["--ca=ca.pem", "--no-tls"]):
        assert "plain text" in tallyhost(*command, *flags, check=False).stderr
    assert scripted.seen == []
    scripted.script = [(200, {}, {"tables": []})] * 2
    tallyhost(*command, "--no-tls")
    tallyhost(*command, env={"TALLYHOST_NO_TLS": "1"})


def test_output_that_cannot_be_written_is_a_failure(cluster):
    with open("/dev/full", "w") as full:
        command = [TALLYHOST, "token", "list", "--dir", cluster.dir]
        done = subprocess.run(command, stdout=full, stderr=subprocess.PIPE, text=True, check=False)
    assert (done.returncode, "cannot write the output" in done.stderr) == (1, True)


def test_a_drain_does_not_end_on_the_word_of_a_node_that_missed_it(cluster, scripted):
    status = cluster.status()
    scripted.script = [(200, {"Tallyhost-Catalog-Version": str(status["version"])}, {})]
    for state in ("active", "draining", "removed"):
        scripted.script.append((200, {}, {**status, "nodes": [{**status["nodes"][0], "state": state}]}))
    assert "node 1 is removed" in tallyhost("drain", 1, f"--url={scripted.url}", "--token=t").stdout
    assert scripted.script == []


def test_certs_replaces_no_secret(tmp_path):
    def certs(folder, *flags):
        return tallyhost("certs", "--hosts=a", "--dir", tmp_path / folder, *flags, check=False)

    certs("node")
    certs("other")
    secret = (tmp_path / "node/secret").read_text()
    (tmp_path / "node/ca.pem").unlink()
    assert "secret differs" in certs("node", "--authority", tmp_path / "other").stderr
    assert certs("node", "--authority", tmp_path / "new").returncode == 0
    assert (tmp_path / "node/secret").read_text() == (tmp_path / "new/secret").read_text() == secret
