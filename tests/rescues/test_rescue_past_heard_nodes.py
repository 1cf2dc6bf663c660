"""A node that the gateways still hear is not declared lost through a node that is cut off from it."""

import contextlib
import socket
import subprocess
import threading
import time
from pathlib import Path

from harness import Ports, eventually

SCHEMA = {"columns": [{"name": "id", "type": "int64"}], "partition_by": "id", "primary_key": ["id"]}


def pump(source, sink, is_cut):
    with contextlib.suppress(OSError):
        while (data := source.recv(65536)) and not is_cut():
            sink.sendall(data)
    with contextlib.suppress(OSError):
        sink.shutdown(socket.SHUT_RDWR)


def carry(caller, node, target, cuts):
    with contextlib.suppress(OSError, IndexError), caller, socket.create_connection(target) as onward:
        link = {node, caller.recv(21, socket.MSG_PEEK | socket.MSG_WAITALL)[15]}  # The greeting names who dials.
        threading.Thread(target=pump, args=(onward, caller, lambda: link in cuts), daemon=True).start()
        pump(caller, onward, lambda: link in cuts)


def serve(listener, *details):
    with contextlib.suppress(OSError):
        while True:
            threading.Thread(target=carry, args=(listener.accept()[0], *details), daemon=True).start()


def put_behind_proxy(stack, cluster, node, port, cuts):
    def address():
        return cluster.status(4)["nodes"][node - 1]["address"]

    command = Path(f"/proc/{cluster.pid(node)}/cmdline").read_text().split("\0")[:-1]
    listener = stack.enter_context(socket.create_server(("127.0.0.1", port)))
    stack.callback(listener.shutdown, socket.SHUT_RDWR)
    # At its old port, a peer that has yet to learn the new address would connect past the proxy, and never be cut.
    target = ("127.0.0.1", port + Ports.SIZE // 2)
    command[command.index("--peer-listen") + 1] = f"127.0.0.1:{target[1]}"
    threading.Thread(target=serve, args=(listener, node, target, cuts), daemon=True).start()
    cluster.stop(node)
    process = subprocess.Popen([*command, f"--advertise=127.0.0.1:{port}"], stderr=subprocess.DEVNULL)
    stack.callback(stack.enter_context(process).kill)
    eventually(lambda: address() == f"127.0.0.1:{port}", "the new address")
    cluster.await_healthy()


def test_nodes_that_the_gateways_hear_are_not_declared_lost(start_cluster):
    cluster = start_cluster(gateways=2, partitions=4)
    cluster.create_table("t", SCHEMA)
    cuts = []
    with contextlib.closing(Ports()) as ports, contextlib.ExitStack() as stack:
        for node in (1, 2, 3):
            put_behind_proxy(stack, cluster, node, ports.first + node, cuts)
        cuts += [{1, 2}, {1, 3}]
        time.sleep(3)
        cluster.insert("t", [{"id": 1}], node=2)
        answer = cluster.request("POST", "/v1/nodes/2/lost", {"with": [3]}, node=1)
        assert (answer.status, answer.json()["reason"]) == (409, "node_running")
