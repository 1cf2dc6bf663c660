"""Times small and large answers through PostgreSQL's protocol, over HTTP, and from PostgreSQL itself.

A time runs until the client has all bytes, and is the median of runs that take turns. Every answer is then compared
with PostgreSQL's. Each run asks for other rows.
"""

import argparse
import contextlib
import http.client
import json
import statistics
import sys
import tempfile
import time
from collections.abc import Callable
from datetime import datetime
from decimal import Decimal
from pathlib import Path
from typing import Any

import psycopg
from harness import Cluster, connect
from psycopg.adapt import Transformer
from servers import Postgres

SCHEMA = {
    "columns": [
        {"name": name, "type": kind}
        for name, kind in map(
            str.split,
            ["card int64", "id int64", "ts timestamp", "merchant string", "amount decimal(12,2)", "score float64"],
        )
    ],
    "partition_by": "card",
    "order_by": "ts",
    "primary_key": ["card", "id"],
}
PAYMENTS = """create table payments as
    select (n * 7919 % 50000)::int8 as card, n as id, timestamptz '2026-01-01 00:00Z' + n * interval '1.001 s' as ts,
           'merchant-' || hashint8(n) % 2500 as merchant,
           (abs(hashint8(n + 1)) % 100000 / 100.0)::numeric(12,2) as amount,
           abs(hashint8(n + 2)) % 1000 / 1000::float8 as score
    from generate_series(1::int8, {rows}) n;
    create index on payments (card); create index on payments (ts); analyze"""
DAY = "timestamptz '2026-01-02 00:00Z'"
WINDOW = f"ts >= {DAY} + interval '{{start}} s' and ts < {DAY} + interval '{{end}} s'"
# With the seconds of their windows, and how often each is run.
CASES = {
    "`select 1`": ("select {start} as one", 0, 300),
    "one card's 20 rows": ("select * from payments where card = {start}", 0, 300),
    "a day's total": (f"select count(*) as n, sum(amount) as total from payments where {WINDOW}", 86_400, 40),
    "1,000 rows": (f"select * from payments where {WINDOW}", 1001, 100),
    "100,000 rows": (f"select * from payments where {WINDOW}", 100_100, 7),
}

Rows = list[tuple[Any, ...]]
Ask = Callable[[str], Callable[[], Rows]]  # It returns once it has the bytes, and decodes them on demand.


def through(connection: psycopg.Connection, *, binary: bool) -> Ask:
    def ask(sql: str) -> Callable[[], Rows]:
        result = connection.pgconn.exec_params(sql.encode(), None, result_format=int(binary))
        assert not result.error_message, result.error_message

        def rows() -> Rows:
            (loader := Transformer(connection)).set_pgresult(result)
            return loader.load_rows(0, result.ntuples, tuple)

        return rows

    return ask


def over_http(connection: http.client.HTTPConnection, token: str) -> Ask:
    readers = {"ts": datetime.fromisoformat, "score": float}

    def ask(sql: str) -> Callable[[], Rows]:
        connection.request("POST", "/v1/query", json.dumps({"sql": sql}), {"Authorization": f"Bearer {token}"})
        body = connection.getresponse().read()
        return lambda: [
            tuple(readers.get(name, lambda same: same)(cell) for name, cell in row.items())
            for row in json.loads(body, parse_float=Decimal)["rows"]
        ]

    return ask


def compare(ways: dict[str, Ask], template: str, seconds: int, runs: int) -> list[float]:
    times_ms: dict[str, list[float]] = {name: [] for name in ways}
    for turn, name in enumerate([*ways] * runs):
        sql = template.format(start=31 * turn, end=31 * turn + seconds)
        began = time.perf_counter()
        rows = ways[name](sql)
        times_ms[name].append(1000 * (time.perf_counter() - began))
        expected = sorted(ways["PostgreSQL, binary"](sql)())
        assert expected and sorted(rows()) == expected, f"{name} gives other rows for {sql}"
    return [statistics.median(each) for each in times_ms.values()]


def main() -> None:
    parser = argparse.ArgumentParser(prog="bench/protocol", description=__doc__)
    parser.add_argument("--rows", type=int, default=1_000_000)
    parser.add_argument("--nodes", type=int, default=3)
    parser.add_argument("--cores", type=int, default=2, help="of each node")
    args = parser.parse_args()
    with contextlib.ExitStack() as stack:
        folder = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        server = stack.enter_context(contextlib.closing(Postgres()))
        cluster = stack.enter_context(contextlib.closing(Cluster(folder / "cluster")))
        cluster.up(nodes=args.nodes, partitions=12, cores=args.cores).create_table("payments", SCHEMA)
        server.run(PAYMENTS.format(rows=args.rows) + f";\n\\copy payments to '{folder}/rows.csv' csv header")
        print(cluster.cli("load", "payments", folder / "rows.csv").stdout, file=sys.stderr)
        options = "-c timezone=UTC -c datestyle=ISO -c extra_float_digits=1"
        theirs = stack.enter_context(psycopg.connect(server.url, options=options))
        ours = stack.enter_context(psycopg.connect(cluster.pg_url(), user="admin", password=cluster.token))
        ways = {
            "text": through(ours, binary=False),
            "binary": through(ours, binary=True),
            "HTTP": over_http(stack.enter_context(contextlib.closing(connect(cluster.url()))), cluster.token),
            "PostgreSQL, text": through(theirs, binary=False),
            "PostgreSQL, binary": through(theirs, binary=True),
        }
        print(f"| Milliseconds | {' | '.join(ways)} |\n|{'---|' * (1 + len(ways))}")
        for title, case in CASES.items():
            print(f"| {title} | {' | '.join(f'{one:.3g}' for one in compare(ways, *case))} |", flush=True)


if __name__ == "__main__":
    main()
