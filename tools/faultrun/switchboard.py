"""Carries the nodes' peer connections over loopback, and cuts them by direction.

A cut holds bytes back, as TCP does when packets are lost, so they arrive late when it heals.
"""

import asyncio
import contextlib
import multiprocessing
import os
import socket
import struct
import threading
from collections.abc import Iterator
from multiprocessing.connection import Connection

Address = tuple[str, int]
Link = tuple[int, int]  # From one node to another.

NODES_A_RELAY = 10  # One process cannot carry the traffic of many more.


def socket_inode(source: Address, to: Address) -> int | None:
    """Asks sock_diag(7) about one connection. Reading /proc/net/tcp takes seconds on a busy machine."""
    netlink_sock_diag, by_family, is_request, any_state, no_cookie = 4, 20, 1, 0xFFFFFFFF, b"\xff" * 8
    ends = struct.pack(
        "!HH16s16s4x8s", source[1], to[1], socket.inet_aton(source[0]), socket.inet_aton(to[0]), no_cookie
    )
    request = struct.pack("=BB2xI", socket.AF_INET, socket.IPPROTO_TCP, any_state) + ends
    with socket.socket(socket.AF_NETLINK, socket.SOCK_RAW, netlink_sock_diag) as link:
        link.send(struct.pack("=IHH8x", 16 + len(request), by_family, is_request) + request)
        reply = link.recv(4096)
    return struct.unpack_from("=I", reply, 84)[0] if struct.unpack_from("=H", reply, 4)[0] == by_family else None


def open_files(pid: int) -> Iterator[str]:
    with contextlib.suppress(OSError):
        for entry in os.listdir(f"/proc/{pid}/fd"):
            with contextlib.suppress(OSError):
                yield os.readlink(f"/proc/{pid}/fd/{entry}")


class Relay:
    """Runs in a process of its own, so that the clients' threads do not delay heartbeats."""

    def __init__(self) -> None:
        self._pids: dict[int, int] = {}
        self._owners: dict[str, int] = {}
        self._cut: set[Link] = set()
        self._changed = asyncio.Event()
        self._servers: list[asyncio.Server] = []

    async def obey(self, commands: Connection) -> None:
        with contextlib.suppress(EOFError):
            while True:
                name, *arguments = await asyncio.to_thread(commands.recv)
                await getattr(self, name)(*arguments)
                commands.send(None)

    async def listen(self, node: int, front: Address, back: Address) -> None:
        async def accept(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
            with contextlib.suppress(OSError, asyncio.CancelledError), contextlib.closing(writer):
                back_reader, back_writer = await asyncio.open_connection(*back)
                source = writer.get_extra_info("peername")
                caller = self._owner(socket_inode(source, front)) if source else None
                if caller is None:  # It has hung up.
                    back_writer.close()
                    return
                await asyncio.gather(
                    self._pump(reader, back_writer, (caller, node)), self._pump(back_reader, writer, (node, caller))
                )

        self._servers.append(await asyncio.start_server(accept, *front))

    async def own(self, node: int, pid: int) -> None:
        self._pids[node] = pid

    async def cut(self, links: set[Link]) -> None:
        self._cut = links
        self._changed.set()
        self._changed = asyncio.Event()

    def _owner(self, inode: int | None) -> int | None:
        name = f"socket:[{inode}]"
        if inode and name not in self._owners:
            self._owners = {file: node for node, pid in self._pids.items() for file in open_files(pid)}
        return self._owners.get(name)

    async def _pump(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter, link: Link) -> None:
        with contextlib.suppress(OSError), contextlib.closing(writer):
            while True:
                data = await reader.read(1 << 16)
                while link in self._cut:
                    await self._changed.wait()
                if not data:
                    return
                writer.write(data)
                await writer.drain()


def serve(commands: Connection) -> None:
    with contextlib.suppress(KeyboardInterrupt):
        asyncio.run(Relay().obey(commands))


class Switchboard:
    """Any thread may use it. Cuts add up, and each is healed by itself."""

    def __init__(self, nodes: int) -> None:
        context = multiprocessing.get_context("spawn")
        self._relays: list[Connection] = []
        self._processes = []
        for _ in range(-(-nodes // NODES_A_RELAY)):
            ours, theirs = context.Pipe()
            self._relays.append(ours)
            self._processes.append(context.Process(target=serve, args=(theirs,), daemon=True))
            self._processes[-1].start()
            theirs.close()
        self._lock = threading.RLock()
        self._cuts: list[set[Link]] = []

    def listen(self, node: int, front: Address, back: Address) -> None:
        self._send([self._relays[node % len(self._relays)]], "listen", node, front, back)

    def own(self, node: int, pid: int) -> None:
        self._send(self._relays, "own", node, pid)

    def cut(self, links: set[Link]) -> None:
        with self._lock:
            self._cuts.append(links)
            self._send(self._relays, "cut", set().union(*self._cuts))

    def heal(self, links: set[Link]) -> None:
        with self._lock:
            self._cuts.remove(links)
            self._send(self._relays, "cut", set().union(*self._cuts))

    def close(self) -> None:
        for process in self._processes:
            process.kill()
            process.join()

    def _send(self, relays: list[Connection], *command: object) -> None:
        with self._lock:
            for relay in relays:
                relay.send(command)
            for relay in relays:
                relay.recv()
