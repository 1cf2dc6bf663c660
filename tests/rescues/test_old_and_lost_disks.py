"""Nodes that return on old copies of their folders, reboots of a whole cluster, and the rescue from a lost majority."""

import contextlib
import re
import shutil
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from conftest import StartCluster
from harness import Cluster, Ports, eventually, tallyhost, vouched_by_mistake

SCHEMA = {
    "columns": [{"name": "account", "type": "int64"}, {"name": "id", "type": "int64"}],
    "partition_by": "account",
    "primary_key": ["account", "id"],
}
ACCOUNTS = range(12)


@pytest.fixture(autouse=True)
def boot_memory(tmp_path, monkeypatch):
    """Removing this folder is a reboot of every node."""
    monkeypatch.setenv("TALLYHOST_BOOT_DIR", str(tmp_path / "boot"))
    return tmp_path / "boot"


def write(cluster, number):
    cluster.insert("t", [{"account": account, "id": number} for account in ACCOUNTS])


def assert_holds(cluster, numbers):
    for account in ACCOUNTS:
        rows = cluster.retrying("GET", f"/v1/tables/t/rows?key={account}").ok()["rows"]
        assert {row["id"] for row in rows} == numbers


def put_in_place(cluster, node, copy):
    cluster.wipe(node)
    shutil.copytree(copy, cluster.data_dir(node))


def await_three_replicas(cluster):
    eventually(lambda: all(len(one["replicas"]) == 3 for one in cluster.status()["partitions"]), "three replicas")
    cluster.await_healthy()


def test_a_whole_cluster_reboots(start_cluster, boot_memory):
    cluster = start_cluster(nodes=4, gateways=1)
    cluster.create_table("t", SCHEMA)
    write(cluster, 1)
    cluster.kill(*cluster.ids)
    shutil.rmtree(boot_memory)
    for node in reversed(cluster.ids):
        cluster.start(node)
    assert "nothing proves" in cluster.log(1)
    write(cluster, 2)
    assert_holds(cluster, {1, 2})


def test_a_copy_from_when_the_cluster_had_one_node_waits_for_its_seeds(start_cluster, tmp_path):
    cluster = start_cluster(nodes=1, partitions=4)
    cluster.create_table("t", SCHEMA)
    write(cluster, 1)
    cluster.stop(1)
    shutil.copytree(cluster.data_dir(1), tmp_path / "copy")
    cluster.start(1)
    cluster.up(nodes=3)
    await_three_replicas(cluster)
    write(cluster, 2)

    cluster.down()
    put_in_place(cluster, 1, tmp_path / "copy")
    cluster.start(1)
    assert cluster.request("GET", "/v1/tables/t/rows?key=0", node=1).status != 200
    cluster.start(2)
    cluster.start(3)
    assert_holds(cluster, {1, 2})
    cluster.await_healthy()


def test_the_last_disk_goes_on_once_the_others_are_declared_lost_and_they_stay_out(start_cluster, tmp_path):
    cluster = start_cluster(partitions=4)
    cluster.create_table("t", SCHEMA)
    write(cluster, 1)
    cluster.await_healthy()
    for node in (2, 3):
        cluster.stop(node)
        cluster.data_dir(node).rename(tmp_path / f"lost-{node}")
    cluster.start(2)
    cluster.cli("declare-lost", 2, 3, "--yes")
    write(cluster, 2)
    assert_holds(cluster, {1, 2})

    shutil.copytree(tmp_path / "lost-3", cluster.data_dir(3))
    cluster.cli("cluster", "start-node", 3, check=False)
    eventually(lambda: "has gone on without it" in cluster.log(3) and not cluster.running(3), "node 3 to stop")
    cluster.wipe(3)
    cluster.start(3)
    await_three_replicas(cluster)
    assert_holds(cluster, {1, 2})


def test_separate_declarations_do_not_add_up_to_a_rescue(start_cluster):
    """The gateways are there so that most nodes run, without which no declaration is let in."""
    cluster = start_cluster(gateways=2, partitions=4, limits={"catalog_change_deadline": "6s"})
    cluster.create_table("t", SCHEMA)
    write(cluster, 1)
    cluster.stop(1)
    write(cluster, 2)
    cluster.kill(2, 3)
    cluster.start(1)
    with ThreadPoolExecutor() as pool:
        answers = list(pool.map(lambda node: cluster.request("POST", f"/v1/nodes/{node}/lost", node=1), [2, 3]))
    assert [answer.status // 100 for answer in answers] == [5, 5]
    cluster.start(2)
    cluster.start(3)
    assert_holds(cluster, {1, 2})
    cluster.await_healthy()


def test_a_declaration_is_refused_whole_if_it_names_a_node_that_runs_or_is_unknown(start_cluster):
    cluster = start_cluster(partitions=1)
    cluster.kill(3)
    assert "node 2 is running on its disk" in cluster.cli("declare-lost", 3, 2, "--yes", check=False).stderr
    for others, status in (([9], 404), (["2"], 400), (2, 400)):
        assert cluster.retrying("POST", "/v1/nodes/3/lost", {"with": others}, node=1).status == status
    assert "dead" not in {node["state"] for node in cluster.status()["nodes"]}


def command_of(cluster, node):
    return Path(f"/proc/{cluster.pid(node)}/cmdline").read_text().split("\0")[:-1]


def test_a_lost_node_is_not_awaited_as_a_seed_under_another_name(start_cluster, boot_memory):
    cluster = start_cluster(nodes=2, partitions=1)
    cluster.create_table("t", SCHEMA)
    write(cluster, 1)
    first, second = (node["address"] for node in cluster.status()["nodes"])
    commands = [command_of(cluster, node) for node in (1, 2)]
    cluster.stop(2)
    alias = second.replace("127.0.0.1", "localhost")
    with subprocess.Popen([*commands[1], f"--advertise={alias}"], stderr=subprocess.DEVNULL) as node:
        try:
            eventually(lambda: [one["address"] for one in cluster.status()["nodes"]] == [first, alias], "the new name")
        finally:
            node.kill()
    cluster.kill(1)
    shutil.rmtree(boot_memory)
    cluster.start(1)
    cluster.cli("declare-lost", 2, "--yes")
    assert_holds(cluster, {1})


def test_a_lost_node_is_not_awaited_as_a_seed_at_an_address_that_the_catalog_lacks(start_cluster, boot_memory):
    cluster = start_cluster(nodes=2, partitions=1)
    cluster.create_table("t", SCHEMA)
    write(cluster, 1)
    cluster.stop(1)
    cluster.start(1)  # So that it has met its seed by now.
    write(cluster, 2)
    command = command_of(cluster, 2)
    cluster.stop(2)
    with contextlib.closing(Ports()) as ports:
        address = command[command.index("--peer-listen") + 1] = f"127.0.0.1:{ports.first}"
        with subprocess.Popen(command, stderr=subprocess.DEVNULL) as node:
            try:
                eventually(lambda: cluster.status()["nodes"][1]["address"] == address, "the new address")
            finally:
                node.kill()
    cluster.kill(1)
    shutil.rmtree(boot_memory)
    cluster.start(1)
    cluster.cli("declare-lost", 2, "--yes")
    assert_holds(cluster, {1, 2})


def advised(cluster, pattern):
    """The words of the first command in `status` that fits the pattern."""
    found = eventually(lambda: re.search(f"tallyhost ({pattern})", cluster.cli("status", check=False).stdout), pattern)
    return found[1].split()


def first_rows_served(cluster):
    """Those of one account through node 1, or None if it serves none for some seconds."""
    deadline = time.monotonic() + 8
    while time.monotonic() < deadline:
        with contextlib.suppress(OSError):
            answer = cluster.request("GET", "/v1/tables/t/rows?key=0", node=1)
            if answer.status == 200:
                return answer.json()["rows"]
        time.sleep(0.1)
    return None


def rebooted_without_node_3(start_cluster: StartCluster, boot_memory: Path) -> Cluster:
    cluster = start_cluster(partitions=1)
    cluster.create_table("t", SCHEMA)
    write(cluster, 1)
    cluster.kill(*cluster.ids)
    shutil.rmtree(boot_memory)
    cluster.start(1)
    cluster.start(2)
    return cluster


@pytest.mark.xfail(reason="an old disk would look the same", raises=AssertionError, strict=True)
def test_a_reboot_while_one_node_is_gone_needs_no_operator(start_cluster: StartCluster, boot_memory: Path) -> None:
    assert first_rows_served(rebooted_without_node_3(start_cluster, boot_memory))


def test_a_group_serves_after_a_reboot_while_one_node_is_gone(start_cluster, boot_memory):
    """The survivors cannot tell a dead node from one that is cut off, and has a write that an old disk has lost."""
    cluster = rebooted_without_node_3(start_cluster, boot_memory)
    assert first_rows_served(cluster) is None
    cluster.cli(*advised(cluster, r"declare-lost[ \d]+"), "--yes")
    assert first_rows_served(cluster)
    assert_holds(cluster, {1})


@pytest.mark.parametrize("reboots", [False, True])
def test_the_advice_after_two_lost_disks_works(start_cluster, boot_memory, reboots):
    cluster = start_cluster(partitions=1)
    cluster.create_table("t", SCHEMA)
    cluster.stop(3)
    write(cluster, 1)
    cluster.kill(1, 2)
    if reboots:
        shutil.rmtree(boot_memory)
    for node in (2, 3):
        cluster.wipe(node)
    for node in cluster.ids:
        cluster.start(node)
    cluster.cli(*advised(cluster, r"declare-lost[ \d]+"), "--yes")
    assert_holds(cluster, {1})


@pytest.mark.parametrize("machine", ["running", "rebooted"])
def test_a_copy_from_when_the_cluster_had_one_node_is_not_served_without_seeds(
    start_cluster, tmp_path, boot_memory, machine
):
    cluster = start_cluster(nodes=1, partitions=1)
    cluster.create_table("t", SCHEMA)
    first_command = command_of(cluster, 1)
    cluster.stop(1)
    shutil.copytree(cluster.data_dir(1), tmp_path / "copy")
    cluster.start(1)
    cluster.up(nodes=3)
    await_three_replicas(cluster)
    write(cluster, 1)

    cluster.down()
    put_in_place(cluster, 1, tmp_path / "copy")
    if machine == "rebooted":
        shutil.rmtree(boot_memory)
    with subprocess.Popen(first_command, stderr=subprocess.DEVNULL) as node:
        try:
            rows = first_rows_served(cluster)
            advised(cluster, "folder vouch")
        finally:
            node.kill()
    assert rows is None


def test_a_copy_of_a_folder_carries_no_word(start_cluster, boot_memory):
    cluster = start_cluster(nodes=1, partitions=1)
    cluster.create_table("t", SCHEMA)
    command, word = command_of(cluster, 1), cluster.data_dir(1) / "vouched"
    cluster.stop(1)
    assert "start it, and then vouch" in tallyhost("folder", "vouch", cluster.data_dir(1), check=False).stderr
    assert not word.exists()
    word.touch()  # As in a copy that was made while the command ran.
    shutil.rmtree(boot_memory)
    with subprocess.Popen(command, stderr=subprocess.DEVNULL) as node:
        try:
            assert first_rows_served(cluster) is None
            advised(cluster, "folder vouch")
        finally:
            node.kill()


@pytest.mark.parametrize("word", ["vouch", "standalone", "up"])
def test_an_only_node_serves_after_a_reboot(start_cluster, boot_memory, word):
    cluster = start_cluster(nodes=1, partitions=1)
    cluster.create_table("t", SCHEMA)
    write(cluster, 1)
    command = command_of(cluster, 1) + (["--standalone"] if word == "standalone" else [])
    cluster.kill(1)
    shutil.rmtree(boot_memory)
    with contextlib.ExitStack() as running:
        if word == "up":
            cluster.up()
        else:
            running.callback(running.enter_context(subprocess.Popen(command, stderr=subprocess.DEVNULL)).kill)
        if word == "vouch":
            tallyhost(*advised(cluster, "folder vouch"), cluster.data_dir(1))
        assert first_rows_served(cluster) == [{"account": 0, "id": 1}]
        assert not (cluster.data_dir(1) / "vouched").exists()  # Or a copy of the folder would have the word too.


def test_a_standalone_node_and_other_nodes_refuse_each_other(start_cluster, tmp_path):
    cluster = start_cluster(nodes=2, partitions=1)
    first, second = (command_of(cluster, node) for node in (1, 2))
    cluster.down()
    refused = tallyhost(*first[1:], "--standalone", check=False)
    assert refused.returncode == 2
    assert "cannot be `standalone`" in refused.stderr
    for node in (1, 2):
        cluster.wipe(node)
    with subprocess.Popen([*first, "--standalone"], stderr=subprocess.DEVNULL) as alone:
        try:
            assert "node 1 takes no other node" in tallyhost(*second[1:], check=False).stderr
        finally:
            alone.kill()


def test_the_folder_of_an_only_node_is_not_served_after_its_copy_ran_elsewhere(start_cluster, tmp_path, monkeypatch):
    def refusal():
        done = tallyhost(*command[1:], check=False)
        assert done.returncode == 2
        return done.stderr

    cluster = start_cluster(nodes=1, partitions=1)
    cluster.create_table("t", SCHEMA)
    command, folder, original = command_of(cluster, 1), cluster.data_dir(1), tmp_path / "original"
    assert "another node is running" in tallyhost("folder", "release", folder, check=False).stderr
    cluster.stop(1)
    folder.rename(original)
    shutil.copytree(original, folder)
    with monkeypatch.context() as elsewhere:
        elsewhere.setenv("TALLYHOST_BOOT_DIR", str(tmp_path / "other-machine"))
        elsewhere.setenv("TALLYHOST_MACHINE", "other")
        assert "last ran on another machine" in refusal()
        assert "was not released" in tallyhost("folder", "adopt", folder, check=False).stderr
        tallyhost("folder", "release", original)
        put_in_place(cluster, 1, original)
        tallyhost("folder", "adopt", folder)
        cluster.start(1)
        write(cluster, 1)
        cluster.stop(1)
    cluster.wipe(1)
    original.rename(folder)
    assert "was released for a move" in refusal()


def test_the_last_disk_goes_on_though_it_missed_a_move(start_cluster):
    cluster = start_cluster(partitions=1)
    cluster.create_table("t", SCHEMA)
    write(cluster, 1)
    cluster.up(nodes=4)
    cluster.await_healthy()
    survivor, drained, lost = sorted(cluster.status()["catalog"]["replicas"])
    (newcomer,) = set(cluster.ids) - {survivor, drained, lost}
    cluster.stop(survivor)
    cluster.cli("drain", drained, "--no-wait")
    moved = {survivor, lost, newcomer}
    eventually(lambda: set(cluster.status()["catalog"]["replicas"]) == moved, "the catalog to move")
    time.sleep(2)  # Nothing shows when the drained node has heard that it is no voter.
    cluster.kill(lost, newcomer)
    cluster.start(survivor)
    assert cluster.cli("declare-lost", lost, newcomer, "--yes", check=False).returncode == 0
    write(cluster, 2)
    assert_holds(cluster, {1, 2})


def fate_of_first_replica(cluster):
    status = cluster.retrying("GET", "/v1/cluster", node=2).ok()
    if any("set aside" in one["what"] and "partition" in one["what"] for one in status["problems"]):
        return "set aside"
    partition = status["partitions"][0]
    return "merged" if len(partition["replicas"]) == len(partition["sound"]) == 3 and not partition["lagging"] else None


@pytest.mark.parametrize("reboots", [False, True])
def test_a_fork_is_set_aside_after_a_restart_though_the_log_is_cut(start_cluster, tmp_path, boot_memory, reboots):
    cluster = start_cluster(nodes=1, partitions=1, limits={"log_keep_bytes": "256KiB", "log_segment_bytes": "64KiB"})
    cluster.create_table("t", SCHEMA)
    first_command = command_of(cluster, 1)
    cluster.stop(1)
    shutil.copytree(cluster.data_dir(1), tmp_path / "copy")
    cluster.start(1)
    cluster.up(nodes=3)
    await_three_replicas(cluster)
    for _ in range(3):  # So that the copy's terms are lower than the leader's.
        cluster.down()
        cluster.up()
        write(cluster, 0)
    for batch in range(20):
        cluster.insert("t", [{"account": 1, "id": 10_000 * batch + number} for number in range(10_000)])

    cluster.down()
    put_in_place(cluster, 1, tmp_path / "copy")
    shutil.rmtree(boot_memory)
    with subprocess.Popen(vouched_by_mistake(first_command), stderr=subprocess.DEVNULL) as node:
        try:
            eventually(lambda: first_rows_served(cluster) is not None, "the copy to serve")
            cluster.retrying("POST", "/v1/tables/t/rows", [{"account": 0, "id": 100}], node=1).ok()
        finally:
            node.terminate()
    if reboots:
        shutil.rmtree(boot_memory)
    for node_id in (2, 3, 1):
        cluster.start(node_id)
    assert eventually(lambda: fate_of_first_replica(cluster), "node 1 to meet the leader") == "set aside"
