"""Clones of a cluster's machines, which have its secret and remember its addresses, do not change the original."""

import contextlib
import shutil
import subprocess
import time
from pathlib import Path

from harness import Ports, send
from small_tables import create_with


def command_for_clone(cluster, node, folder, ports):
    command = Path(f"/proc/{cluster.pid(node)}/cmdline").read_text().split("\0")[:-1]
    settings = {
        "--data-dir": folder / f"clone-{node}",
        "--peer-listen": f"127.0.0.1:{ports.first + node}",
        "--listen": f"127.0.0.1:{ports.first + 10 + node}",
        "--seeds": ",".join(f"127.0.0.1:{ports.first + seed}" for seed in cluster.ids),
    }
    for flag, value in settings.items():
        command[command.index(flag) + 1] = str(value)
    return command


def test_what_is_done_through_clones_does_not_reach_the_original(start_cluster, tmp_path):
    original = start_cluster(partitions=1)
    table = create_with(original)
    with contextlib.closing(Ports()) as ports, contextlib.ExitStack() as running:
        commands = [command_for_clone(original, node, tmp_path, ports) for node in original.ids]
        original.down()
        for node in original.ids:
            shutil.copytree(original.data_dir(node), tmp_path / f"clone-{node}")
        original.up().stop(3)
        clones = [running.enter_context(subprocess.Popen(command, stderr=subprocess.DEVNULL)) for command in commands]
        for clone in clones:
            running.callback(clone.kill)
        url, headers = f"http://127.0.0.1:{ports.first + 13}", {"Authorization": f"Bearer {original.token}"}
        deadline = time.monotonic() + 10
        while time.monotonic() < deadline and clones[2].poll() is None:
            with contextlib.suppress(OSError):
                if not send(url, "DELETE", f"/v1/tables/{table}", headers=headers).retryable:
                    break
            time.sleep(0.1)
        assert [clone.wait(timeout=30) for clone in clones] == [2, 2, 2]
    assert original.retrying("GET", f"/v1/tables/{table}", node=1).status == 200
