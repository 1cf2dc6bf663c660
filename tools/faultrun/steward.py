"""A client that adds columns and revokes tokens, and then asks every node whether it knows."""

import collections
import json
import random
import uuid
from concurrent.futures import ThreadPoolExecutor

from .caller import census
from .client import Client
from .record import Request

NOTES = "/v1/tables/faultrun_notes"
GUEST = "/v1/principals/faultrun_guest"
ABSENT_SERVICE = "faultrun_absent"
RIGHTS = json.dumps({"read": ["faultrun_notes"], "deploy": [ABSENT_SERVICE]})
MOST_COLUMNS = 250
LIVE_TOKENS = 4  # So that a node that is cut off now has the one that is revoked next.
ATTEMPTS = 100
DETOUR_ATTEMPTS = 3
DETOUR_CALLS = 12
THREADS = 16


def notes_schema(added: int) -> str:
    columns: list[dict[str, object]] = [{"name": "account", "type": "int64"}]
    columns += [{"name": f"c{number}", "type": "int64", "nullable": True} for number in range(added)]
    return json.dumps({"columns": columns, "partition_by": "account", "primary_key": ["account"]})


def fresh(kind: str, method: str, path: str, body: str = "") -> Request:
    return Request(kind, uuid.uuid4().hex, method, path, body)


def keyed(kind: str, method: str, path: str, body: str = "") -> Request:
    op = uuid.uuid4().hex
    return Request(kind, op, method, path, body, op)


class Steward:
    def __init__(self, client: Client, accounts: list[int]) -> None:
        self.notes = json.dumps([{"account": account} for account in accounts])
        self._client = client
        self._accounts = accounts
        self._columns = 0
        self._live: collections.deque[dict[str, str]] = collections.deque()
        self._revoked: collections.deque[dict[str, str]] = collections.deque(maxlen=8)

    def add_column(self) -> bool:
        self._columns = min(self._columns + 1, MOST_COLUMNS)
        self._client.retry(fresh("alter", "PUT", NOTES, notes_schema(self._columns)), ATTEMPTS)

        def ask(url: str) -> None:
            self._client.once(self._read_note(random.choice(self._accounts)), url)
            self._client.once(fresh("schema", "GET", NOTES), url)

        with ThreadPoolExecutor(THREADS) as pool:
            list(pool.map(ask, self._client.urls))
        return True

    def rotate_token(self) -> bool:
        issue = keyed("issue", "POST", f"{GUEST}/tokens")
        issued = self._client.retry(issue, ATTEMPTS)
        if issued.status == 200:
            self._client.once(issue)
            self._live.append(json.loads(issued.answer))
        if len(self._live) < LIVE_TOKENS:
            return True
        token = self._live.popleft()
        self._use(token, random.choice(self._client.urls))
        path = f"{GUEST}/tokens/{token['id']}"
        self._client.retry(Request("revoke", token["id"], "DELETE", path, key=token["id"]), ATTEMPTS)
        self._revoked.append(token)
        with ThreadPoolExecutor(THREADS) as pool:
            for each in (token, random.choice(self._revoked)):
                urls = self._client.urls
                list(pool.map(self._use, [each] * len(urls), urls))
        return True

    def insist_at(self, urls: list[str]) -> None:
        """One link is cut, between these nodes. Each is asked for all that may need the other, and no other node is."""
        jobs = []
        for url in urls:
            requests = [fresh("grant", "PUT", GUEST, RIGHTS), fresh("note", "POST", f"{NOTES}/rows", self.notes)]
            requests += [census(uuid.uuid4().hex, None) for _ in range(DETOUR_CALLS)]
            requests += [self._read_note(account) for account in self._accounts]
            jobs += [(request, DETOUR_ATTEMPTS, url) for request in requests]
        with ThreadPoolExecutor(THREADS) as pool:
            list(pool.map(lambda job: self._client.retry(*job), jobs))
        self._client.record.event("insisted", ops=[request.op for request, _, _ in jobs])

    def _read_note(self, account: int) -> Request:
        return fresh("columns", "GET", f"{NOTES}/rows?key={account}")

    def _use(self, token: dict[str, str], url: str) -> None:
        """If the token is honoured, the reads get 200 and the removal 404. The schema needs no other node."""
        reads = [Request("guest read", token["id"], "GET", path) for path in (NOTES, f"{NOTES}/rows?key=0")]
        change = Request("guest change", token["id"], "DELETE", f"/v1/services/{ABSENT_SERVICE}")
        for request in (*reads, change):
            self._client.once(request, url, token=token["token"])
