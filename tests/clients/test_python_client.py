"""clients/python, against a real cluster and against a server that misbehaves on cue."""

import datetime
import json
import uuid
from decimal import Decimal

import numpy as np
import pytest
import tallyhost
from harness import RISK_SERVICE, ROOT
from traffic import ALL_TIME, activity_row

PROBLEM = {"Content-Type": "application/problem+json"}
PUBLISHED = {"Tallyhost-Artifact": "a"}


def test_retries_repeat_one_key_and_stop_at_a_published_result(scripted):
    own = (503, {"Tallyhost-Artifact": "a", **PROBLEM}, {"retryable": True})
    scripted.script = [None, (504, PROBLEM, {"retryable": True}), (502, {}, ""), own, (200, PUBLISHED, 1)]
    client = tallyhost.Client(scripted.url, "token")
    assert client.call("s/r", {"a": 1}).status == 503
    assert scripted.seen[0][0] and scripted.seen == [scripted.seen[0]] * 4
    client.call("s/r", {"a": 1})
    assert scripted.seen[4][0] != scripted.seen[0][0]


def test_only_an_overload_is_waited_out(scripted, monkeypatch):
    pauses_s = []
    monkeypatch.setattr(tallyhost.time, "sleep", pauses_s.append)
    headers = {"Retry-After": "3", **PROBLEM}
    scripted.script = [(503, headers, {"retryable": True, "reason": why}) for why in ("no_leader", "overloaded")]
    scripted.script.append((200, PUBLISHED, 1))
    assert tallyhost.Client(scripted.url, "token").call("s/r", {}).status == 200
    assert [int(pause_s) for pause_s in pauses_s] == [0, 3]


def test_a_final_refusal_is_raised_and_an_open_outcome_keeps_its_key(scripted):
    scripted.script = [(500, PROBLEM, {"retryable": False, "reason": "function_trapped"}), None]
    with pytest.raises(tallyhost.Refused, match="function_trapped"):
        tallyhost.Client(scripted.url, "token").call("s/r", {})
    with pytest.raises(tallyhost.Unknown) as unknown:
        tallyhost.Client(scripted.url, "token", patience_s=0).insert("t", [])
    assert unknown.value.key == scripted.seen[1][0]


def test_a_uuid_and_numpys_integers_are_sent_exactly(scripted):
    scripted.script = [(200, PUBLISHED, 1)]
    body = {"id": uuid.UUID(int=7), "large": np.int64(2**63 - 1), "small": np.int32(-5)}
    tallyhost.Client(scripted.url, "token").call("s/r", body)
    assert json.loads(scripted.seen[0][1]) == {"id": str(body["id"]), "large": 2**63 - 1, "small": -5}


def test_a_proxys_redirect_is_no_answer(scripted):
    scripted.script = [(302, {"Location": "/login"}, {})]
    with pytest.raises(tallyhost.Refused, match="302"):
        tallyhost.Client(scripted.url, "token").call("s/r", {})


def test_an_empty_key_is_not_replaced(scripted):
    scripted.script = [(400, PROBLEM, {"retryable": False, "reason": "bad_key"})]
    with pytest.raises(tallyhost.Refused, match="bad_key"):
        tallyhost.Client(scripted.url, "token").call("s/r", {}, key="")
    assert scripted.seen == [("", b"{}")]


def test_a5_the_token_leaves_loopback_in_plain_text_only_when_asked(scripted):
    tallyhost.Client(scripted.url, "token", ca="ca.pem")
    exposed = scripted.url.replace("127.0.0.1", "0.0.0.0")
    for options in ({}, {"ca": "ca.pem"}, {"ca": "ca.pem", "no_tls": True}):
        with pytest.raises(ValueError, match="plain text"):
            tallyhost.Client(exposed, "token", **options)
    tallyhost.Client(exposed, "token", no_tls=True)


def test_a5_an_empty_token_does_not_take_that_of_the_environment(scripted, monkeypatch):
    monkeypatch.setenv("TALLYHOST_TOKEN", "admin")
    tallyhost.Client(scripted.url)
    with pytest.raises(ValueError, match="a token"):
        tallyhost.Client(scripted.url, token="")


def test_the_main_job_goes_on_while_nodes_fail(start_cluster):
    cluster = start_cluster()
    with tallyhost.Client([cluster.url(node) for node in cluster.ids], cluster.token) as client:
        client.put_table("activity", json.loads((ROOT / "examples/risk/activity.json").read_text()))
        assert client.deploy("risk", RISK_SERVICE.read_bytes()) == 1
        first = client.call("risk/summary", ALL_TIME, key="first", receipt=True)
        for node in cluster.ids:
            cluster.kill(node)
            assert client.insert("activity", map(activity_row, range(node * 50, node * 50 + 50))).inserted == 50
            assert client.call("risk/summary", ALL_TIME).json()["count"] == node * 50
            cluster.start(node)
            cluster.await_healthy()
        again = client.call("risk/summary", ALL_TIME, key="first", receipt=True)
        assert again.replayed and again.body == first.body == client.result(first.call_id).body
        assert len(client.receipt(first.call_id)["partitions"]) == 12


def test_values_are_exact(cluster):
    types = {"id": "int64", "at": "timestamp", "amount": "decimal(18,3)"}
    columns = [{"name": name, "type": kind} for name, kind in types.items()]
    at = datetime.datetime(2200, 1, 1, tzinfo=datetime.UTC)
    rows = [
        {"id": 2**63 - n, "at": at, "amount": Decimal(text)} for n, text in ((1, "999999999999999.999"), (2, "1.234"))
    ]
    with tallyhost.Client(cluster.url(), cluster.token) as client:
        client.put_table("exact", {"columns": columns, "partition_by": "id", "primary_key": ["id"]})
        assert client.insert("exact", rows) == tallyhost.Written(inserted=2, duplicates=0)
        for row in rows:
            assert client.rows("exact", row["id"]) == [{**row, "at": "2200-01-01T00:00:00Z"}]
        with pytest.raises(tallyhost.Refused, match="no offset"):
            client.insert("exact", [{**rows[0], "at": at.replace(tzinfo=None)}])
        assert client.delete_rows("exact", rows[:1]) == client.delete_key("exact", rows[1]["id"]) == 1
