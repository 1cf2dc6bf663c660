"""Sends requests to nodes and records each attempt."""

import collections
import http.client
import random
import ssl
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from urllib.parse import urlsplit

from .record import Exchange, RecordWriter, Request

RETRY_PAUSE_S = 0.05
TIMEOUT_S = {"deploy": 30.0, "setup": 30.0, "alter": 8.0, "grant": 8.0, "issue": 8.0, "revoke": 8.0}
TIMEOUT_S |= {"change": 8.0, "shorten": 8.0, "withdraw": 8.0, "removal": 8.0, "second deploy": 30.0}
REMEMBERED_SUCCESSES = 40
USUAL_TIMEOUT_S = 3.0
# Most writes give up early, or one paused node would soon hold every writer, and leave nothing for a read to miss.
HASTY_TIMEOUT_S = 0.3
HASTY_SHARE = 0.85


def http_request(
    url: str,
    method: str,
    path: str,
    headers: dict[str, str],
    body: bytes = b"",
    timeout_s: float = USUAL_TIMEOUT_S,
    tls: ssl.SSLContext | None = None,
) -> tuple[int, dict[str, str], str]:
    """Gives status 0 and the cause if no whole answer came."""
    parts = urlsplit(url)
    connection = (
        http.client.HTTPSConnection(parts.netloc, timeout=timeout_s, context=tls)
        if parts.scheme == "https"
        else http.client.HTTPConnection(parts.netloc, timeout=timeout_s)
    )
    try:
        connection.request(method, path, body or None, headers)
        response = connection.getresponse()
        answer = response.read().decode(errors="surrogateescape")
        return response.status, {name.lower(): value for name, value in response.getheaders()}, answer
    except (OSError, http.client.HTTPException) as error:
        return 0, {}, repr(error)
    finally:
        connection.close()


class Client:
    """Any thread may use it, and may assign `urls` when nodes come and go."""

    def __init__(self, urls: list[str], token: str, record: RecordWriter, ca: Path | None = None) -> None:
        self.urls = urls
        self.record = record
        self.out_of_patience = threading.Event()
        self._token = token
        self._successes: dict[str, collections.deque[Exchange]] = {}
        self._tls = ssl.create_default_context(cafile=ca)

    def once(self, request: Request, url: str | None = None, payload: bytes | None = None, token: str = "") -> Exchange:
        url = url or random.choice(self.urls)
        headers = {"Authorization": f"Bearer {token or self._token}"}
        headers["Content-Type"] = "application/wasm" if payload and request.method == "PUT" else "application/json"
        if request.key:
            headers["Idempotency-Key"] = request.key
        if request.receipt:
            headers["Tallyhost-Receipt"] = "full"
        if request.deadline_ms:
            headers["Tallyhost-Deadline-Ms"] = str(request.deadline_ms)
        body = payload or request.body.encode()
        timeout_s = TIMEOUT_S.get(request.kind, USUAL_TIMEOUT_S)
        if request.kind in ("write", "misuse", "hurried", "update") and random.random() < HASTY_SHARE:
            timeout_s = HASTY_TIMEOUT_S
        sent = self.record.now()
        response = http_request(url, request.method, request.path, headers, body, timeout_s, self._tls)
        exchange = Exchange(request, url, sent, self.record.now(), *response)
        self.record.exchange(exchange)
        if exchange.status == 200:
            self._successes.setdefault(request.kind, collections.deque(maxlen=REMEMBERED_SUCCESSES)).append(exchange)
        return exchange

    def latest_successes(self, kind: str) -> list[Exchange]:
        return list(self._successes.get(kind, collections.deque()).copy())

    def retry(
        self,
        request: Request,
        attempts: int = 1_000_000,
        url: str | None = None,
        payload: bytes | None = None,
        token: str = "",
    ) -> Exchange:
        """Repeats the request, through any node unless one is given, until an answer is final."""
        exchange = self.once(request, url, payload, token)
        for attempt in range(1, attempts):
            if not exchange.inconclusive() or self.out_of_patience.wait(RETRY_PAUSE_S * min(attempt, 6)):
                break
            exchange = self.once(request, url, payload, token)
        return exchange

    def metrics(self, url: str) -> str:
        """Empty if the node gives none. It is not recorded."""
        headers = {"Authorization": f"Bearer {self._token}"}
        status, _, answer = http_request(url, "GET", "/metrics", headers, timeout_s=HASTY_TIMEOUT_S, tls=self._tls)
        return answer if status == 200 else ""

    def race(self, requests: list[Request]) -> list[Exchange]:
        """Sends them within a few milliseconds of each other."""

        def send(request: Request) -> Exchange:
            time.sleep(random.random() ** 3 / 50)
            return self.once(request)

        with ThreadPoolExecutor(len(requests)) as pool:
            return list(pool.map(send, requests))
