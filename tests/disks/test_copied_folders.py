"""A copy of a local cluster's folder never acts on the original, and no node runs unrecorded."""

import contextlib
import shutil
import signal
import subprocess
import time

from harness import PATIENCE_S, TALLYHOST, Cluster, Ports, tallyhost
from small_tables import create_with


def test_a_command_for_a_stopped_copy_leaves_the_original_alone(start_cluster, tmp_path):
    original = start_cluster(nodes=1, replicas=1)
    table = create_with(original)
    original.down()
    shutil.copytree(original.dir, tmp_path / "copy")
    original.up()
    assert (
        "another folder" in tallyhost("table", "drop", table, "--yes", "--dir", tmp_path / "copy", check=False).stderr
    )
    original.cli("table", "show", table)


def test_a_copy_cannot_prove_itself_to_the_originals_nodes(start_cluster, tmp_path):
    original = start_cluster()
    table = create_with(original)
    original.down()
    shutil.copytree(original.dir, tmp_path / "copy")
    original.up().stop(3)
    with contextlib.closing(Cluster(tmp_path / "copy")) as copy:
        copy.up().cli("table", "drop", table, "--yes")
        assert (copy.dir / "secret").read_text() != (original.dir / "secret").read_text()
    original.cli("table", "show", table)


def test_an_interrupted_start_records_every_node_that_it_started(tmp_path):
    with contextlib.closing(Ports()) as ports:
        command = [
            TALLYHOST,
            "cluster",
            "up",
            "--dir",
            tmp_path,
            "--nodes=6",
            "--cores=1",
            f"--base-port={ports.first}",
        ]
        with subprocess.Popen(command, stderr=subprocess.DEVNULL) as starting:
            deadline = time.monotonic() + PATIENCE_S
            while not (tmp_path / "node-2.log").exists() and time.monotonic() < deadline:
                pass  # A pause would miss the moment.
            starting.send_signal(signal.SIGTERM)
        assert tallyhost("cluster", "down", "--dir", tmp_path).stdout == "stopped 6 nodes\n"
