"""A client for Tallyhost that gives every call, write and change one key, and repeats it until the answer is final."""

from __future__ import annotations

import datetime
import http.client
import ipaddress
import json
import os
import random
import ssl
import time
import uuid
from collections.abc import Iterable, Mapping, Sequence
from dataclasses import dataclass
from decimal import Decimal
from typing import Any, Literal, Self
from urllib.parse import quote, urlencode, urlsplit

__all__ = ["Answer", "Client", "Refused", "TallyhostError", "Unknown", "Written"]

Row = Mapping[str, Any]

_WRITE_TIMEOUT_S = 35.0
_DEPLOY_TIMEOUT_S = 180.0
_GRACE_S = 1.0  # Beyond a call's deadline, after which its node counts as gone.


class TallyhostError(Exception):
    pass


class Refused(TallyhostError):
    """A refusal that a retry cannot help."""

    def __init__(self, status: int, code: str, reason: str, detail: str) -> None:
        super().__init__(f"{status} {reason or code}: {detail}")
        self.status, self.code, self.reason, self.detail = status, code, reason, detail


class Unknown(TallyhostError):
    """No final answer came in time. The request may have taken effect; repeating it under `key` is safe."""

    def __init__(self, key: str | None, cause: str) -> None:
        super().__init__(f"no final answer; the last attempt ended with {cause}")
        self.key = key


@dataclass(frozen=True)
class Answer:
    """A response. For a call it is what the service published, whatever its status."""

    status: int
    headers: Mapping[str, str]  # Names in lower case.
    body: bytes

    def json(self) -> Any:
        """Numbers with a fraction become Decimal, so that none is rounded."""
        return json.loads(self.body, parse_float=Decimal)

    @property
    def call_id(self) -> str:
        return self.headers["tallyhost-call-id"]

    @property
    def replayed(self) -> bool:
        return self.headers.get("idempotent-replayed") == "true"


@dataclass(frozen=True)
class Written:
    inserted: int
    duplicates: int
    replaced: int = 0
    skipped: int = 0
    updated: int = 0
    stale: int = 0


def _spell(value: object) -> str:
    if isinstance(value, Decimal):
        return format(value, "f")
    if isinstance(value, datetime.date):
        return value.isoformat()
    raise TypeError(f"cannot send a {type(value).__name__}")


def _encode(value: object) -> bytes:
    return json.dumps(value, default=_spell, allow_nan=False, separators=(",", ":")).encode()


def _table(name: str, rest: str = "", **query: object) -> str:
    return f"/v1/tables/{quote(name, safe='')}{rest}" + (f"?{urlencode(query)}" if query else "")


def _is_loopback(host: str) -> bool:
    try:
        return ipaddress.ip_address(host).is_loopback
    except ValueError:
        return host == "localhost"


def _key_or_new(key: str | None) -> str:
    """An empty key is sent, and refused: a new one in its place would let a retry run twice."""
    return uuid.uuid4().hex if key is None else key


def _is_final(answer: Answer) -> bool:
    """Raises for a refusal that is final. A service's own 503 is a published result, which a retry only replays."""
    if answer.status < 300 or "tallyhost-artifact" in answer.headers:
        return True
    ours = answer.headers.get("content-type") == "application/problem+json"
    problem = answer.json() if ours else {"retryable": answer.status in (502, 503, 504)}
    if problem["retryable"]:
        return False
    raise Refused(answer.status, *(str(problem.get(field, "")) for field in ("code", "reason", "detail")))


def _asked_wait_s(answer: Answer) -> float:
    """After an overload, an early retry only adds to it. Other refusals are best repeated at once, at another node."""
    overloaded = (
        answer.headers.get("content-type") == "application/problem+json" and answer.json().get("reason") == "overloaded"
    )
    wait_s = answer.headers.get("retry-after", "")
    return int(wait_s) if overloaded and wait_s.isdecimal() else 0


class Client:
    """Stays with one node until it fails, then tries the next. Use one client for each thread.

    Without arguments it takes TALLYHOST_URL (URLs separated by commas), TALLYHOST_TOKEN and TALLYHOST_CA.
    An http URL off loopback shows the token to the network, so it needs `no_tls` or TALLYHOST_NO_TLS=1.
    """

    def __init__(
        self,
        urls: str | Sequence[str] | None = None,
        token: str | None = None,
        *,
        ca: str | None = None,
        no_tls: bool | None = None,
        patience_s: float = 60,
    ) -> None:
        # An empty argument is a mistake, and must not act with whatever rights the environment has.
        urls = os.environ.get("TALLYHOST_URL", "") if urls is None else urls
        self._urls = [urlsplit(url.strip()) for url in (urls.split(",") if isinstance(urls, str) else urls)]
        self._token = (os.environ.get("TALLYHOST_TOKEN", "") if token is None else token).strip()
        if not self._token or not self._urls or any(url.scheme not in ("http", "https") for url in self._urls):
            raise ValueError("give http or https URLs and a token, or set TALLYHOST_URL and TALLYHOST_TOKEN")
        self._ca = ca or os.environ.get("TALLYHOST_CA")
        no_tls = os.environ.get("TALLYHOST_NO_TLS") == "1" if no_tls is None else no_tls
        exposed = any(url.scheme == "http" and not _is_loopback(url.hostname or "") for url in self._urls)
        if exposed and (self._ca or not no_tls):
            raise ValueError("an http URL would get the token in plain text; use https, or no_tls and no authority")
        self._patience_s = patience_s
        self._node = random.randrange(len(self._urls))
        self._connection: http.client.HTTPConnection | None = None

    def call(
        self,
        route: str,
        body: object = None,
        *,
        method: str = "POST",
        key: str | None = None,
        deadline_ms: int = 800,
        receipt: bool = False,
    ) -> Answer:
        """Calls a route such as "risk/summary". A body other than bytes is sent as JSON."""
        headers = {"Tallyhost-Deadline-Ms": str(deadline_ms), **({"Tallyhost-Receipt": "full"} if receipt else {})}
        timeout_s = deadline_ms / 1000 + _GRACE_S
        return self._request(method, f"/services/{route}", body, _key_or_new(key), headers, timeout_s)

    def result(self, call_id: str) -> Answer:
        return self._request("GET", f"/v1/calls/{quote(call_id, safe='')}")

    def receipt(self, call_id: str) -> Any:
        return self._request("GET", f"/v1/calls/{quote(call_id, safe='')}/receipt").json()

    def erase_result(self, call_id: str) -> None:
        """Leaves only its tombstone: its id and its key get 410 from now on."""
        self._request("DELETE", f"/v1/calls/{quote(call_id, safe='')}")

    def put_table(self, table: str, schema: Mapping[str, Any], *, key: str | None = None) -> None:
        self._request("PUT", _table(table), schema, _key_or_new(key))

    def insert(
        self,
        table: str,
        rows: Iterable[Row],
        *,
        on_conflict: Literal["reject", "skip", "replace", "update"] = "reject",
        key: str | None = None,
    ) -> Written:
        """Returns once every row is durable. A datetime needs its time zone.

        With "update", a row changes only the columns that it has, and None clears one.
        """
        path = _table(table, "/rows", on_conflict=on_conflict, decimal_mark="point")
        return Written(**self._request("POST", path, list(rows), _key_or_new(key)).json())

    def delete_rows(self, table: str, primary_keys: Iterable[Row], *, key: str | None = None) -> int:
        path = _table(table, "/deletions", decimal_mark="point")
        return int(self._request("POST", path, list(primary_keys), _key_or_new(key)).json()["deleted"])

    def delete_key(self, table: str, partition_key: int | str, *, key: str | None = None) -> int:
        """Deletes every row that has this value of the partition column."""
        path = _table(table, "/rows", key=partition_key)
        return int(self._request("DELETE", path, None, _key_or_new(key)).json()["deleted"])

    def rows(self, table: str, partition_key: int | str, *, limit: int = 100_000) -> list[Row]:
        """All rows of one partition key. It is an error if there are more than `limit`."""
        found = self._request("GET", _table(table, "/rows", key=partition_key, limit=limit)).json()
        if found["more"]:
            raise TallyhostError(f"{partition_key!r} has more than {len(found['rows'])} rows")
        return list(found["rows"])

    def deploy(self, service: str, wasm: bytes, *, key: str | None = None) -> int:
        """Returns the number of the live version."""
        path, headers = f"/v1/services/{quote(service, safe='')}", {"Content-Type": "application/wasm"}
        return int(self._request("PUT", path, wasm, _key_or_new(key), headers, _DEPLOY_TIMEOUT_S).json()["version"])

    def close(self) -> None:
        if self._connection:
            self._connection.close()
        self._connection = None

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def _request(
        self,
        method: str,
        path: str,
        body: object = None,
        key: str | None = None,
        headers: Mapping[str, str] | None = None,
        timeout_s: float = _WRITE_TIMEOUT_S,
    ) -> Answer:
        # Encoded once: a key stands for these exact bytes.
        content = body if body is None or isinstance(body, bytes) else _encode(body)
        sent = {"Authorization": f"Bearer {self._token}", "Content-Type": "application/json", **(headers or {})}
        if key is not None:
            sent["Idempotency-Key"] = key
        give_up = time.monotonic() + self._patience_s
        pause_s = 0.02
        while True:
            asked_s = 0.0
            try:
                answer = self._attempt(method, path, content, sent, timeout_s)
                if _is_final(answer):
                    return answer
                cause = f"{answer.status} {answer.body[:300]!r}"
                asked_s = _asked_wait_s(answer)
            except (ssl.SSLCertVerificationError, http.client.InvalidURL, ValueError):
                self.close()
                raise
            except (OSError, http.client.HTTPException) as error:
                cause = repr(error)
            self.close()
            self._node = (self._node + 1) % len(self._urls)
            if time.monotonic() + asked_s + pause_s > give_up:
                raise Unknown(key, cause)
            time.sleep(asked_s + pause_s * random.uniform(0.5, 1))
            pause_s = min(2 * pause_s, 2)

    def _attempt(self, method: str, path: str, body: bytes | None, headers: dict[str, str], timeout_s: float) -> Answer:
        if self._connection is None:
            url = self._urls[self._node]
            if url.scheme == "https":
                context = ssl.create_default_context(cafile=self._ca)
                self._connection = http.client.HTTPSConnection(url.netloc, context=context)
            else:
                self._connection = http.client.HTTPConnection(url.netloc)
        self._connection.timeout = timeout_s
        if self._connection.sock:
            self._connection.sock.settimeout(timeout_s)
        self._connection.request(method, path, body, headers)
        response = self._connection.getresponse()
        return Answer(response.status, {name.lower(): value for name, value in response.getheaders()}, response.read())
