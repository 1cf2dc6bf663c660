"""A client that calls the witness service, and comes back to its earlier calls."""

import dataclasses
import json
import random
import threading
import uuid
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

from .client import Client
from .record import IDS_A_SECOND, Exchange, Request

SERVICE = "faultrun"
ATTEMPTS = 8
REMEMBERED_CALLS = 700
TOPS = (1, 3, 3, 3, 10)
PADDED_SHARE, MOST_PAD = 0.01, 12_000  # Each number takes 17 bytes, and a local run stores answers in pieces of 64 KiB.
BURST_DEADLINE_MS = 150


def census(op: str, accounts: list[int] | None, k: int = 1000, route: str = "combined", **filters: int) -> Request:
    """Without accounts it visits every partition. Filters are for `window` and the ledger, or `pad` for the others."""
    body = {"tag": op, "k": k, **filters} | ({} if accounts is None else {"accounts": accounts})
    return Request("call", op, "POST", f"/services/{SERVICE}/{route}", json.dumps(body, separators=(",", ":")), op)


def cheap_call(op: str) -> Request:
    return census(op, None, 3, "separate")


def burst(client: Client, size: int, call: Callable[[str], Request]) -> bool:
    """More calls at once than one node can answer by their deadline. Some that it refuses are sent again."""
    url, together = random.choice(client.urls), threading.Barrier(size)

    def send(number: int) -> None:
        request = call(f"burst-{uuid.uuid4().hex}")
        together.wait()
        exchange = client.once(dataclasses.replace(request, deadline_ms=BURST_DEADLINE_MS), url)
        if exchange.inconclusive() and number % 8 == 0:
            client.retry(request, ATTEMPTS)

    with ThreadPoolExecutor(size) as pool:
        list(pool.map(send, range(size)))
    return True


class Caller:
    def __init__(self, client: Client, name: str, accounts: list[int]) -> None:
        self._client = client
        self._name = name
        self._accounts = accounts
        self._random = random.Random(name)
        self._count = 0
        self._past: list[tuple[Request, str | None]] = []

    def step(self) -> bool:
        request = self._new_call()
        draw = self._random.random()
        if draw < 0.3:
            exchange = self._client.once(dataclasses.replace(request, key=None))
        elif draw < 0.45:
            rival = self._other_body(request) if draw < 0.35 else request
            exchange = self._client.race([request, rival, request])[0]
        else:
            exchange = self._client.retry(request, ATTEMPTS)
        self._remember(exchange)
        if self._random.random() < 0.5:
            self._revisit()
        return True

    def _new_call(self) -> Request:
        self._count += 1
        draw = self._random
        wide = draw.random() < min(0.3, 100 / len(self._accounts))
        size = draw.choice((1, 1, 3, 10, 40))
        accounts = None if wide else draw.sample(self._accounts, min(size, len(self._accounts)))
        route = "cached" if wide and draw.random() < 0.5 else draw.choice(("combined", "separate"))
        k = 3 if route == "cached" else draw.choice((1, 3, 10, 1000))
        pad = {"pad": draw.randint(MOST_PAD // 3, MOST_PAD)} if draw.random() < PADDED_SHARE else {}
        request = census(f"{self._name}-{self._count}", accounts, k, route, **pad)
        return dataclasses.replace(request, receipt=draw.random() < 0.3)

    def _other_body(self, request: Request) -> Request:
        other = census(f"{request.op}-other", self._accounts[:1])
        return dataclasses.replace(other, key=request.key)

    def _remember(self, exchange: Exchange) -> None:
        call_id = exchange.headers.get("tallyhost-call-id") if exchange.status == 200 else None
        if call_id and exchange.request.receipt:
            self._client.retry(Request("receipt", call_id, "GET", f"/v1/calls/{call_id}/receipt"), 2)
        if len(self._past) == REMEMBERED_CALLS:
            del self._past[self._random.randrange(REMEMBERED_CALLS)]
        self._past.append((exchange.request, call_id))

    def _revisit(self) -> None:
        """Mostly a recent call, but of any age, so that some have expired."""
        request, call_id = self._past[-1 - int(self._random.random() ** 3 * len(self._past))]
        if call_id and self._random.random() < 0.03:
            self._client.retry(Request("erase", call_id, "DELETE", f"/v1/calls/{call_id}"), 2)
        draw = self._random.random()
        if request.key and draw < 0.5:
            self._client.once(request)
        elif request.key and draw < 0.65:
            self._client.once(self._other_body(request))
        elif call_id:
            self._client.once(Request("lookup", call_id, "GET", f"/v1/calls/{call_id}"))


class Browser(Caller):
    """Its calls filter recent rows and resemble each other, so that hosts reuse their work and forecasts apply."""

    def _new_call(self) -> Request:
        self._count += 1
        draw = self._random
        now_s = self._client.record.now()
        back_s = draw.uniform(12, 13) if draw.random() < 0.9 else draw.uniform(0, 60)
        filters = {"from": int((now_s - back_s) * IDS_A_SECOND)}
        if draw.random() < 0.4:
            filters["to"] = int((now_s + draw.uniform(-1, 1)) * IDS_A_SECOND)
        if draw.random() < 0.6:
            filters["least"] = draw.randint(-900, 500)
        if draw.random() < 0.1:
            filters["bucket"] = draw.randrange(2)
        request = census(f"{self._name}-{self._count}", self._some_accounts(), draw.choice(TOPS), "window", **filters)
        return dataclasses.replace(request, receipt=draw.random() < 0.15)

    def _some_accounts(self) -> list[int] | None:
        """Mostly all. Of the lists, half are one of two that all browsers use."""
        draw = self._random.random()
        if draw < 0.7:
            return None
        if draw < 0.85:
            return self._accounts[:: self._random.choice((2, 7))]
        return self._random.sample(self._accounts, self._random.randint(1, len(self._accounts)))
