"""Asks each route of examples/payments/desk of a local cluster and of DuckDB, and compares their answers and times."""

import argparse
import contextlib
import http.client
import json
import os
import signal
import statistics
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from datetime import UTC, datetime, timedelta
from decimal import Decimal
from pathlib import Path
from typing import Any, NamedTuple
from urllib.parse import urlsplit

import duckdb

ROOT = Path(__file__).resolve().parent.parent
TABLES = ("payments", "merchants", "fx")
END = datetime(2027, 1, 8, tzinfo=UTC)
PEER_REPEATS = 3
# 90 days of payments, with a card for every ten and a merchant for every fifty. Merchants follow Zipf's law, and one in
# fifty has ten times the usual disputes.
LEDGER = """
SET timezone = 'UTC';
CREATE MACRO u(i, salt) AS (hash(i::VARCHAR || salt) % 1000000007) / 1000000007.0;
CREATE MACRO id(prefix, i) AS
  prefix || translate(substr(to_base64(unhex(md5(prefix || i::VARCHAR))), 1, 15), '+/', 'xy');
CREATE MACRO pick(choices, chance) AS choices[1 + floor(chance * len(choices))::INT];
CREATE TABLE m AS SELECT i, id('acct_1', i) AS merchant_id,
  pick([5411, 5812, 5814, 5999, 4121, 5732, 7995, 5967, 4511, 7011, 5541, 5311, 5912, 4899, 5734, 6051],
       u(i, 'm')) AS mcc,
  pick(['US', 'US', 'US', 'GB', 'DE', 'FR', 'JP', 'CA', 'AU', 'BR', 'IN', 'NL'], u(i, 'c')) AS country,
  'cat_' || floor(u(i, 'k') * 30)::INT AS category, if(u(i, 'b') < .02, .04, .004) AS disputes
  FROM range({rows} // 50) t(i);
CREATE TABLE merchants AS SELECT merchant_id, mcc, country, category FROM m;
CREATE TABLE fx AS SELECT currency, TIMESTAMPTZ '2026-10-10' + to_days(d::INT) AS "day",
  (rate * (1 + .02 * sin(d / 7)))::DECIMAL(12, 6) AS usd
  FROM range(95) t(d), (VALUES ('USD', 1), ('GBP', 1.27), ('EUR', 1.08), ('JPY', .0067), ('CAD', .73), ('AUD', .66),
                               ('BRL', .19), ('INR', .012)) v(currency, rate);
CREATE TABLE payments AS SELECT md5(p.i::VARCHAR)::UUID::VARCHAR AS payment_id, id('card_1', card) AS card_id,
  merchant_id, TIMESTAMPTZ '2026-10-10' + to_microseconds((p.i * gap_us + floor(u(p.i, 't') * gap_us))::BIGINT) AS ts,
  round(exp(1 + 5 * u(p.i, 'a')), 2)::DECIMAL(18, 2) AS amount,
  CASE country WHEN 'US' THEN 'USD' WHEN 'GB' THEN 'GBP' WHEN 'JP' THEN 'JPY' WHEN 'CA' THEN 'CAD'
    WHEN 'AU' THEN 'AUD' WHEN 'BR' THEN 'BRL' WHEN 'IN' THEN 'INR' ELSE 'EUR' END AS currency,
  CASE WHEN u(p.i, 's') < disputes THEN 'disputed' WHEN u(p.i, 's') < .07 THEN 'refunded'
    WHEN u(p.i, 's') < .15 THEN 'declined' ELSE 'captured' END AS status,
  mcc, country, id('dev_', (card * 0.8)::BIGINT + floor(u(p.i, 'd') * 1.2)::INT) AS device_id,
  '10.' || (hash(card) % 40) || '.' || (hash(card + 1) % 256) || '.' || (hash(card + 2) % 256) AS ip,
  1::BIGINT AS "version"
  FROM (SELECT i, 7776000000000 // {rows} AS gap_us, floor({rows} // 10 * pow(u(i, 'card'), 1.5))::BIGINT AS card,
          (floor(exp(u(i, 'mer') * ln({rows} // 50 / 20 + 1)) * 20) - 20)::BIGINT AS shop FROM range({rows}) t(i)) p
  JOIN m ON m.i = p.shop ORDER BY p.i;
"""
# `w` is the payments of the call's 30 days.
QUERIES = {
    "mcc": "SELECT mcc, sum(amount) FROM w GROUP BY 1 ORDER BY 1",
    "series": """SELECT strftime(d, '%Y-%m-%d'), s
        FROM (SELECT (ts AT TIME ZONE 'America/New_York')::DATE AS d, sum(amount) AS s FROM w GROUP BY 1) ORDER BY 1""",
    "category": "SELECT category, sum(amount) FROM w JOIN merchants USING (merchant_id) GROUP BY 1 ORDER BY 1",
    "usd": """SELECT sum(amount::DECIMAL(30, 2) * usd) FROM w JOIN fx
        ON fx.currency = w.currency AND epoch_us(fx.day) // 86400000000 = epoch_us(ts) // 86400000000""",
    "top": "SELECT merchant_id, sum(amount) FROM w GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 20",
    "bottom": "SELECT merchant_id, sum(amount) FROM w GROUP BY 1 ORDER BY 2, 1 LIMIT 20",
    "movers": """SELECT merchant_id, sum(if(ts >= TIMESTAMPTZ '{to}' - INTERVAL 7 DAY, amount, -amount)) FROM w
        WHERE ts >= TIMESTAMPTZ '{to}' - INTERVAL 14 DAY GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 20""",
    "rate": """SELECT merchant_id, count(*) AS n, countif(status = 'disputed') AS bad FROM w
        GROUP BY 1 HAVING n >= 100 ORDER BY bad / n DESC, 1 LIMIT 20""",
    "per-country": """SELECT country, merchant_id, sum(amount) AS s FROM w GROUP BY 1, 2
        QUALIFY row_number() OVER (PARTITION BY country ORDER BY s DESC, merchant_id) <= 20 ORDER BY 1, 3 DESC, 2""",
    "cards": "SELECT merchant_id, count(DISTINCT card_id) FROM w GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 20",
    "velocity": """SELECT count(ts), coalesce(sum(amount), 0) FROM (VALUES (1), (24), (2160)) v(hours)
        LEFT JOIN (FROM payments WHERE merchant_id = '{merchant}' AND ts < '{to}')
        ON ts >= TIMESTAMPTZ '{to}' - to_hours(hours) GROUP BY hours ORDER BY hours""",
    "drill": """SELECT epoch_us(ts), payment_id, card_id, amount FROM w WHERE merchant_id = '{key}'
        ORDER BY ts DESC LIMIT 20""",
}

Rows = list[tuple[Any, ...]]


class Timed(NamedTuple):
    rows: Rows
    wall_ms: float


def arguments_of(route: str, step: int, merchant: str) -> dict[str, str]:
    """The window moves on by a second with each call."""
    to = END - timedelta(seconds=1000 - step)
    if route == "velocity":
        return {"to": to.isoformat(), "merchant": merchant}
    period = {"from": (to - timedelta(days=30)).isoformat(), "to": to.isoformat()}
    return period | {"key": merchant} if route == "drill" else period


def rows_of(route: str, answer: Any) -> Rows:
    objects = answer if isinstance(answer, list) else answer.values() if route == "velocity" else [answer]
    for each in objects if route == "drill" else ():
        each["ts"] = (datetime.fromisoformat(each["ts"]) - datetime.fromtimestamp(0, UTC)) // timedelta(microseconds=1)
    return [tuple(each.values()) for each in objects]


class Desk:
    """The example service on a local cluster, under the default caps."""

    def __init__(self, args: argparse.Namespace, folder: Path) -> None:
        self.args, self.folder = args, folder

    def cli(self, *arguments: object) -> None:
        command = [self.args.build / "bin/tallyhost", *arguments, "--dir", self.folder]
        subprocess.run(list(map(str, command)), check=True, stdout=sys.stderr)

    @contextlib.contextmanager
    def running(self, db: duckdb.DuckDBPyConnection) -> Iterator[None]:
        is_new = not (self.folder / "cluster.json").exists()
        shape = ("--nodes", self.args.nodes, "--partitions", 24, "--base-port", self.args.base_port)
        try:
            self.cli("cluster", "up", *shape, *(f"--set={limit}" for limit in self.args.set))
            for table in TABLES if is_new else ():
                rows = self.folder / f"{table}.parquet"
                db.execute(f"COPY {table} TO '{rows}'")
                self.cli("table", "put", table, ROOT / f"examples/payments/desk/tables/{table}.json")
                self.cli("load", table, rows)
                rows.unlink()
            self.cli("deploy", self.args.build / "services/desk.wasm")
            yield
        finally:
            self.cli("cluster", "down")

    def ask(self, route: str, arguments: dict[str, str]) -> Timed:
        cluster = json.loads((self.folder / "cluster.json").read_text())
        headers = {"Authorization": f"Bearer {cluster['token']}", "Tallyhost-Deadline-Ms": "60000"}
        with contextlib.closing(http.client.HTTPConnection(urlsplit(cluster["nodes"][0]["url"]).netloc)) as connection:
            began = time.perf_counter()
            connection.request("POST", f"/services/desk/{route}", json.dumps(arguments), headers)
            response = connection.getresponse()
            body, wall_ms = response.read(), 1000 * (time.perf_counter() - began)
        rows = rows_of(route, json.loads(body, parse_float=Decimal)) if response.status == 200 else [(body,)]
        return Timed(rows, wall_ms)


def ask_peer(db: duckdb.DuckDBPyConnection, route: str, arguments: dict[str, str]) -> Timed:
    window = "WITH w AS (FROM payments WHERE ts >= '{from}' AND ts < '{to}') " if "from" in arguments else ""
    began = time.perf_counter()
    rows = db.sql((window + QUERIES[route]).format(**arguments)).fetchall()
    return Timed(rows, 1000 * (time.perf_counter() - began))


def compare(desk: Desk, db: duckdb.DuckDBPyConnection, route: str, merchant: str) -> bool:
    """Prints the route's line. The first answer is checked, and the last few."""
    asked = [arguments_of(route, step, merchant) for step in range(desk.args.calls)]
    ours = []
    for arguments in asked:
        ours.append(desk.ask(route, arguments))
        time.sleep(desk.args.pause_s)
    peers = {step: ask_peer(db, route, asked[step]) for step in range(1 - PEER_REPEATS, 1)}
    wrong = [
        f"{ours[step].rows[:2]} for {peer.rows[:2]}" for step, peer in peers.items() if ours[step].rows != peer.rows
    ]
    warm_ms = statistics.median(each.wall_ms for each in ours[len(ours) // 2 :])
    peer_ms = statistics.median(each.wall_ms for each in peers.values())
    figures = f"{ours[0].wall_ms:,.0f} | {warm_ms:,.1f} | {peer_ms:,.0f} | {peer_ms / warm_ms:.1f}"
    print(f"| `{route}` | {figures} | {f'DIFFERENT: {wrong[0]}' if wrong else 'equal'} |", flush=True)
    return not wrong


def main() -> int:
    parser = argparse.ArgumentParser(prog="bench/questions", description=__doc__)
    parser.add_argument("routes", nargs="*", metavar="ROUTE", help=f"some of {', '.join(QUERIES)}")
    parser.add_argument("--rows", type=int, default=10_000_000, help="payments")
    parser.add_argument("--nodes", type=int, default=3)
    parser.add_argument("--calls", type=int, default=16, help=f"of each route; at least {PEER_REPEATS}")
    parser.add_argument("--pause-s", type=float, default=0.3, help="between calls")
    parser.add_argument("--set", action="append", default=[], metavar="LIMIT=VALUE", help="as for `cluster up`")
    parser.add_argument("--base-port", type=int, default=8100)
    parser.add_argument("--build", type=Path, default=ROOT / "build", help="the build folder to measure")
    parser.add_argument(
        "--dir", type=Path, help="keep the loaded cluster here; its next run's first calls are not cold"
    )
    args = parser.parse_args()
    if not set(args.routes) <= set(QUERIES) or args.calls < PEER_REPEATS:
        parser.error("see --help for the routes and the number of calls")
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    db = duckdb.connect(config={"threads": len(os.sched_getaffinity(0))})
    db.execute(LEDGER.format(rows=args.rows))
    [(merchant,)] = db.sql(
        "SELECT merchant_id FROM payments GROUP BY 1 ORDER BY count(*) DESC, 1 LIMIT 1 OFFSET 100"
    ).fetchall()
    with tempfile.TemporaryDirectory(prefix="tallybench-") as scratch:
        desk = Desk(args, args.dir or Path(scratch) / "cluster")
        with desk.running(db):
            print("| Route | Cold, ms | Warm, ms | DuckDB, ms | DuckDB / warm | Answers |\n|---|---|---|---|---|---|")
            equal = [compare(desk, db, route, merchant) for route in args.routes or QUERIES]
    return 0 if all(equal) else 1


if __name__ == "__main__":
    sys.exit(main())
