"""A follower gives up a silent connection that leads nowhere, and no other."""

import contextlib
import socket
import threading
from collections.abc import Iterator
from urllib.parse import urlsplit

import pytest
from harness import Cluster
from pairs import Pair, server
from servers import Postgres, following

__all__ = ["server"]

AWAITING_A_SLOT = "select pid from pg_stat_activity where backend_type = 'walsender' and wait_event_type = 'Lock'"


class Relay:
    """It never tells a client that the server's side has ended."""

    def __init__(self, server: Postgres) -> None:
        self._port = urlsplit(server.url).port or 0
        self._listener = socket.create_server(("127.0.0.1", 0))
        self._links: list[tuple[socket.socket, socket.socket]] = []
        self._muted: set[socket.socket] = set()
        self.url = server.url.replace(str(self._port), str(self._listener.getsockname()[1]))
        self.questions = 0
        self.stream: socket.socket | None = None
        threading.Thread(target=self._accept, daemon=True).start()

    def _accept(self) -> None:
        with contextlib.suppress(OSError):
            while True:
                link = self._listener.accept()[0], socket.create_connection(("127.0.0.1", self._port))
                self._links.append(link)
                for ends in (link, link[::-1]):
                    threading.Thread(target=self._pump, args=(*ends, link[1]), daemon=True).start()

    def _pump(self, source: socket.socket, sink: socket.socket, far: socket.socket) -> None:
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 16):
                self.questions += b"wait_event FROM pg_stat_activity" in data
                if b"START_REPLICATION" in data:
                    self.stream = far
                with contextlib.suppress(OSError):
                    sink.sendall(b"" if far in self._muted else data)
        shut(far)

    def lose_all(self) -> None:
        for _, far in list(self._links):
            shut(far)

    def lose_stream(self) -> None:
        assert self.stream
        shut(self.stream)

    def mute_all(self) -> None:
        self._muted = {far for _, far in self._links}

    def close(self) -> None:
        for end in [self._listener, *(end for link in self._links for end in link)]:
            shut(end)
            end.close()


def shut(end: socket.socket) -> None:
    with contextlib.suppress(OSError):
        end.shutdown(socket.SHUT_RDWR)


@pytest.fixture
def relay(server: Postgres) -> Iterator[Relay]:
    with contextlib.closing(Relay(server)) as running:
        yield running


@pytest.mark.parametrize("fault", ["lose_all", "lose_stream", "mute_all"])
def test_a_connection_that_leads_nowhere_is_replaced(
    cluster: Cluster, server: Postgres, relay: Relay, fault: str
) -> None:
    pair = Pair(cluster, server)
    with following(cluster, pair.name, relay.url) as follower:
        follower.await_following()
        getattr(relay, fault)()
        pair.run("insert into $ values (1, 1, 1)")
        follower.until(lambda: relay.questions >= 2 or "no longer reaches" in follower.said())
        assert pair.catches_up(follower), follower.said()


def test_a_slot_may_wait_for_an_old_transaction(cluster: Cluster, server: Postgres, relay: Relay) -> None:
    pair = Pair(cluster, server)
    with contextlib.ExitStack() as stack:
        with server.transaction("select txid_current()"):
            follower = stack.enter_context(following(cluster, pair.name, relay.url))
            follower.until(lambda: server.run(AWAITING_A_SLOT))
            waiting = server.run(AWAITING_A_SLOT)
            follower.until(lambda: relay.questions >= 2)
            follower.until(lambda: relay.questions >= 4)
            assert server.run(AWAITING_A_SLOT) == waiting
        assert pair.catches_up(follower), follower.said()


@pytest.mark.parametrize(("setting", "fault"), [("connection limit 1", "lose_stream"), ("set role = $_o", "mute_all")])
def test_a_limited_role_replaces_its_connection_too(
    cluster: Cluster, server: Postgres, relay: Relay, setting: str, fault: str
) -> None:
    pair = Pair(cluster, server)
    pair.run(
        "create role $_o replication; grant create on database shop to $_o; alter table $ owner to $_o; "
        f"create role $ login replication in role $_o; alter role $ {setting}"
    )
    with following(cluster, pair.name, f"postgres://{pair.name}@127.0.0.1:{urlsplit(relay.url).port}/shop") as follower:
        follower.await_following()
        getattr(relay, fault)()
        pair.run("insert into $ values (1, 1, 1)")
        follower.until(lambda: relay.questions >= 2 or "no longer reaches" in follower.said())
        assert pair.catches_up(follower), follower.said()
