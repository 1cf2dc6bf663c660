"""Carries the nodes' peer connections over loopback, and cuts them by direction.

A cut holds bytes back, as TCP does when packets are lost, so they arrive late when it heals.
"""

import asyncio
import contextlib
import multiprocessing
import os
import threading
from collections.abc import Awaitable, Callable
from multiprocessing.connection import Connection
from pathlib import Path

Address = tuple[str, int]
Link = tuple[int, int]  # From one node to another.


def socket_owner(port: int, to: Address, pids: dict[int, int]) -> int | None:
    """The node whose process connected from this port."""
    remote = "".join(f"{int(part):02X}" for part in reversed(to[0].split("."))) + f":{to[1]:04X}"
    table = Path("/proc/net/tcp").read_text()
    found = table.find(f":{port:04X} {remote} ")
    if found < 0:
        return None
    name = f"socket:[{table[found : found + 200].split()[8]}]"
    for node, pid in pids.items():
        with contextlib.suppress(OSError):
            for entry in os.listdir(f"/proc/{pid}/fd"):
                with contextlib.suppress(OSError):
                    if os.readlink(f"/proc/{pid}/fd/{entry}") == name:
                        return node
    return None


class Relay:
    """Runs in a process of its own, so that the clients' threads do not delay heartbeats."""

    def __init__(self) -> None:
        self._pids: dict[int, int] = {}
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
            port = writer.get_extra_info("peername")[1]
            owner: list[int | None] = []

            async def caller() -> int | None:  # Looked up once, and only if a cut needs it.
                if not owner:
                    owner.append(await asyncio.to_thread(socket_owner, port, front, dict(self._pids)))
                return owner[0]

            with contextlib.suppress(OSError, asyncio.CancelledError), contextlib.closing(writer):
                back_reader, back_writer = await asyncio.open_connection(*back)
                await asyncio.gather(
                    self._pump(reader, back_writer, node, caller, inbound=True),
                    self._pump(back_reader, writer, node, caller, inbound=False),
                )

        self._servers.append(await asyncio.start_server(accept, *front))

    async def own(self, node: int, pid: int) -> None:
        self._pids[node] = pid

    async def cut(self, links: set[Link]) -> None:
        self._cut = links
        self._changed.set()
        self._changed = asyncio.Event()

    async def _pump(
        self,
        reader: asyncio.StreamReader,
        writer: asyncio.StreamWriter,
        node: int,
        caller: Callable[[], Awaitable[int | None]],
        inbound: bool,
    ) -> None:
        with contextlib.suppress(OSError), contextlib.closing(writer):
            while True:
                data = await reader.read(1 << 16)
                while self._cut:
                    other = await caller()
                    if ((other, node) if inbound else (node, other)) not in self._cut:
                        break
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

    def __init__(self) -> None:
        context = multiprocessing.get_context("spawn")
        self._commands, theirs = context.Pipe()
        self._process = context.Process(target=serve, args=(theirs,), daemon=True)
        self._process.start()
        theirs.close()
        self._lock = threading.RLock()
        self._cuts: list[set[Link]] = []

    def listen(self, node: int, front: Address, back: Address) -> None:
        self._send("listen", node, front, back)

    def own(self, node: int, pid: int) -> None:
        self._send("own", node, pid)

    def cut(self, links: set[Link]) -> None:
        with self._lock:
            self._cuts.append(links)
            self._send("cut", set().union(*self._cuts))

    def heal(self, links: set[Link]) -> None:
        with self._lock:
            self._cuts.remove(links)
            self._send("cut", set().union(*self._cuts))

    def close(self) -> None:
        self._process.kill()
        self._process.join()

    def _send(self, *command: object) -> None:
        with self._lock:
            self._commands.send(command)
            self._commands.recv()
