"""Writing, deleting and reading rows over HTTP."""

import json
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from decimal import Decimal

import pytest
import tallyhost
from harness import PATIENCE_S, eventually

SCHEMA = {
    "columns": [
        {"name": "account", "type": "int64"},
        {"name": "id", "type": "int64"},
        {"name": "ts", "type": "timestamp"},
        {"name": "amount", "type": "decimal(18,2)", "nullable": True},
    ],
    "partition_by": "account",
    "order_by": "ts",
    "primary_key": ["account", "id"],
}
CSV = {"Content-Type": "text/csv"}


def row(account, number, amount=1):
    return {"account": account, "id": number, "ts": f"2026-01-01T00:00:{number % 60:02}Z", "amount": amount}


class Table:
    def __init__(self, cluster, name, schema=SCHEMA):
        self.cluster, self.name, self.path = cluster, name, f"/v1/tables/{name}"
        cluster.create_table(name, schema)

    def post(self, body, query="", **options):
        return self.cluster.retrying("POST", f"{self.path}/rows?{query}", body, **options)

    def rows(self, key, **options):
        response = self.cluster.retrying("GET", f"{self.path}/rows?key={key}", **options)
        response.ok()
        return json.loads(response.body, parse_float=Decimal)["rows"]


@pytest.fixture
def table(cluster, request):
    return Table(cluster, request.node.originalname[:60])


@pytest.mark.smoke
def test_rows_come_back_in_order_from_any_node(cluster, table):
    assert table.post([row(7, 2), row(8, 1), row(7, 1)]).ok() == {"inserted": 3, "duplicates": 0}
    assert table.post([row(7, 2), row(7, 3)]).ok() == {"inserted": 1, "duplicates": 1}
    for node in cluster.ids:
        assert table.rows(7, node=node) == [row(7, 1), row(7, 2), row(7, 3)]
    limited = cluster.retrying("GET", f"{table.path}/rows?key=7&limit=2").ok()
    assert (limited["rows"], limited["more"]) == ([row(7, 1), row(7, 2)], True)
    assert table.rows(9) == []


def test_I2_large_ids_and_decimals_are_exact(table):
    ids = [2**53 + 1, 2**63 - 1, -(2**63)]
    for key in ids:
        text = f'{{"account":{key},"id":{key},"ts":"2200-01-01T05:30:00+05:30","amount":9999999999999999.99}}'
        assert table.post(text, headers={"Content-Type": "application/x-ndjson"}).ok()["inserted"] == 1
        same = f"\ufeffid,account,ts,amount\r\n{key},{key},2200-01-01,9999999999999999.99\r\n"
        assert table.post(same, headers=CSV).ok()["duplicates"] == 1
        amount = Decimal("9999999999999999.99")
        assert table.rows(key) == [{"account": key, "id": key, "ts": "2200-01-01T00:00:00Z", "amount": amount}]


def test_I1_a_bad_row_stores_nothing(table):
    body = "account,id,ts\n" + "".join(f"{n},1,2026-01-01\n" for n in range(50)) + "50,1,1767225600000\n"
    refusal = table.post(body, headers=CSV)
    assert refusal.status == 400
    assert refusal.json()["detail"].startswith("line 52, column ts: '1767225600000' is a number")
    assert table.post(body, "epoch=ms", headers=CSV).ok() == {"inserted": 51, "duplicates": 0}
    assert table.rows(50)[0]["ts"] == "2026-01-01T00:00:00Z"


def test_times_without_an_offset_need_their_zone(table):
    local = [{**row(1, 1), "ts": "2026-07-01 12:00"}]
    assert "timezone=" in table.post(local).json()["detail"]
    table.post(local, "timezone=Europe/Paris").ok()
    assert table.rows(1)[0]["ts"] == "2026-07-01T10:00:00Z"


def test_bad_requests_are_refused(cluster, table):
    assert table.post("a,b\n", headers={"Content-Type": "text/plain"}).status == 415
    assert table.post("x", headers={**CSV, "Content-Encoding": "gzip"}).status == 415
    assert table.post([row(1, 1)], "on_conflict=merge").status == 400
    assert table.post([row(1, 1)], "onconflict=skip").status == 400
    assert cluster.retrying("POST", "/v1/tables/absent/rows", [row(1, 1)]).status == 404
    assert cluster.retrying("DELETE", f"{table.path}/rows").status == 400
    assert cluster.retrying("GET", f"{table.path}/rows?key=seven").status == 400
    assert table.rows(1) == []


def test_a_row_delete_that_lacks_its_last_segment_does_not_drop_the_table(cluster, table):
    table.post([row(1, 1)]).ok()
    assert cluster.retrying("DELETE", f"{table.path}?key=3").status == 400
    assert cluster.retrying("DELETE", table.path, [row(1, 1)]).status == 400
    assert len(table.rows(1)) == 1


def test_a_conflict_names_its_rows_and_says_what_was_stored(table):
    table.post([row(1, 1)]).ok()
    body = [row(1, 2), row(1, 1, amount=5), *(row(account, 1) for account in range(2, 40))]
    refusal = table.post(body)
    stored = sum(len(table.rows(account)) for account in range(2, 40))
    assert refusal.status == 409
    assert "(account=1, id=1)" in refusal.json()["detail"]
    assert f"all {len(body) - stored} sent" in refusal.json()["detail"]
    assert f"stored: {stored}," in refusal.json()["detail"]
    assert table.rows(1) == [row(1, 1)]

    assert table.post(body, "on_conflict=skip").ok()["skipped"] == 1
    assert table.rows(1) == [row(1, 1), row(1, 2)]
    assert table.post(body, "on_conflict=replace").ok()["replaced"] == 1
    assert table.rows(1) == [row(1, 1, amount=5), row(1, 2)]


def test_deletes_by_primary_key_and_by_partition_key(cluster, table):
    table.post([row(account, number) for account in (1, 2, 3) for number in (1, 2, 3)]).ok()
    deletions = f"{table.path}/deletions"
    assert cluster.retrying("POST", deletions, "id,account\n1,1\n2,2\n9,9\n", headers=CSV).ok() == {"deleted": 2}
    assert cluster.retrying("POST", deletions, [row(1, 3, amount=99)]).ok() == {"deleted": 1}
    assert cluster.retrying("POST", deletions, [{"account": 2}]).status == 400
    assert cluster.retrying("DELETE", f"{table.path}/rows?key=3").ok() == {"deleted": 3}
    assert [table.rows(account) for account in (1, 2, 3)] == [[row(1, 2)], [row(2, 1), row(2, 3)], []]


def test_text_keys_can_be_read_and_deleted(cluster):
    columns = [{"name": "who", "type": "string"}, {"name": 'o"k', "type": "bool"}, {"name": "x", "type": "float64"}]
    table = Table(cluster, "text_keys", {"columns": columns, "partition_by": "who", "primary_key": ["who"]})
    rows = [{"who": who, 'o"k': True, "x": 0.5} for who in ("a b&\u00e9\n", "")]
    table.post(rows).ok()
    assert table.rows("a%20b%26%C3%A9%0A") + table.rows("") == rows
    assert cluster.retrying("POST", f"{table.path}/deletions", rows[:1]).ok() == {"deleted": 1}
    assert cluster.retrying("DELETE", f"{table.path}/rows?key=").ok() == {"deleted": 1}


def test_a_keyed_write_applies_once(cluster, table):
    keyed = {"Idempotency-Key": "batch-1"}
    first = table.post([row(1, 1), row(2, 1)], headers=keyed, node=1).ok()
    cluster.retrying("DELETE", f"{table.path}/rows?key=1").ok()
    assert table.post([row(1, 1), row(2, 1)], headers=keyed, node=2).ok() == first
    assert table.rows(1) == []
    for account in range(3, 20):
        assert table.post([row(account, 1)], headers=keyed).json()["code"] == "key_reused"
        assert table.rows(account) == []


def test_a_body_without_rows_holds_its_key_like_any_other(table):
    used, empty = {"Idempotency-Key": "used"}, {"Idempotency-Key": "empty"}
    table.post([row(1, 1)], headers=used).ok()
    assert table.post([], headers=used).json()["code"] == "key_reused"
    for _ in range(2):
        assert table.post([], headers=empty).ok() == {"inserted": 0, "duplicates": 0}
    assert table.post([row(2, 1)], headers=empty).json()["code"] == "key_reused"


def test_a_column_can_be_added(cluster, table):
    table.post([row(1, 1)]).ok()
    wider = {**SCHEMA, "columns": [*SCHEMA["columns"], {"name": "note", "type": "string", "nullable": True}]}
    cluster.create_table(table.name, wider)
    table.post([{**row(1, 2), "note": "new"}], node=2).ok()
    assert table.post([row(1, 1)], node=3).ok()["duplicates"] == 1
    assert [each["note"] for each in table.rows(1)] == [None, "new"]
    assert cluster.retrying("GET", table.path).ok() == wider
    assert cluster.retrying("PUT", table.path, SCHEMA).status == 409


def test_a_node_that_missed_changes_of_tables_reads_right_or_refuses_while_the_catalog_is_down(start_cluster):
    cluster = start_cluster(nodes=5, partitions=20, replicas=1)
    status = cluster.status()
    keepers = status["catalog"]["replicas"]
    stale, holder = [node for node in cluster.ids if node not in keepers][:2]
    widened, remade = Table(cluster, "widened"), Table(cluster, "remade")
    keys = (
        key for key in range(1000) if cluster.retrying("GET", f"{widened.path}/rows?key={key}").ok()["node"] == holder
    )
    key = next(keys)
    cluster.cli("drain", stale)
    cluster.stop(stale)
    wider = {**SCHEMA, "columns": [*SCHEMA["columns"], {"name": "note", "type": "string", "nullable": True}]}
    cluster.create_table(widened.name, wider)
    widened.post([{**row(key, 1), "note": "new"}]).ok()
    cluster.retrying("DELETE", remade.path).ok()
    cluster.create_table(remade.name, SCHEMA)

    cluster.kill(*keepers)
    cluster.start(stale)
    assert widened.rows(key, node=stale)[0]["note"] == "new"
    assert cluster.request("GET", f"{remade.path}/rows?key={key}", node=stale).status in (200, 503)


def test_retention_drops_old_rows(start_cluster):
    cluster = start_cluster(limits={"expire_rows_interval": "200ms"})
    table = Table(cluster, "kept")
    recent = {**row(1, 2), "ts": time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime())}
    table.post([{**row(1, 1), "ts": "2001-01-01"}, recent]).ok()
    cluster.create_table("kept", {**SCHEMA, "retention_s": 86400})
    eventually(lambda: table.rows(1) == [recent], "the old row to go")


def test_U5_a_node_with_an_old_catalog_writes_into_the_new_table(start_cluster):
    cluster = start_cluster(gateways=1)
    gateway = cluster.ids[-1]
    table = Table(cluster, "reborn")
    for number in range(1, 4):
        table.post([row(1, 0)], node=gateway).ok()
        cluster.pause(gateway)
        cluster.retrying("DELETE", table.path).ok()
        cluster.create_table(table.name, SCHEMA)
        # The request is waiting in the socket when the node wakes.
        with cluster.queued(gateway, "POST", f"{table.path}/rows", [row(1, number)]) as answer:
            cluster.resume(gateway)
            response = answer()
        if response.retryable:
            response = table.post([row(1, number)], node=gateway)
        response.ok()
        assert table.rows(1) == [row(1, number)]


def test_a_read_holds_every_acknowledged_write_across_a_failover(start_cluster):
    cluster = start_cluster()
    table = Table(cluster, "fenced")
    table.post([row(1, 1)]).ok()
    leader = cluster.retrying("GET", f"{table.path}/rows?key=1").ok()["node"]
    cluster.pause(leader)
    table.post([row(1, 2)]).ok()
    with cluster.queued(leader, "GET", f"{table.path}/rows?key=1") as answer:
        cluster.resume(leader)
        response = answer()
    assert response.retryable or response.ok()["rows"] == [row(1, 1), row(1, 2)]
    assert table.rows(1, node=leader) == [row(1, 1), row(1, 2)]


def test_writes_beyond_the_room_are_refused_and_can_be_sent_again(start_cluster):
    cluster = start_cluster(limits={"write_bodies_bytes": "16KiB"})
    table = Table(cluster, "full")
    cluster.pause(2)
    cluster.pause(3)
    with cluster.queued(1, "POST", f"{table.path}/rows", [row(1, 1)]) as held:
        headers = {"Tallyhost-Deadline-Ms": "50"}
        eventually(
            lambda: (
                cluster.request("POST", f"{table.path}/rows", [row(1, 2)], headers=headers).json()["reason"]
                == "overloaded"
            )
        )
        cluster.resume(2)
        cluster.resume(3)
        assert held().status in (200, 503)
    table.post([row(1, 1), row(1, 2)]).ok()
    assert table.rows(1) == [row(1, 1), row(1, 2)]


def test_keyed_replaces_and_deletes_count_exactly_while_nodes_fail(start_cluster):
    cluster = start_cluster()
    table = Table(cluster, "churn")
    urls, accounts = [cluster.url(node) for node in cluster.ids], range(40)
    rounds, stop = [], threading.Event()

    def churn():
        with tallyhost.Client(urls, cluster.token, patience_s=PATIENCE_S) as client:
            while not stop.is_set():
                first, second = ([row(account, 1, 2 * len(rounds) + step) for account in accounts] for step in (0, 1))
                assert client.insert("churn", first).inserted == len(accounts)
                assert client.insert("churn", second, on_conflict="replace").replaced == len(accounts)
                assert client.rows("churn", 0) == second[:1]
                assert client.delete_key("churn", 0) == 1
                assert client.delete_rows("churn", second) == len(accounts) - 1
                rounds.append(None)

    def await_rounds():
        wanted = len(rounds) + 3
        eventually(lambda: churning.done() or len(rounds) >= wanted, "writes to go on")

    with ThreadPoolExecutor() as pool:
        churning = pool.submit(churn)
        try:
            for node in cluster.ids:
                await_rounds()
                cluster.kill(node)
                await_rounds()
                if node == 2:
                    cluster.wipe(node)
                cluster.start(node)
                cluster.await_healthy()
        finally:
            stop.set()
        churning.result()
    assert [table.rows(account) for account in accounts] == [[]] * len(accounts)
