"""A query is a call like any other, and what is outside the subset is refused by name."""

import datetime
import json
from decimal import Decimal
from pathlib import Path
from typing import Any

import pytest
import tallyhost
from exports import example, run_line
from harness import Cluster, eventually
from small_tables import create_with
from sql_questions import SCHEMA, Twins, ask


@pytest.fixture(scope="module")
def twins(cluster: Cluster) -> Twins:
    return Twins(cluster, "Ledger", seed=1, rows=2000)


def rows_of(cluster: Cluster, sql: str) -> list[dict[str, Any]]:
    response = ask(cluster, sql)
    response.ok()
    return list(json.loads(response.body, parse_float=Decimal)["rows"])


@pytest.mark.smoke
def test_the_manuals_example(cluster: Cluster, tmp_path: Path) -> None:
    types = {"account_id": "int64", "ts": "timestamp", "merchant": "string", "amount": "decimal(12,2)"}
    columns = [{"name": name, "type": kind} for name, kind in types.items()]
    cluster.create_table("payments", {"columns": columns, "partition_by": "account_id", "primary_key": [*types][:2]})
    payments = [
        *[(1, "2026-02-28", "bakery", "-5"), (1, "2026-03-01", "bakery", "10"), (2, "2026-03-02", "bakery", "-2.75")],
        *[(1, "2026-03-09", "kiosk", "4"), (2, "2026-03-09", "kiosk", "-1"), (3, "2026-03-10", "kiosk", "-1.5")],
        (3, "2026-03-31", "garage", "900"),
    ]
    cluster.insert("payments", [dict(zip(types, payment, strict=True)) for payment in payments])
    steps = example("querying.md")
    assert len(steps) == 2
    for line, printed in steps:
        assert run_line(cluster, line, tmp_path) == printed


@pytest.mark.parametrize(
    "sql",
    [
        "select distinct kind, flag from ledger order by 1, 2",
        "select count(*), sum(amount), min(note), avg(price), count(distinct kind) from ledger where id < 0",
        "select count(*), sum(ratio), max(seen) from ledger where false",
        "select kind, count(*) from ledger where account in (1, 2) and account in (2, 3) group by 1 order by 1",
        "select kind from ledger where account = 1.5 group by kind",
        "select l.kind, sum(l.amount) amount from ledger l group by l.kind order by amount desc",
        "select kind, sum(amount) as total, total / count(*) as mean from ledger group by 1 order by 1 offset 1",
        "select amount - amount % 100 as band, count(*) from ledger where band > 0 group by band order by band",
        "SELECT /* a /* nested */ comment */ COUNT(*) -- isn't\n FROM \"Ledger\" WHERE Note IN ('it''s', '--');",
        "select count(*) from ledger where ts::date between date '2026-01-31' - 7 and '2026-02-01' limit all",
        "select count(*) from ledger where ts > date '2026-03-31' - interval '1' month and ts < now()",
        "select count(*) from ledger where amount in (- 1, 1e2, .0, 100.) or ratio in (0.125, -0.0, 1e308)",
        "select ts::date as d, d < '2026-02-01' as old from ledger group by d having d >= '2026-01-05' order by 1",
        "select sum(big), sum(big) * 1000, -sum(big) % 7 from ledger where big > 0",
        "select count(*) from ledger where case when big between -1 and 1 then big * 1000 else 1 end > 0",
        "select kind, count(*) / nullif(0, 0), null / 0 from ledger group by 1 order by 1 fetch first 2 rows only",
        "select account, count(*) from ledger group by 1 having count(*) > 20 and min(amount) < 0 order by 1",
    ],
)
def test_what_random_queries_leave_out(twins: Twins, sql: str) -> None:
    assert twins.compare(sql) != "overflow"


def test_names_types_and_ties(cluster: Cluster) -> None:
    table = create_with(cluster, v="string", x="float64", p="decimal(18,2)")
    values = [("b", 1e100), ("a\0", 1.0), ("a", -1e100), (None, 0.5)]
    cluster.insert(table, [{"k": n, "id": 1, "v": v, "x": x, "p": "9" * 16} for n, (v, x) in enumerate(values)])
    sql = f"select count(*), sum(x), count(distinct V), sum(p) * 1000, max(k) > 2 as ok from {table}"
    assert ask(cluster, sql).body == (
        b'{"columns":[{"name":"count(*)","type":"int64"},{"name":"sum(x)","type":"float64"},'
        b'{"name":"count(DISTINCT v)","type":"int64"},{"name":"column4","type":"decimal(38,2)"},'
        b'{"name":"ok","type":"bool"}],'
        b'"rows":[{"count(*)":4,"sum(x)":1.5,"count(DISTINCT v)":3,"column4":39999999999999996000.00,"ok":true}]}'
    )
    for keys in ("v", "v, id"):
        for rest in ("", "order by count(*) desc limit 4", "order by count(*) limit 4"):
            found = rows_of(cluster, f"select v from {table} group by {keys} {rest}")
            assert [row["v"] for row in found] == ["a", "a\0", "b", None]


REFUSALS = {
    "select sum(*) from ledger": "* in that place",
    "select *": "needs a table",
    "select kind, amount from ledger group by kind": "amount must be in GROUP BY",
    "select count(*) from ledger a, (select a.id) b": "no table in FROM is called 'a'",
    "select count(*) from ledger, ledger": "two tables in FROM",
    "select count(id) from ledger a, ledger b": "fits several columns",
    "select count(*) from ledger where kind = any('refund')": "is not an array",
    "select count(*) from ledger tablesample system (1)": "TABLESAMPLE",
    "with t as (delete from ledger returning id) select * from t": "other than SELECT",
    "select sum(amount) over (groups 1 preceding) from ledger": "GROUPS",
    "select " + "(select " * 100 + "1" + ")" * 100: "64 deep",
    "with a0 as (select 1), "
    + ", ".join(f"a{n + 1} as (select 1 from a{n} x, a{n} y)" for n in range(40))
    + " select * from a40": "too long",
    "explain analyze select 1": "EXPLAIN with options",
    "select skewness(amount) from ledger": "the function skewness",
    "select count(*) from ledger where note = U&'a\\0062'": "a string with U&",
    "select count(*) from ledger where id = $1": "has no value",
    "select count(*) from ledger group by ts at time zone 'Mars'": "not the name of a time zone",
    "select count(*) from ledger group by date_trunc('fortnight', ts)": "the unit 'fortnight'",
    "select sum(amount // 2) from ledger": "the operator //",
    "select sum(note::numeric) from ledger": "without a scale",
    "delete from ledger": "other than SELECT (DELETE)",
    "select count(*) from ledger; drop table ledger": "nothing after its semicolon",
    "": "must start with SELECT",
    "select count(*) from ledger where": "syntax error at end",
    "select count(*) 'n' 'm' from ledger": "syntax error at or near 'n'",
    "select count(*) from ledger where note = 'a": "a string does not close",
    'select count(*) from ledger where note = "a"': "no column 'a'; text goes in single quotes",
    "select count(*) from ledger where note = 1": "a string and an integer",
    "select count(*) from ledger where ts > 'last Tuesday'": "'last Tuesday' is not a time",
    "select count(*) from ledger where amount": "WHERE takes a boolean",
    "select count(*) from ledger where sum(amount) > 0": "cannot stand in WHERE",
    "select max(count(*)) from ledger": "cannot stand in another aggregate",
    "select sum(note) from ledger": "sum takes a number",
    "select count(*) from ledger order by 2": "from 1 to 1",
    "select count(*) from ledger limit -1": "LIMIT must be a whole number",
    "select sum(" + "id+" * 2000 + "1) from ledger": "64 deep",
    "select count(*) from ledger where " + "(" * 4000 + "flag" + ")" * 4000 + " isnull" * 10_000: "too long",
    "select count(*) from ledger where id in (" + "1," * 450_000 + "1)": "too long",
    "select count(*) from ledger where id in (" + "1e0," * 1000 + "1)": "not of the type before IN",
    "select 1 a0, " + ", ".join(f"a{n} * a{n} a{n + 1}" for n in range(60)) + " from ledger": "too long",
}


def test_refusals_name_their_cause(twins: Twins) -> None:
    for sql, cause in REFUSALS.items():
        response = ask(twins.cluster, sql)
        assert (response.status, cause in response.json()["detail"]) == (400, True), (sql[:99], response.body)
    for body in (b"select 1", b"{}", b'{"sql": 1}', b'{"sql": "", "limit": 1}', b'{"sql": ""} 1', b'{"sql": "\xff"}'):
        assert twins.cluster.retrying("POST", "/v1/query", body).json()["reason"] == "bad_body"
    assert ask(twins.cluster, "select count(*) from nothing").json()["reason"] == "unknown_table"
    assert ask(twins.cluster, "select sum(big * big) from ledger").json()["reason"] == "overflow"
    assert "last Tuesday" not in "".join(map(twins.cluster.log, twins.cluster.ids))


def test_it_needs_the_right_to_read(twins: Twins) -> None:
    cluster = twins.cluster

    def token_of(name: str, **rights: list[str]) -> str:
        cluster.retrying("PUT", f"/v1/principals/{name}", rights).ok()
        return str(cluster.retrying("POST", f"/v1/principals/{name}/tokens").ok()["token"])

    sql = "select count(*) as n from ledger"
    reader, stranger = token_of("reader", read=["a", "Ledger"]), token_of("Ledger", call=["*"], write=["*"], read=["L"])
    answer = ask(cluster, sql, token=reader)
    assert answer.ok()["rows"] == [{"n": 2000}]
    assert "rows;desc=2000" in answer.headers["server-timing"]
    assert ask(cluster, sql, token="").status == 401
    for hidden in (sql, "select count(nothing) from ledger", "select count(*) from nothing"):
        assert ask(cluster, hidden, token=stranger).status == 403
    only_a = token_of("only_a", read=["a"])
    cluster.create_table("a", SCHEMA)
    for hidden in (
        "select count(*) from a join ledger using (id)",
        "select count(*) from a where false and id in (select id from public.ledger)",
        "with unused as (select 1 from ledger) select count(*) from a",
        "with ledger as (select id from ledger) select count(*) from ledger",
        "select 1 from a union all select (select max(id) from ledger)",
    ):
        assert ask(cluster, hidden, token=only_a).status == 403
    assert ask(cluster, "with ledger as (select id from a) select * from ledger", token=only_a).ok()["rows"] == []
    eventually(lambda: "audit: POST /v1/query by Ledger: 403" in "".join(map(cluster.log, cluster.ids)), "an audit")
    assert cluster.call("(sql)/", {"sql": sql}, token=stranger).status == 404
    assert cluster.retrying("GET", f"/v1/calls/{answer.headers['tallyhost-call-id']}", token=stranger).status == 404


def test_keys_receipts_and_the_python_client(cluster: Cluster) -> None:
    table = create_with(cluster, v="decimal(4,2)")
    sql = f"select sum(v) as total from {table}"
    with tallyhost.Client(cluster.url(), cluster.token) as client:
        client.insert(table, [{"k": 1, "id": 1, "v": "0.10"}])
        first = client.query(sql, key="once", receipt=True, deadline_ms=10_000)
        client.insert(table, [{"k": 2, "id": 1, "v": "0.20"}])
        again = client.query(sql, key="once", deadline_ms=10_000)
        assert (again.replayed, again.body) == (True, first.body)
        assert client.result(first.call_id).json()["rows"] == [{"total": Decimal("0.10")}]
        assert sum(partition["rows"] for partition in client.receipt(first.call_id)["partitions"]) == 1
        assert client.query(sql, deadline_ms=10_000).json()["rows"] == [{"total": Decimal("0.30")}]
    assert ask(cluster, sql + " limit 1", headers={"Idempotency-Key": "once"}).json()["code"] == "key_reused"


def test_parameters_are_values_and_never_sql(twins: Twins) -> None:
    def rows(sql: str, *params: object) -> Any:
        return client.query(sql, params, deadline_ms=10_000).json()["rows"]

    with tallyhost.Client(twins.cluster.url(), twins.cluster.token) as client:
        values = ["it's $2; --", Decimal("-12345678901234567890.10"), 2**63, True, None]
        assert [*rows("select $1 a, $2 b, $3 c, $4 d, $5 e", *values)[0].values()] == values
        count = "select count(*) from ledger where "
        for sql, params, written in (
            ("ts >= $1 and kind = $2", [datetime.date(2026, 1, 9), "refund"], "ts >= '2026-01-09' and kind = 'refund'"),
            ("account in ($1, 3, $2) and amount > -$1", [1, 2], "account in (1, 2, 3) and amount > -1"),
            ("account in ($1, $2)", [1, None], "account = 1"),
            (
                "kind = any($1) and shop <> all($2)",
                [["refund", "x"], [-5, 0]],
                "kind = 'refund' and shop not in (-5, 0)",
            ),
            ("score <> all($1)", [[]], "true"),
        ):
            assert rows(count + sql, *params) == rows(count + written) != [{"count(*)": 0}]
        assert len(rows("select id from ledger limit $1", 3)) == 3
    for params in (b"{}", b"[{}]", b"[[[1]]]", b"[[null]]", b"[nul]", b"[1,]", b'[1], "params": [1]', b"[1x]", b"[-]"):
        body = b'{"sql": "select $1", "params": %s}' % params
        assert twins.cluster.retrying("POST", "/v1/query", body).status == 400, params
    many = {"sql": "select 1 where 'a' in (" + "$1, " * 1000 + "$1)", "params": ["x" * 500_000]}
    assert "too long" in twins.cluster.retrying("POST", "/v1/query", many).json()["detail"]


def test_rows_are_stored_only_under_a_key(twins: Twins) -> None:
    cluster = twins.cluster
    for sql in ("select * from ledger", "select * from (select note from ledger limit 3) v union all select 'x'"):
        listed = ask(cluster, sql, headers={"Tallyhost-Receipt": "full"})
        call = f"/v1/calls/{listed.headers['tallyhost-call-id']}"
        assert listed.ok()["rows"]
        assert cluster.retrying("GET", call).json()["reason"] == "rows_not_stored"
        assert cluster.retrying("GET", call + "/receipt").ok()["partitions"]
        kept = ask(cluster, sql, headers={"Idempotency-Key": sql})
        assert (
            cluster.retrying("GET", f"/v1/calls/{kept.headers['tallyhost-call-id']}").body == kept.body == listed.body
        )


def test_a_list_of_keys_visits_only_their_partitions(twins: Twins) -> None:
    sql = "select count(*) from ledger where account in (1) and amount > 0"
    printed = twins.cluster.cli("query", sql, "--explain", "--deadline-ms=10000").stdout
    assert "over 1 partitions" in printed
