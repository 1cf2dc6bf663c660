"""A client for Tallyhost that gives every call of a service, write and change one key.

It repeats each request until the answer is final.
"""

from __future__ import annotations

import contextlib
import datetime
import hashlib
import http.client
import ipaddress
import json
import operator
import os
import random
import selectors
import ssl
import time
import uuid
import warnings
from collections.abc import Iterable, Mapping, Sequence, Sized
from dataclasses import dataclass, fields
from decimal import Decimal
from typing import Any, Literal, Self, SupportsIndex
from urllib.parse import quote, urlencode, urlsplit

__all__ = ["Answer", "Client", "Refused", "TallyhostError", "Unknown", "Written"]

Row = Mapping[str, Any]

_WRITE_TIMEOUT_S = 35.0
_QUERY_TIMEOUT_S = 65.0
_DEPLOY_TIMEOUT_S = 180.0
_GRACE_S = 1.0  # Beyond a call's deadline, after which its node counts as gone.
_PATHS_OF_CALLS = ("/services/", "/v1/query")
_LONGEST_REPEATED_PATH = 4096  # A longer one would count twice towards the limit on the head of a request.
_LARGE_BODY_BYTES = 1 << 20
_SENT_AT_ONCE_BYTES = 1 << 16  # A timeout covers one such part, so a slow line is not taken for silence.
_MOST_OPEN_KEYS = 4096
# For answers that do not say whether to retry, as a node's always do. A gateway may fail after the node has acted.
_PASSING_STATUSES = frozenset((408, 429, *range(500, 600))) - {501, 505}
# A node gives these for what a request says, or for what is recorded under its key, so every attempt gets the same.
_SETTLING_CODES = frozenset(
    ("bad_request", "not_found", "bad_method", "conflict", "expired", "too_large", "unsupported_media_type")
) | {"key_reused", "budget"}


class TallyhostError(Exception):
    pass


class Refused(TallyhostError):
    """A refusal that a retry cannot help."""

    def __init__(self, status: int, code: str, reason: str, detail: str) -> None:
        super().__init__(f"{status} {reason or code}: {detail}")
        self.status, self.code, self.reason, self.detail = status, code, reason, detail

    def __reduce__(self) -> tuple[type[Self], tuple[int, str, str, str], dict[str, Any]]:
        return type(self), (self.status, self.code, self.reason, self.detail), self.__dict__


class _OpenKey(str):
    """The key of an Unknown. Any client that is given it knows that an earlier attempt may have taken effect."""

    __slots__ = ()


class Unknown(TallyhostError):
    """No final answer came in time. The request may have taken effect; repeating it under `key` is safe.

    For a write, `rows` has the rows to repeat it with, since an iterator has been used up.
    """

    def __init__(self, key: str | None, cause: str) -> None:
        super().__init__(f"no final answer; the last attempt ended with {cause}")
        self.key: str | None = None if key is None else _OpenKey(key)
        self.cause = cause
        self.rows: list[Row] | None = None

    def __reduce__(self) -> tuple[type[Self], tuple[str | None, str], dict[str, Any]]:
        return type(self), (self.key, self.cause), self.__dict__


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
    ties: int = 0  # The stale rows that have the stored version, but other values.
    tied: Sequence[str] = ()  # The first ten of those.


def _encode(value: object) -> bytes:
    """A Decimal becomes a bare number with all its digits. The library writes none, so marks stand for its quotes."""
    mark = uuid.uuid4().hex

    def spell(value: object) -> str | int:
        if isinstance(value, Decimal):
            if not value.is_finite():
                raise ValueError(f"cannot send {value}")
            return f"{mark}{value:f}{mark}"
        if isinstance(value, datetime.date):
            return value.isoformat()
        if isinstance(value, uuid.UUID):
            return str(value)
        if isinstance(value, SupportsIndex):  # As numpy's integers are.
            return operator.index(value)
        raise TypeError(f"cannot send a {type(value).__name__}")

    text = json.dumps(value, default=spell, allow_nan=False, separators=(",", ":"))
    return text.replace(f'"{mark}', "").replace(f'{mark}"', "").encode()


def _call_headers(deadline_ms: int | None, receipt: bool) -> dict[str, str]:
    deadline = {} if deadline_ms is None else {"Tallyhost-Deadline-Ms": str(deadline_ms)}
    return {**deadline, **({"Tallyhost-Receipt": "full"} if receipt else {})}


def _spell_key(key: object) -> object:
    """As a row spells it. `str` gives another text for a member of an enum, or a datetime."""
    if key is None:
        raise ValueError("a partition key cannot be None")
    if not isinstance(key, str | int | Decimal | datetime.date):
        return key
    text = _encode(key).decode()
    return json.loads(text) if text.startswith('"') else text


def _table(name: str, rest: str = "", **query: object) -> str:
    given = {option: value for option, value in query.items() if value is not None}
    return f"/v1/tables/{quote(name, safe='')}{rest}" + (f"?{urlencode(given)}" if given else "")


def _is_loopback(host: str) -> bool:
    try:
        return ipaddress.ip_address(host).is_loopback
    except ValueError:
        return host == "localhost"


def _key_or_new(key: str | None) -> str:
    """An empty key is sent, and refused: a new one in its place would let a retry run twice."""
    return uuid.uuid4().hex if key is None else key


def _object_in(answer: Answer) -> dict[str, Any] | None:
    with contextlib.suppress(ValueError):
        if isinstance(found := answer.json(), dict):
            return found
    return None


def _not_from_a_node(answer: Answer) -> Refused:
    return Refused(answer.status, "", "not_a_node", "the answer is not a node's, but perhaps a proxy's; check the URL")


def _is_head_of_a_failure(answer: Answer) -> bool:
    """An answer to HEAD lacks the body in which a node says that its 500 is final."""
    is_head = not answer.body and answer.headers.get("content-length", "0") != "0"
    return is_head and answer.status == 500 and answer.headers.get("content-type") == "application/problem+json"


def _is_final(answer: Answer, field: str | None) -> bool:
    """Raises for a refusal that is final. A service's own 503 is a published result, which a retry only replays.

    A node's success has this field. It is empty for that of a change, and None for a call's.
    """
    if "tallyhost-artifact" in answer.headers:
        return True
    found = _object_in(answer)
    if answer.status < 300:
        if found is None or field is None or not (field in found if field else found.keys() <= {"unheard"}):
            raise _not_from_a_node(answer)
        if not field and "tallyhost-api" not in answer.headers:
            raise _not_from_a_node(answer)
        return True
    problem = found or {}
    if problem.get("retryable", answer.status in _PASSING_STATUSES and not _is_head_of_a_failure(answer)):
        return False
    raise Refused(answer.status, *(str(problem.get(name, "")) for name in ("code", "reason", "detail")))


def _settles(answer: Answer, method: str, is_call: bool) -> bool:
    """Whether a refusal speaks for the earlier attempts under its key too.

    A gateway's does not, nor does a node's that turns the sender away or fails. A call changes no data, and its
    failure is its outcome.
    """
    if method == "HEAD":
        return answer.status not in (401, 403) and answer.headers.get("content-type") == "application/problem+json"
    problem = _object_in(answer) or {}
    if problem.get("retryable") is not False or problem.get("reason") in (None, "path_changed"):
        return False
    return is_call if answer.status == 500 else str(problem.get("code")) in _SETTLING_CODES


def _asked_wait_s(answer: Answer) -> float:
    """After an overload, an early retry only adds to it. Other refusals are best repeated at once, at another node."""
    overloaded = answer.status == 429 or (_object_in(answer) or {}).get("reason") == "overloaded"
    wait_s = answer.headers.get("retry-after", "")
    return int(wait_s) if overloaded and wait_s.isdecimal() else 0


def _has_ended(idle: http.client.HTTPConnection) -> bool:
    """An idle connection has something to read only once the other side has closed it."""
    if idle.sock is None:
        return False
    with selectors.DefaultSelector() as selector:
        selector.register(idle.sock, selectors.EVENT_READ)
        return bool(selector.select(0))


def _exchange(
    connection: http.client.HTTPConnection, method: str, path: str, body: bytes | None, headers: dict[str, str]
) -> Answer:
    if body is not None and len(body) > _SENT_AT_ONCE_BYTES:
        parts = (body[at : at + _SENT_AT_ONCE_BYTES] for at in range(0, len(body), _SENT_AT_ONCE_BYTES))
        connection.request(method, path, parts, {**headers, "Content-Length": str(len(body))})
    else:
        connection.request(method, path, body, headers)
    response = connection.getresponse()
    # The library takes the end of the connection for the end of the head, and of a body without a length.
    if response.status < 200 or (response.length is None and not response.chunked):
        response.close()
        raise http.client.IncompleteRead(b"")
    return Answer(response.status, {name.lower(): value for name, value in response.getheaders()}, response.read())


def _check_deleted(counts: Mapping[str, int], rows: Sequence[Row]) -> None:
    """A row that was sought by its content and not found may well be stored, under other numbers."""
    if counts.get("missing") and any(row.get("_digest") is None for row in rows):
        raise TallyhostError(
            f"{counts['deleted']} rows were deleted, and {counts['missing']} were not found by their content; "
            "pass them as rows() returns them, or give the source that they were inserted with"
        )


class _SpentKeys:
    """The keys of the writes that used an iterator up and then failed. An iterator can outlive its client."""

    def __init__(self) -> None:
        self._keys: set[str] = set()

    def add(self, key: str) -> None:
        if len(self._keys) < _MOST_OPEN_KEYS:
            self._keys.add(key)

    def may_hold(self, key: str) -> bool:
        return key in self._keys or len(self._keys) >= _MOST_OPEN_KEYS


_spent_keys = _SpentKeys()


class Client:
    """Stays with one node until it fails, then tries the next. Threads and forked processes may share one.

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
        if any(url.query or url.fragment or url.username for url in self._urls):
            raise ValueError("a URL may have a host, a port and a path, and nothing else")
        self._ca = ca or os.environ.get("TALLYHOST_CA")
        no_tls = os.environ.get("TALLYHOST_NO_TLS") == "1" if no_tls is None else no_tls
        exposed = any(url.scheme == "http" and not _is_loopback(url.hostname or "") for url in self._urls)
        if exposed and (self._ca or not no_tls):
            raise ValueError("an http URL would get the token in plain text; use https, or no_tls and no authority")
        self._patience_s = patience_s
        self._node = random.randrange(len(self._urls))
        # With their process and node. A request takes one out, so no two ever read from the same.
        self._idle: list[tuple[int, int, http.client.HTTPConnection]] = []
        self._open_keys: dict[tuple[str, str], bytes] = {}  # For each Unknown's path and key, a hash of its body.

    def __getstate__(self) -> dict[str, Any]:
        return {**self.__dict__, "_idle": []}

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
        headers = _call_headers(deadline_ms, receipt)
        route = route.replace("#", "%23")  # A proxy may drop what follows it.
        path = f"/services/{route}".partition("?")[0]
        # A proxy may decode or tidy such a path, which a node can see only by this header.
        if any(part in path for part in ("%", "//", "/.")):
            short = len(path) <= _LONGEST_REPEATED_PATH
            headers["Tallyhost-Path"] = path if short else hashlib.sha256(path.encode()).hexdigest()
        timeout_s = deadline_ms / 1000 + _GRACE_S
        try:
            return self._request(method, f"/services/{route}", None, body, _key_or_new(key), headers, timeout_s)
        except Refused as refusal:
            if refusal.reason != "standby" or key is not None:
                raise
        return self._request(method, f"/services/{route}", None, body, None, headers, timeout_s)

    def query(
        self,
        sql: str,
        params: Sequence[object] = (),
        *,
        key: str | None = None,
        deadline_ms: int | None = None,
        receipt: bool = False,
    ) -> Answer:
        """Asks a question in SQL. It is a call, whose `json()["rows"]` has a dictionary for each row.

        `params` are the values of $1, $2 and so on. It has no key unless you give one, under which its rows are stored.
        Without a deadline it has the longest that the node allows.
        """
        if isinstance(params, (str, bytes, bytearray, Mapping, set, frozenset)):
            raise TypeError(f"params must be a list or a tuple, such as (value,), and not a {type(params).__name__}")
        headers = _call_headers(deadline_ms, receipt)
        timeout_s = _QUERY_TIMEOUT_S if deadline_ms is None else deadline_ms / 1000 + _GRACE_S
        body = {"sql": sql, **({"params": list(params)} if params else {})}
        return self._request("POST", "/v1/query", None, body, key, headers, timeout_s)

    def result(self, call_id: str, *, deadline_ms: int | None = None) -> Answer:
        """A large result on a slow link may need more than the node's default deadline."""
        return self._read_call(call_id, "", None, deadline_ms)

    def receipt(self, call_id: str, *, deadline_ms: int | None = None) -> Any:
        return self._read_call(call_id, "/receipt", "partitions", deadline_ms).json()

    def erase_result(self, call_id: str) -> None:
        """Leaves only its tombstone: its id and its key get 410 from now on."""
        self._request("DELETE", f"/v1/calls/{quote(call_id, safe='')}", "")

    def put_table(self, table: str, schema: Mapping[str, Any], *, key: str | None = None) -> None:
        self._request("PUT", _table(table), "", schema, _key_or_new(key))

    def insert(
        self,
        table: str,
        rows: Iterable[Row],
        *,
        on_conflict: Literal["reject", "skip", "replace", "update", "fill"] = "reject",
        key: str | None = None,
        **options: str | None,
    ) -> Written:
        """Returns once every row is durable. A datetime needs its time zone.

        With "update", a row changes only the columns that it has, and None clears one. With "fill", it sets only those
        that are null in the stored row, which keeps its version. The options are those that refusals name, such as
        decimal_mark="comma".
        """
        answer = self._write(_table(table, "/rows", on_conflict=on_conflict, **options), "inserted", rows, key)
        known = {field.name for field in fields(Written)}  # A later release may count more.
        return Written(**{name: value for name, value in answer.items() if name in known})

    def delete_rows(
        self, table: str, primary_keys: Iterable[Row], *, key: str | None = None, **options: str | None
    ) -> int:
        """In a table without a key, pass rows as rows() returns them, or the whole of an insert with its `source`."""
        return int(self._write(_table(table, "/deletions", **options), "deleted", primary_keys, key)["deleted"])

    def delete_key(self, table: str, partition_key: int | str, *, key: str | None = None) -> int:
        """Deletes every row that has this value of the partition column."""
        path = _table(table, "/rows", key=_spell_key(partition_key))
        return int(self._request("DELETE", path, "deleted", None, _key_or_new(key)).json()["deleted"])

    def rows(self, table: str, partition_key: int | str, *, limit: int = 100_000) -> list[Row]:
        """All rows of one partition key. It is an error if there are more than `limit`."""
        found = self._request("GET", _table(table, "/rows", key=_spell_key(partition_key), limit=limit), "rows").json()
        if found["more"]:
            raise TallyhostError(f"{partition_key!r} has more than {len(found['rows'])} rows")
        return list(found["rows"])

    def deploy(self, service: str, wasm: bytes, *, key: str | None = None) -> int:
        """Returns the number of the live version."""
        path, headers = f"/v1/services/{quote(service, safe='')}", {"Content-Type": "application/wasm"}
        answer = self._request("PUT", path, "version", wasm, _key_or_new(key), headers, _DEPLOY_TIMEOUT_S)
        return int(answer.json()["version"])

    def close(self) -> None:
        """Closes the connections that no request is using."""
        with contextlib.suppress(IndexError):
            while True:
                self._idle.pop()[2].close()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def _read_call(self, call_id: str, part: str, field: str | None, deadline_ms: int | None) -> Answer:
        path = f"/v1/calls/{quote(call_id, safe='')}{part}"
        if deadline_ms is None:
            return self._request("GET", path, field)
        headers = {"Tallyhost-Deadline-Ms": str(deadline_ms)}
        return self._request("GET", path, field, headers=headers, timeout_s=deadline_ms / 1000 + _GRACE_S)

    def _write(self, path: str, field: str, rows: Iterable[Row], key: str | None) -> Any:
        listed = list(rows)
        once_only = not isinstance(rows, Sized)
        if key is not None and once_only and not listed and _spent_keys.may_hold(key):
            raise ValueError("an earlier attempt may have used these rows up; repeat a write with its Unknown's rows")
        key = _key_or_new(key)
        try:
            counts = self._request("POST", path, field, listed, key).json()
        except BaseException as error:
            if once_only and listed:
                _spent_keys.add(key)
            if isinstance(error, Unknown):
                error.rows = listed
            raise
        _check_deleted(counts, listed)
        return counts

    def _request(
        self,
        method: str,
        path: str,
        field: str | None,
        body: object = None,
        key: str | None = None,
        headers: Mapping[str, str] | None = None,
        timeout_s: float = _WRITE_TIMEOUT_S,
    ) -> Answer:
        # Encoded once: a key stands for these exact bytes.
        content = body if body is None or isinstance(body, bytes) else _encode(body)
        sent = {"Authorization": f"Bearer {self._token}", "Content-Type": "application/json", **(headers or {})}
        if key is None:
            return self._until_final(method, path, field, content, sent, timeout_s)
        # If the first attempt never arrived, no node can tell that the repeat has lost its rows.
        earlier = self._open_keys.get((path, key))
        if earlier is not None and earlier != hashlib.sha256(content or b"").digest():
            raise ValueError("this key had another body when its outcome was left open; repeat that body")
        is_open = earlier is not None or isinstance(key, _OpenKey)
        sent["Idempotency-Key"] = key
        try:
            answer = self._until_final(method, path, field, content, sent, timeout_s, is_open=is_open)
        except Unknown:
            if len(self._open_keys) < _MOST_OPEN_KEYS:
                self._open_keys[path, key] = hashlib.sha256(content or b"").digest()
            raise
        self._open_keys.pop((path, key), None)
        return answer

    def _until_final(
        self,
        method: str,
        path: str,
        field: str | None,
        body: bytes | None,
        headers: dict[str, str],
        timeout_s: float,
        *,
        is_open: bool = False,
    ) -> Answer:
        """A key is open once an attempt under it may have reached a node. Only a refusal that settles it ends it."""
        give_up = time.monotonic() + self._patience_s
        pause_s = 0.02
        node = self._node
        untrusted = attempts = 0
        stays = False
        # A frozen node must leave time for another. A write that was only slow goes on there, under its key.
        has_no_deadline = timeout_s in (_WRITE_TIMEOUT_S, _QUERY_TIMEOUT_S, _DEPLOY_TIMEOUT_S)
        hurried = has_no_deadline and len(self._urls) > 1 and 2 * _GRACE_S <= self._patience_s <= timeout_s
        while True:
            asked_s = 0.0
            attempts += 1
            was_open = is_open
            try:
                silence_s = self._patience_s / 2 if hurried and attempts == 1 else timeout_s
                connection = self._connect(node, silence_s)
                is_open = "Idempotency-Key" in headers
                answer = self._attempt(node, connection, method, path, body, headers)
                if _is_final(answer, field):
                    return answer
                cause = f"{answer.status} {answer.body[:300]!r}"
                if (_object_in(answer) or {}).get("reason") == "nodes_lost":  # It may be what has ended them.
                    raise Unknown(headers.get("Idempotency-Key"), cause)
                asked_s = _asked_wait_s(answer)
            except Refused as refusal:
                if not was_open or _settles(answer, method, path.startswith(_PATHS_OF_CALLS)):
                    raise
                cause = repr(refusal)
                self.close()  # A balancer then picks another node.
            except ssl.SSLCertVerificationError as error:
                untrusted += 1
                if untrusted == attempts == len(self._urls):  # So nothing was sent.
                    raise
                cause = repr(error)
                warnings.warn(f"passing over {self._urls[node].netloc}: {error}", stacklevel=1)
            except http.client.InvalidURL:
                raise
            except (OSError, http.client.HTTPException) as error:
                cause = repr(error)
                self.close()  # What ended this connection has mostly ended the idle ones, and each would cost a try.
            # An overloaded node may keep room for a large body for a few seconds, so it gets a second try.
            stays = not stays and asked_s > 0 and len(body or b"") > _LARGE_BODY_BYTES
            if not stays:
                node = self._node = (node + 1) % len(self._urls)
            if time.monotonic() + asked_s + pause_s > give_up:
                raise Unknown(headers.get("Idempotency-Key"), cause)
            time.sleep(asked_s + (min(pause_s, 0.5) if stays else pause_s) * random.uniform(0.5, 1))
            pause_s = min(2 * pause_s, 2)

    def _connection_to(self, node: int) -> http.client.HTTPConnection:
        with contextlib.suppress(IndexError):
            while True:
                process, its_node, connection = self._idle.pop()
                if (process, its_node) == (os.getpid(), node) and not _has_ended(connection):
                    return connection
                connection.close()  # After a fork, only this process's copy of it.
        url = self._urls[node]
        if url.scheme == "https":
            return http.client.HTTPSConnection(url.netloc, context=ssl.create_default_context(cafile=self._ca))
        return http.client.HTTPConnection(url.netloc)

    def _connect(self, node: int, timeout_s: float) -> http.client.HTTPConnection:
        """If this fails, nothing was sent."""
        connection = self._connection_to(node)
        connection.timeout = timeout_s
        try:
            if connection.sock:
                connection.sock.settimeout(timeout_s)
            else:
                connection.connect()
        except BaseException:
            connection.close()
            raise
        return connection

    def _attempt(
        self,
        node: int,
        connection: http.client.HTTPConnection,
        method: str,
        path: str,
        body: bytes | None,
        headers: dict[str, str],
    ) -> Answer:
        try:
            answer = _exchange(connection, method, self._urls[node].path.rstrip("/") + path, body, headers)
        except BaseException:  # Also an interrupt, after which its answer would go to the next request.
            connection.close()
            raise
        if answer.status in _PASSING_STATUSES:
            connection.close()  # A balancer then picks another node.
        self._idle.append((os.getpid(), node, connection))
        return answer
