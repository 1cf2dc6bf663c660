"""A stand-in for a cluster: the table and the risk service in DuckDB's SQL, behind HTTP ports that can misbehave."""

import io
import json
import ssl
import threading
from datetime import datetime
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import duckdb
import pyarrow.csv

TYPES = {"int64": "BIGINT", "int32": "INT", "timestamp": "TIMESTAMPTZ", "string": "TEXT"}
FILTERS = {
    "from": "ts >= ?",
    "to": "ts < ?",
    "min_amount": "amount >= ?",
    "min_risk": "risk_score >= ?",
    "country": "country = ?",
    "merchant": "merchant_id = ?",
}


def read_rows(body):
    return pyarrow.csv.read_csv(io.BytesIO(body))


def keys_of(rows):
    return list(zip(rows["account_id"].to_pylist(), rows["txn_id"].to_pylist(), strict=True))


class Ledger:
    def __init__(self):
        self.database = duckdb.connect(config={"threads": 2})
        self.stored, self.keys, self.types = set(), set(), {}

    def create(self, schema):
        self.types = {column["name"]: TYPES[column["type"]] for column in schema["columns"]}
        self.database.execute(f"CREATE TABLE IF NOT EXISTS activity ({', '.join(map(' '.join, self.types.items()))})")

    def insert(self, body):
        rows, fresh = read_rows(body), {}
        for at, key in enumerate(keys_of(rows)):
            if key not in self.keys:
                fresh[key] = at
        self.store(rows, fresh)
        return {"inserted": len(fresh), "duplicates": len(rows) - len(fresh)}

    def replace(self, body):
        rows, known = read_rows(body), self.delete(body)["deleted"]
        self.store(rows, {key: at for at, key in enumerate(keys_of(rows))})
        return {"inserted": len(set(keys_of(rows))) - known, "replaced": len(rows) - len(set(keys_of(rows))) + known}

    def delete(self, body):
        rows = read_rows(body)
        self.keys.difference_update(keys_of(rows))
        self.database.register("gone", rows)
        query = "DELETE FROM activity a USING gone g WHERE a.account_id = g.account_id AND a.txn_id = g.txn_id"
        return {"deleted": self.database.execute(query).fetchone()[0]}

    def store(self, rows, places):
        self.keys.update(places)
        self.stored.update(txn_id for _, txn_id in places)
        self.database.from_arrow(rows.take(pyarrow.array(places.values(), "int64"))).insert_into("activity")

    def query(self, sql):
        result = self.database.execute(sql)
        names = [column[0] for column in result.description]
        return {"rows": [dict(zip(names, row, strict=True)) for row in result.fetchall()]}

    def answer(self, route, args):
        args |= {name: datetime.fromisoformat(args[name]) for name in ("from", "to")}
        middle = args["from"]
        if route == "movers":
            args["from"] -= args["to"] - middle
        used = [name for name in FILTERS if name in args]
        rows = "activity WHERE " + " AND ".join(FILTERS[name] for name in used)
        if "accounts" in args:
            ids, types = json.dumps(args["accounts"]), json.dumps([self.types["account_id"]])
            rows += f" AND account_id IN (SELECT unnest(from_json('{ids}', '{types}')))"

        def select(query):
            return self.database.execute(query, [args[name] for name in used]).fetchall()

        if route == "summary":
            kinds = select(f"SELECT kind, count(*), sum(amount), min(amount), max(amount) FROM {rows} GROUP BY 1")
            return {
                "count": sum(kind[1] for kind in kinds),
                "sum": sum(kind[2] for kind in kinds),
                "min": min((kind[3] for kind in kinds), default=None),
                "max": max((kind[4] for kind in kinds), default=None),
                "by_kind": {kind[0]: {"count": kind[1], "sum": kind[2]} for kind in kinds},
            }
        if route == "chargeback-rates":
            top = select(
                f"SELECT merchant_id, count(*) AS n, count(*) FILTER (kind = 'chargeback') AS bad FROM {rows} "
                f"GROUP BY 1 HAVING n >= {args['min_count']} ORDER BY bad / n DESC, 1 LIMIT {args['k']}"
            )
            return {"top": [dict(zip(("merchant_id", "count", "chargebacks"), row, strict=True)) for row in top]}
        if route == "top-merchants-by-country":
            lists = {}
            for row in select(f"SELECT country, merchant_id, sum(amount) FROM {rows} GROUP BY 1, 2 ORDER BY 3 DESC, 2"):
                lists.setdefault(row[0], []).append({"merchant_id": row[1], "sum": row[2]})
            return {country: entries[: args["k"]] for country, entries in lists.items()}
        key = "account_id" if route in ("top-accounts", "velocity") else "merchant_id"
        name, value = {
            "movers": ("change", f"sum(if(ts < '{middle}', -amount, amount))"),
            "widest-merchants": ("accounts", "count(DISTINCT account_id)"),
        }.get(route, ("sum", "sum(amount)"))
        order = "ASC" if route == "bottom-merchants" else "DESC"
        if route == "velocity":
            frame = f"ORDER BY epoch_us(ts) RANGE BETWEEN CURRENT ROW AND {args['window_s'] * 10**6 - 1} FOLLOWING"
            rows = f"(SELECT account_id, count(*) OVER (PARTITION BY account_id {frame}) AS n FROM {rows})"
            name, value = "peak", "max(n)"
        top = select(f"SELECT {key}, {value} FROM {rows} GROUP BY 1 ORDER BY 2 {order}, 1 LIMIT {args['k']}")
        return {"top": [{key: row[0], name: row[1]} for row in top]}


class Handler(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True

    def do_POST(self):
        cluster, body = self.server.cluster, self.rfile.read(int(self.headers["Content-Length"]))
        key, fault = self.headers["Idempotency-Key"], self.server.fault
        is_call = self.path.startswith("/services/")
        if is_call:
            cluster.attempts.append((key, self.server.server_port))
        if self.headers["Authorization"] != "Bearer secret":
            self.reply(401, {"code": "unauthenticated", "reason": "token", "retryable": False})
        elif is_call and fault == "refuse":
            self.reply(503, {"code": "unavailable", "reason": "overloaded", "retryable": True})
        elif is_call and fault in ("break", "hang"):
            if fault == "hang":
                cluster.stopped.wait()
            self.close_connection = True
        else:
            with cluster.lock:
                replayed = key in cluster.results
                result = cluster.serve(self.path, key, body)
            self.reply(200, result, replayed)

    do_PUT = do_POST

    def reply(self, status, value, replayed=False):
        body = json.dumps(value).encode()
        self.send_response(status)
        self.send_header("Content-Length", str(len(body)))
        if replayed:
            self.send_header("Idempotent-Replayed", "true")
        self.end_headers()
        self.wfile.write(body)

    def log_message(self, *_):
        pass


class Server(ThreadingHTTPServer):
    request_queue_size = 512


class MockCluster:
    def __init__(self, certificate=None):
        self.ledger, self.lock, self.stopped = Ledger(), threading.Lock(), threading.Event()
        self.results, self.attempts = {}, []
        self.tamper = lambda answer: answer
        self.loses_writes = self.loses_replaces = self.loses_deletes = False
        self.nodes = [Server(("127.0.0.1", 0), Handler) for _ in range(2)]
        self.urls = ",".join(f"http{'s' if certificate else ''}://127.0.0.1:{n.server_port}" for n in self.nodes)
        for node in self.nodes:
            node.cluster, node.fault = self, None
            if certificate:
                context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
                context.load_cert_chain(*certificate)
                node.socket = context.wrap_socket(node.socket, server_side=True)
            threading.Thread(target=node.serve_forever, args=(0.02,), daemon=True).start()

    def serve(self, path, key, body):
        if path.endswith("=replace"):
            return {"replaced": body.count(b"\n") - 1} if self.loses_replaces else self.ledger.replace(body)
        if path.endswith("/deletions"):
            return {"deleted": body.count(b"\n") - 1} if self.loses_deletes else self.ledger.delete(body)
        if "/rows" in path:
            return {"inserted": body.count(b"\n") - 1} if self.loses_writes else self.ledger.insert(body)
        if path == "/v1/tables/activity":
            self.ledger.create(json.loads(body))
        if key and key not in self.results:
            route, args = path.rsplit("/", 1)[1], json.loads(body)
            answer = self.ledger.query(args["sql"]) if route == "query" else self.ledger.answer(route, args)
            self.results[key] = self.tamper(answer)
        return self.results.get(key, {})

    def close(self):
        self.stopped.set()
        for node in self.nodes:
            node.shutdown()
            node.server_close()
