"""`tallyhost cluster`: its files, its processes and its refusals."""

import contextlib
import hashlib
import hmac
import json
import os
import shutil
import socket
import stat
import subprocess
from pathlib import Path

import pytest
from harness import TALLYHOST, Cluster, Ports, eventually, send, tallyhost


def test_up_leaves_led_partitions_and_private_files(cluster):
    status = cluster.request("GET", "/v1/cluster").ok()
    assert len(status["partitions"]) == 12
    assert all(partition["leader"] in partition["replicas"] for partition in status["partitions"])
    for name in ("cluster.json", "secret"):
        assert stat.S_IMODE((cluster.dir / name).stat().st_mode) == 0o600
    assert len({os.getsid(cluster.pid(node)) for node in cluster.ids}) == 1
    for node in cluster.ids:
        visible = Path(f"/proc/{cluster.pid(node)}/cmdline").read_text() + cluster.log(node)
        assert cluster.token not in visible
        assert (cluster.dir / "secret").read_text().strip() not in visible


def test_up_and_start_node_leave_running_nodes_alone(cluster):
    pids = [cluster.pid(node) for node in cluster.ids]
    cluster.up()
    assert "already running" in cluster.cli("cluster", "start-node", 2).stdout
    assert [cluster.pid(node) for node in cluster.ids] == pids


@pytest.mark.parametrize(
    ("arguments", "complaint"),
    [
        (["up", "--partitions=13"], "made with --partitions 12"),
        (["up", "--nodes=2"], "tallyhost drain"),
        (["up", "--base-port=1234"], "bring it down first"),
        (["up", "--set=no_such_limit=1"], "no_such_limit"),
        (["start-node", "9"], "there is no node 9"),
    ],
)
def test_refusals_change_nothing(cluster, arguments, complaint):
    before = (cluster.dir / "settings.json").read_text()
    refused = cluster.cli("cluster", *arguments, check=False)
    assert refused.returncode == 1
    assert complaint in refused.stderr
    assert (cluster.dir / "settings.json").read_text() == before
    assert all(cluster.running(node) for node in cluster.ids)


def test_down_signals_no_stranger(cluster, tmp_path):
    copy = tmp_path / "copy"
    shutil.copytree(cluster.dir, copy, ignore=shutil.ignore_patterns("node-*"))
    with subprocess.Popen(["cat"], stdin=subprocess.PIPE) as stranger:
        recorded = json.loads((copy / "cluster.json").read_text())
        recorded["nodes"][0]["pid"] = stranger.pid
        recorded["nodes"][1]["pid"] = 0
        (copy / "cluster.json").write_text(json.dumps(recorded))
        assert tallyhost("cluster", "down", "--dir", copy).stdout == "stopped 0 nodes\n"
        assert stranger.poll() is None
    assert all(cluster.running(node) for node in cluster.ids)


def test_up_leaves_the_nodes_running_if_its_token_is_no_longer_valid(start_cluster):
    cluster = start_cluster(nodes=1)
    cluster.down()
    file = cluster.dir / "cluster.json"
    file.write_text(file.read_text().replace(cluster.token, "revoked"))
    assert "put a valid one there" in cluster.cli("cluster", "up", check=False).stderr
    assert cluster.running(1)


def test_a_taken_port_is_named(tmp_path):
    with contextlib.closing(Ports()) as ports, socket.create_server(("127.0.0.1", ports.first + 3)):
        refused = tallyhost("cluster", "up", "--dir", tmp_path, "--base-port", ports.first, check=False)
        assert f"port {ports.first + 3} is in use" in refused.stderr
        assert not (tmp_path / "cluster.json").exists()


@pytest.mark.parametrize("nodes", [1, 2, 5])
def test_a_cluster_reopens_in_another_folder_on_other_ports(start_cluster, tmp_path, nodes):
    first = start_cluster(nodes=nodes)
    schema = {"columns": [{"name": "id", "type": "int64"}], "partition_by": "id", "primary_key": ["id"]}
    first.create_table("things", schema)
    rows = [{"id": number} for number in range(100)]
    first.insert("things", rows)
    first.down()
    shutil.copytree(first.dir, tmp_path / "moved")
    with contextlib.closing(Cluster(tmp_path / "moved")) as moved:
        assert moved.up().insert("things", rows)["duplicates"] == 100


def test_gateways_coordinate_and_zones_are_apart(start_cluster):
    status = start_cluster(nodes=6, gateways=2, zones=3).status()
    zones = {node["id"]: node["zone"] for node in status["nodes"]}
    assert {group["leader"] for group in status["result_groups"]} == {7, 8}
    for partition in status["partitions"]:
        assert max(partition["replicas"]) <= 6
        assert len({zones[node] for node in partition["replicas"]}) == 3


def test_a_second_node_with_the_same_id_stops_and_does_no_harm(start_cluster, tmp_path):
    cluster = start_cluster()
    before = cluster.status()
    with contextlib.closing(Ports()) as ports:
        arguments = ["--id=3", f"--data-dir={tmp_path}/twin", f"--secret-file={cluster.dir}/secret", "--cores=1"]
        arguments += [f"--listen=127.0.0.1:{ports.first}", f"--peer-listen=127.0.0.1:{ports.first + 1}"]
        twin = tallyhost("node", *arguments, f"--seeds={before['nodes'][0]['address']}", check=False)
    assert "node 3 is already running at" in twin.stderr
    assert cluster.await_healthy()["version"] == before["version"]


def test_init_forms_nodes_that_were_started_by_hand(tmp_path):
    for name in ("secret", "wrong"):
        (tmp_path / name).touch(0o600)
        (tmp_path / name).write_text(name * 10)
    with contextlib.ExitStack() as stack:
        port = stack.enter_context(contextlib.closing(Ports())).first
        for node in (10, 20, 30):
            arguments = [f"--id={node}", f"--data-dir={tmp_path}/{node}", f"--secret-file={tmp_path}/secret"]
            arguments += [f"--listen=127.0.0.1:{port + node}", f"--peer-listen=127.0.0.1:{port + node + 1}"]
            arguments += [f"--seeds=127.0.0.1:{port + 21}", "--cores=1"]
            process = stack.enter_context(subprocess.Popen([TALLYHOST, "node", *arguments]))
            stack.callback(process.terminate)
        urls = [f"http://127.0.0.1:{port + node}" for node in (10, 20, 30)]
        eventually(lambda: all(send(url, "GET", "/healthz").status == 200 for url in urls))

        def init(url, secret="secret", partitions=8):
            arguments = [f"--url={url}", f"--secret-file={tmp_path / secret}", f"--partitions={partitions}"]
            return tallyhost("cluster", "init", "--nodes=3", *arguments, check=False)

        assert init(urls[0], secret="wrong").returncode == 1
        token = init(urls[2]).stdout.strip()
        assert init(urls[0]).stdout.strip() == token
        assert "formed with other settings" in init(urls[1], partitions=9).stderr
        environment = {**os.environ, "TALLYHOST_URL": urls[1], "TALLYHOST_TOKEN": token}
        eventually(lambda: tallyhost("status", env=environment, check=False).stdout.count(" ready ") == 3)


def test_a_cluster_formed_again_with_the_same_secret_refuses_the_earlier_first_token(start_cluster):
    cluster = start_cluster(nodes=1)
    secret = f"--secret-file={cluster.dir}/secret"
    init = ["cluster", "init", f"--url={cluster.url()}", secret, "--nodes=1", "--partitions=12"]
    first = cluster.token
    assert tallyhost(*init).stdout.strip() == first
    (listed,) = cluster.retrying("GET", "/v1/principals").ok()["principals"][0]["tokens"]
    second = cluster.retrying("POST", "/v1/principals/admin/tokens").ok()["token"]
    cluster.retrying("DELETE", f"/v1/principals/admin/tokens/{listed['id']}", token=second).ok()
    repeat = tallyhost(*init, check=False)
    assert cluster.retrying("GET", "/v1/cluster", token=first).status == 401

    cluster.down()
    cluster.wipe(1)
    cluster.up()
    assert cluster.retrying("GET", "/v1/cluster", token=first).status == 401
    assert tallyhost(*init).stdout.strip() == cluster.token
    assert (repeat.stdout, "has been revoked" in repeat.stderr) == ("", True)


def test_up_finishes_a_formation_whose_token_it_did_not_get(start_cluster):
    cluster = start_cluster(nodes=1)
    token, file = cluster.token, cluster.dir / "cluster.json"
    file.write_text(file.read_text().replace(token, ""))
    assert cluster.up().token == token


def test_init_can_be_repeated_on_a_cluster_that_release_0_2_0_formed(start_cluster):
    cluster = start_cluster(nodes=1)
    cluster.stop(1)
    cluster.wipe(1)
    cluster.start(1)
    secret = (cluster.dir / "secret").read_bytes().strip()
    forming, first = (
        hmac.digest(secret, b"tallyhost %s token" % name, "sha256").hex() for name in (b"formation", b"first admin")
    )
    body = {"nodes": 1, "partitions": 12, "admin_token_sha256": hashlib.sha256(first.encode()).hexdigest()}
    cluster.retrying("POST", "/v1/cluster/init", body, token=forming).ok()
    flags = [f"--url={cluster.url()}", f"--secret-file={cluster.dir}/secret", "--nodes=1", "--partitions=12"]
    assert tallyhost("cluster", "init", *flags).stdout.strip() == first
    cluster.retrying("GET", "/v1/principals", token=first).ok()
