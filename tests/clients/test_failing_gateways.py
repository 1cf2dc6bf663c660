"""A gateway that fails may already have passed the request on, so the clients repeat it under its key."""

import json
from typing import Any

import pytest
import tallyhost as python
from harness import tallyhost
from test_clients_under_faults import always, reply, server

STATUSES = [500, 507, 520, 524]


@pytest.mark.parametrize("status", STATUSES)
def test_a_write_that_a_gateway_fails_keeps_its_key(status: int) -> None:
    with always(reply(status, "<h1>Error</h1>")) as url, pytest.raises(python.Unknown) as raised:
        python.Client(url, "t", patience_s=0.1).insert("t", [{"id": 1}], key="mine")
    assert (raised.value.key, raised.value.rows) == ("mine", [{"id": 1}])


@pytest.mark.parametrize("status", STATUSES)
def test_a_command_repeats_under_its_key_what_a_gateway_has_failed(status: int) -> None:
    def answer(request: Any) -> bytes:
        request.body()
        keys.append(request.headers["Idempotency-Key"])
        return reply(status, '{"message": "Error"}') if len(keys) == 1 else reply(200, "{}", "Tallyhost-Api: 1")

    keys: list[str] = []
    with server(answer) as url:
        tallyhost("table", "drop", "t", "--yes", f"--url={url}", "--token=t")
    assert keys[0] and keys == [keys[0]] * 2


def test_a_nodes_own_failure_stays_final() -> None:
    with always(reply(500, json.dumps({"reason": "broken_disk", "detail": "Why.", "retryable": False}))) as url:
        assert tallyhost("table", "drop", "t", "--yes", f"--url={url}", "--token=t", check=False, timeout=30).returncode
        with pytest.raises(python.Refused):
            python.Client(url, "t").insert("t", [{"id": 1}])


def test_a_stored_result_is_read_under_the_deadline_that_is_asked_for() -> None:
    def answer(request: Any) -> bytes:
        body = json.dumps({"partitions": request.headers["Tallyhost-Deadline-Ms"]})
        return reply(200, body, "Tallyhost-Artifact: a")

    with server(answer) as url, python.Client(url, "t") as client:
        assert client.result("1", deadline_ms=9000).json() == {"partitions": "9000"}
        assert client.receipt("1", deadline_ms=9000) == {"partitions": "9000"}
        assert client.result("1").json() == {"partitions": None}


def test_no_client_repeats_a_call_that_may_have_ended_nodes() -> None:
    def answer(request: Any) -> bytes:
        bodies.append(request.body())
        if len(bodies) > 1:
            return reply(400, json.dumps({"reason": "repeated", "retryable": False}))
        return reply(
            503, json.dumps({"code": "unavailable", "reason": "nodes_lost", "detail": "Two.", "retryable": True})
        )

    bodies: list[bytes] = []
    with server(answer) as url:
        assert tallyhost("query", "select 1", f"--url={url}", "--token=t", check=False).returncode
        assert len(bodies) == 1
        bodies.clear()
        with pytest.raises(python.Unknown, match="nodes_lost"):
            python.Client(url, "t").query("select 1")
