"""`status` tells a node of another release from one that is down."""

import socket
import socketserver
import struct
import threading

from conftest import StartCluster
from harness import eventually

HELLO = b"tallyhost\x01"  # The magic and the wire version.


class EarlierNode(socketserver.BaseRequestHandler):
    request: socket.socket

    def handle(self) -> None:
        self.request.recv(4096)
        self.request.sendall(struct.pack("<I", len(HELLO)) + HELLO)


class Server(socketserver.ThreadingTCPServer):
    allow_reuse_address = True
    daemon_threads = True


def test_status_names_a_node_of_another_wire_version(start_cluster: StartCluster) -> None:
    cluster = start_cluster(partitions=1)
    host, port = cluster.await_healthy()["nodes"][2]["address"].rsplit(":", 1)

    def is_named() -> bool:
        return any(one["what"].endswith("another wire version: node 3") for one in cluster.status(1)["problems"])

    cluster.stop(3)
    with Server((host, int(port)), EarlierNode) as server:
        threading.Thread(target=server.serve_forever).start()
        try:
            eventually(is_named, "the mismatch to be named")
        finally:
            server.shutdown()
    eventually(lambda: not is_named(), "the node to count as down")
