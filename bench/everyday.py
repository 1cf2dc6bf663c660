"""Times each feature through HTTP, the commands and the Python client, small and large, beside DuckDB or a floor."""

import argparse
import itertools
import json
import shutil
import signal
import subprocess
import tempfile
import time
from collections.abc import Callable
from functools import partial
from pathlib import Path
from typing import Any

from everyday_trial import DEADLINE_MS, ROOT, WAYS, Trial

DESK = ROOT / "examples/payments/desk"
REPEATS = 9
FILE_ROWS = 4000  # of a small file
TIME = "strftime(make_timestamp(1767225600000000 + i % $rows * (7776000000000 // $rows)), '%Y-%m-%dT%H:%M:%S.%fZ')"
# A quarter of a year, with random ids, and few merchants that have most of the rows.
PAYMENTS = f"""SELECT md5(i::VARCHAR)::UUID::VARCHAR AS payment_id, 'card_' || hash(i, 1) % ($rows // 40) AS card_id,
    'shop_' || pow($rows // 20, hash(i, 2) % 100000 / 100000)::INT AS merchant_id, {TIME} AS ts,
    (hash(i, 3) % 50000 / 100)::DECIMAL(18, 2) AS amount, ['EUR', 'GBP', 'USD'][1 + i % 3] AS currency,
    CASE WHEN hash(i, 4) % 50 = 0 THEN 'disputed' ELSE 'settled' END AS status, (5000 + hash(i, 5) % 90)::INT AS mcc,
    ['FR', 'DE', 'GB', 'US', 'BR'][1 + i % 5] AS country, 'device_' || hash(i, 6) % ($rows // 30) AS device_id,
    concat_ws('.', 10, hash(i, 7) % 256, hash(i, 8) % 256, i % 256) AS ip, 1 AS version FROM {{}} t(i)"""
MERCHANTS = """SELECT 'shop_' || i AS merchant_id, 5000 AS mcc, 'FR' AS country, 'category ' || i % 30 AS category
    FROM range($rows // 20 + 1) t(i)"""
# No column is a key, and the texts are long and need quotes.
REQUESTS = f"""SELECT 'user ' || hash(i) % 5000 AS visitor, {TIME} AS ts, hash(i, 1) % 99999 / 77 AS took_ms,
    '/search?q="' || md5((i % 9999)::VARCHAR) || '", página ' || i % 7 AS url,
    repeat('Mozilla/5.0 (X11; Linux x86_64), ', 1 + i % 6) AS browser FROM range($rows) t(i)"""
FORMATS = {
    "csv.gz": "FORMAT csv",
    "csv.zst": "FORMAT csv",
    "ndjson": "FORMAT json",
    "json": "FORMAT json, ARRAY true",
    "parquet": "FORMAT parquet",
    "csv": "FORMAT csv",
}
PERIOD = {"from": "2026-01-01T00:00:00Z", "to": "2026-04-01T00:00:00Z"}
BY_CATEGORY = "select category, sum(amount) from payments left join merchants using (merchant_id) group by 1"
TOP = "select merchant_id, sum(amount) as total from payments group by 1 order by 2 desc, 1 limit 20"
# Each route with its further arguments, and the same question in SQL.
CALLS: dict[str, tuple[dict[str, str], str]] = {
    "top": ({}, TOP),
    "rate": ({}, "select merchant_id, avg((status = 'disputed')::int) from payments group by 1 having count(*) >= 100"),
    "cards": ({}, "select merchant_id, count(distinct card_id) from payments group by 1 order by 2 desc limit 20"),
    "drill": ({"key": "shop_77"}, "from payments where merchant_id = 'shop_77' order by ts desc limit 20"),
    "category": ({}, BY_CATEGORY),
}
QUERIES = {
    "a count": "select count(*) from payments",
    "15 groups": "select country, currency, count(*), sum(amount) from payments where amount > 100 group by 1, 2",
    "a top": TOP,
    "`like`": "select status, count(*) from payments where ip like '10.7%.1' group by 1",
    "a distinct count": "select country, count(distinct mcc) from payments group by 1",
    "a group for each card": "select card_id, sum(amount) from payments group by 1",
}


def expect(what: str, found: object, wanted: object) -> None:
    if found != wanted:
        raise SystemExit(f"{what}: {str(found)[:300]} is not {str(wanted)[:300]}")


def ask(trial: Trial, sql: str) -> list[Any]:
    return [tuple(row.values()) for row in trial.client.query(sql, deadline_ms=DEADLINE_MS).json()["rows"]]


def expect_the_peers_payments(trial: Trial) -> None:
    sql = "select status, count(*), sum(amount), sum(version) from payments group by 1 order by 1"
    expect("the payments", ask(trial, sql), trial.sql(sql))


def time_load(trial: Trial, name: str, table: str, path: Path) -> None:
    files = path / f"*{next(path.iterdir()).suffix}" if path.is_dir() else path
    trial.time(name, command=partial(trial.run, "load", table, path))
    trial.settle()
    trial.time(name, peer=partial(trial.sql, f"CREATE OR REPLACE TABLE {table} AS FROM '{files}'"))


def fill(trial: Trial) -> None:
    for table in ("payments", "merchants", "fx"):
        trial.run("table", "put", table, DESK / f"tables/{table}.json")
    time_load(trial, "Load csv", "payments", trial.write_file(PAYMENTS.format("range($rows)"), "payments.csv"))
    trial.sql("ALTER TABLE payments ALTER amount TYPE DECIMAL(18, 2); CHECKPOINT")
    time_load(trial, "Load a reference table, a 20th", "merchants", trial.write_file(MERCHANTS, "merchants.csv"))


def time_loads(trial: Trial) -> None:
    file = trial.folder / "payments.csv"
    trial.time("Load the same file again", command=partial(trial.run, "load", "payments", file))
    trial.time(
        "Propose a schema",
        command=partial(trial.run, "load", "--propose-schema", file, local=True),
        peer=partial(trial.sql, f"FROM sniff_csv('{file}', sample_size = -1)"),
    )
    for suffix in [suffix for suffix in FORMATS if suffix != "csv"]:
        file = trial.write_file(PAYMENTS.format("range($rows)"), f"payments.{suffix}", FORMATS[suffix])
        trial.run("table", "put", "scratch", DESK / "tables/payments.json")
        time_load(trial, f"Load {suffix}", "scratch", file)
        trial.time(
            "Drop a full table",
            command=partial(trial.run, "table", "drop", "scratch", "--yes"),
            peer=partial(trial.sql, "DROP TABLE scratch"),
        )
        file.unlink()
    folder = trial.folder / "parts"
    for first in range(0, trial.rows, FILE_ROWS):
        rows = f"range({first}, least({first + FILE_ROWS}, $rows))"
        trial.write_file(PAYMENTS.format(rows), f"parts/{first:09}.parquet", FORMATS["parquet"])
    trial.run("table", "put", "scratch", DESK / "tables/payments.json")
    time_load(trial, "Load a folder of small Parquet files", "scratch", folder)
    trial.run("table", "drop", "scratch", "--yes")
    shutil.rmtree(folder)


def follow(trial: Trial, folder: Path) -> None:
    with trial.start("follow", "requests", folder) as follower:
        try:
            while sum(source["position"] for source in sources(trial)) < trial.rows:
                if follower.poll() is not None:
                    raise SystemExit(f"follow failed: {follower.communicate()[1]}")
                time.sleep(0.02)
        finally:
            follower.terminate()


def sources(trial: Trial) -> list[Any]:
    listed = json.loads(trial.request("GET", "/v1/tables/requests/sources"))["sources"]
    return [source for source in listed if not source.get("followed")]


def time_sources(trial: Trial) -> None:
    """A table without a key, from one file and from many."""
    file, schema, folder = (
        trial.write_file(REQUESTS, "requests.csv"),
        trial.folder / "schema.json",
        trial.folder / "logs",
    )
    schema.write_text(trial.run("load", "--propose-schema", file, local=True))
    folder.mkdir()
    with file.open() as lines:
        header = next(lines)
        for number, part in enumerate(itertools.batched(lines, FILE_ROWS)):
            (folder / f"{number:05}.csv").write_text(header + "".join(part))

    def time_list() -> None:
        trial.time(
            "List the sources",
            REPEATS,
            http=partial(trial.request, "GET", "/v1/tables/requests/sources"),
            command=partial(trial.run, "source", "list", "requests"),
        )

    def one_file() -> None:
        time_load(trial, "Load csv without a key", "requests", file)
        with file.open("a") as grown:
            grown.write("user 1,2026-04-01T00:00:00Z,1.5,/,curl\n")
        trial.time(
            "Load it again with one more line",
            command=partial(trial.run, "load", "requests", file),
            peer=partial(subprocess.run, ["cksum", file], stdout=subprocess.DEVNULL, check=True),
        )
        trial.time("Delete that source", command=partial(trial.run, "table", "delete", "requests", "--source", file))

    def many_files() -> None:
        time_load(trial, "Load a folder of small files", "requests", folder)
        time_list()

    def followed() -> None:
        trial.time("Follow that folder", command=partial(follow, trial, folder))

    for step, rows in ((one_file, 0), (many_files, trial.rows), (followed, trial.rows)):
        trial.run("table", "put", "requests", schema)
        step()
        expect(step.__name__, ask(trial, "select count(*) from requests"), [(rows,)])
        trial.run("table", "drop", "requests", "--yes")
    trial.sql("DROP TABLE requests")
    shutil.rmtree(folder)
    file.unlink()


def time_write(trial: Trial, name: str, size: int, columns: str, statement: str, on_conflict: Any) -> None:
    """Each interface gets `size` rows of its own, and the peer all of them. Without `on_conflict` they are deleted."""
    path = "/v1/tables/payments/" + (f"rows?on_conflict={on_conflict}" if on_conflict else "deletions")
    flags = [] if on_conflict == "reject" else [f"--on-conflict={on_conflict}"]
    command = ["load", "payments", *flags] if on_conflict else ["table", "delete", "payments", "--rows"]
    send: Callable[..., object] = trial.client.delete_rows
    if on_conflict:
        send = partial(trial.client.insert, on_conflict=on_conflict)
    for turn, way in enumerate(("http", "command", "python")):
        first = trial.rows + 3 * size + turn * size
        query = f"SELECT {columns} FROM ({PAYMENTS.format(f'range({first}, {first + size})')})"
        file = trial.write_file(query, f"{on_conflict}-{first}.csv")
        values = trial.sql(query)
        rows = [dict(zip((column[0] for column in trial.duck.description), row, strict=True)) for row in values]
        actions: dict[str, Callable[[], object]] = {
            "http": partial(trial.request, "POST", path, file.read_bytes(), "text/csv"),
            "command": partial(trial.run, *command, file),
            "python": partial(send, "payments", rows),
        }
        trial.settle()
        trial.time(name, 1, **{way: actions[way]})
        trial.time(name, peer=partial(trial.sql, statement.format(f"'{file}' changes")))
        file.unlink()


def time_writes(trial: Trial) -> None:
    same = "payments.card_id = changes.card_id AND payments.payment_id = changes.payment_id"
    update = f"UPDATE payments SET status = changes.status, version = changes.version FROM {{}} WHERE {same}"
    for what, size in (("one row", 1), ("a 20th", trial.rows // 20)):
        write = partial(time_write, trial)
        write(f"Insert {what}", size, "*", "INSERT INTO payments FROM {}", "reject")
        write(f"Update {what}", size, "card_id, payment_id, 'held' AS status, 2 AS version", update, "update")
        write(f"Replace {what}", size, "* REPLACE ('refunded' AS status, 3 AS version)", update, "replace")
        expect_the_peers_payments(trial)
        write(f"Delete {what}", size, "card_id, payment_id", f"DELETE FROM payments USING {{}} WHERE {same}", None)
    trial.settle()
    trial.time(
        "Read one key",
        REPEATS,
        http=partial(trial.request, "GET", "/v1/tables/payments/rows?key=card_1"),
        command=partial(trial.run, "table", "rows", "payments", "--key", "card_1"),
        python=partial(trial.client.rows, "payments", "card_1"),
        peer=partial(trial.sql, "SELECT * REPLACE (ts::VARCHAR AS ts) FROM payments WHERE card_id = 'card_1'"),
    )
    trial.time(
        "Delete one key",
        http=partial(trial.request, "DELETE", "/v1/tables/payments/rows?key=card_1"),
        command=partial(trial.run, "table", "delete", "payments", "--key", "card_2"),
        python=partial(trial.client.delete_key, "payments", "card_3"),
        peer=partial(trial.sql, "DELETE FROM payments WHERE card_id IN ('card_1', 'card_2', 'card_3')"),
    )
    trial.time("Purge", command=partial(trial.run, "table", "purge", "payments"))
    expect_the_peers_payments(trial)


def time_large_keys(trial: Trial) -> None:
    rows = PAYMENTS.format("range(least($rows // 20, 50000))")
    file = trial.write_file(f"SELECT * REPLACE ('whale' AS card_id) FROM ({rows})", "whale.csv")
    trial.time("Load a key with a 20th", command=partial(trial.run, "load", "payments", file))
    trial.settle()
    trial.time(
        "Read that key",
        3,
        http=partial(trial.request, "GET", "/v1/tables/payments/rows?key=whale&limit=50000"),
        command=partial(trial.run, "table", "rows", "payments", "--key", "whale", "--limit", 50_000),
        python=partial(trial.client.rows, "payments", "whale"),
        peer=partial(trial.sql, "SELECT * REPLACE (ts::VARCHAR AS ts) FROM payments LIMIT least($rows // 20, 50000)"),
    )
    trial.time("Delete that key", command=partial(trial.run, "table", "delete", "payments", "--key", "whale"))


def time_question(trial: Trial, name: str, **ways: Callable[[], object]) -> None:
    trial.settle()
    trial.time(f"{name}, first", http=ways["http"])
    trial.time(name, REPEATS, **ways)


def time_calls(trial: Trial) -> None:
    trial.run("deploy", trial.args.build / "services/desk.wasm")
    for route, (more, sql) in CALLS.items():
        body = PERIOD | more
        time_question(
            trial,
            f"Call `{route}`",
            http=partial(trial.request, "POST", f"/services/desk/{route}", body),
            command=partial(trial.run, "call", f"desk/{route}", json.dumps(body), "--deadline-ms", DEADLINE_MS),
            python=partial(trial.client.call, f"desk/{route}", body, deadline_ms=DEADLINE_MS),
            peer=partial(trial.sql, f"SELECT COLUMNS(*)::VARCHAR FROM ({sql})"),
        )
    labels = itertools.count()

    def relabel_and_call() -> None:
        row = {"merchant_id": "shop_1", "mcc": 5000, "country": "FR", "category": f"new {next(labels)}"}
        trial.request("POST", "/v1/tables/merchants/rows?on_conflict=replace", [row])
        answer = json.loads(trial.request("POST", "/services/desk/category", PERIOD))
        expect("the new label is listed", row["category"] in [group["category"] for group in answer], True)

    trial.time("Change a label, and call `category`", REPEATS, http=relabel_and_call)


def time_queries(trial: Trial) -> None:
    for name, sql in QUERIES.items():
        time_question(
            trial,
            f"Query {name}",
            http=partial(trial.request, "POST", "/v1/query", {"sql": sql}),
            command=partial(trial.run, "query", sql, "--deadline-ms", DEADLINE_MS),
            python=partial(ask, trial, sql),
            peer=partial(trial.sql, sql),
        )
        expect(sql, sorted(ask(trial, sql)), sorted(trial.sql(sql)))


def time_exports(trial: Trial) -> None:
    for kind in ("parquet", "csv", "ndjson"):
        trial.time(
            f"Export {kind}",
            command=partial(trial.run, "export", "payments", trial.folder / "export", "--format", kind),
            peer=partial(trial.write_file, "FROM payments", "export/peer", FORMATS[kind]),
        )
        shutil.rmtree(trial.folder / "export")


def time_services(trial: Trial) -> None:
    """The template in the small trial, and a service of twelve routes in the large one."""
    service, wasm = trial.folder / "shop", trial.folder / "shop/shop.wasm"
    if trial.rows == trial.args.rows[0]:
        trial.run("new", service, local=True)
        trial.run("table", "put", "orders", service / "tables/orders.json")
    else:
        shutil.copytree(DESK, service)
    (source,) = service.glob("*.cc")
    test, build = (partial(trial.run, command, service, local=True) for command in ("test", "build"))

    def edit() -> None:
        source.write_text(source.read_text().replace('"POST /', '"POST /x', 1))

    trial.time("Test, with empty caches", command=test)
    edit()
    trial.time("Test after an edit", command=test)
    trial.time("Test again", command=test)
    trial.time("Build after that", command=build)
    for way, deploy in (
        ("http", lambda: trial.request("PUT", "/v1/services/shop", wasm.read_bytes(), "application/wasm")),
        ("command", lambda: trial.run("deploy", wasm)),
        ("python", lambda: trial.client.deploy("shop", wasm.read_bytes())),
    ):
        edit()
        trial.time("Build after an edit", command=build)
        trial.time("Deploy", 1, **{way: deploy})
    trial.time(
        "Roll back",
        http=partial(trial.request, "POST", "/v1/services/shop/rollback", {"version": 1}),
        command=partial(trial.run, "service", "rollback", "shop", 2),
    )
    trial.run("service", "remove", "shop")


def time_administration(trial: Trial) -> None:
    """Beside a table, a principal and a token for each 1,000 rows of the trial, up to 900."""
    run, request, schema = trial.run, trial.request, DESK / "tables/fx.json"
    for number in range(min(trial.rows // 1000, 900)):
        request("PUT", f"/v1/tables/other{number}", schema.read_bytes())
        request("PUT", f"/v1/principals/other{number}", {"read": [f"other{number}"]})
        request("POST", f"/v1/principals/other{number}/tokens")
    trial.settle()
    trial.time(
        "Nothing: `/healthz`, `--version`, `true`",
        REPEATS,
        http=partial(request, "GET", "/healthz"),
        command=partial(run, "--version", local=True),
        peer=partial(subprocess.run, "true", check=True),
    )
    trial.time("Status", REPEATS, http=partial(request, "GET", "/v1/cluster"), command=partial(run, "status"))
    trial.time("Metrics", REPEATS, http=partial(request, "GET", "/metrics"))
    names = (f"table{number}" for number in itertools.count())
    trial.time(
        "Create a table",
        REPEATS,
        http=lambda: request("PUT", f"/v1/tables/{next(names)}", schema.read_bytes()),
        command=lambda: run("table", "put", next(names), schema),
        python=lambda: trial.client.put_table(next(names), json.loads(schema.read_text())),
    )
    trial.time(
        "List tables", REPEATS, http=partial(request, "GET", "/v1/tables"), command=partial(run, "table", "list")
    )
    run("principal", "put", "guest")
    tokens, ids, secrets = "/v1/principals/guest/tokens", [], []
    trial.time(
        "Create a token",
        REPEATS,
        http=lambda: ids.append(json.loads(request("POST", tokens))["id"]),
        command=lambda: secrets.append(run("token", "create", "guest").strip()),
    )
    trial.time(
        "Revoke a token",
        REPEATS,
        http=lambda: request("DELETE", f"{tokens}/{ids.pop()}"),
        command=lambda: run("token", "revoke", "guest", secrets.pop()),
    )


def time_copies(trial: Trial) -> None:
    """It stops the cluster, so it comes last."""
    backup, archive, copy = (trial.folder / name for name in ("backup", "archive", "copy"))
    trial.settle()
    trial.time(
        "Back up",
        command=partial(trial.run, "backup", backup),
        peer=partial(subprocess.run, ["sh", "-c", 'cp -r "$0" "$1" && sync -f "$1"', backup, copy], check=True),
    )
    shutil.rmtree(copy)
    trial.time("Start an archive", command=partial(trial.run, "archive", "start", archive))
    trial.time("Stop it", command=partial(trial.run, "archive", "stop"))
    trial.time("Stop the cluster", command=partial(trial.run, "cluster", "down"))
    trial.time("Start it again", command=partial(trial.run, "cluster", "up"))
    expect_the_peers_payments(trial)
    trial.run("cluster", "down")
    trial.time("Check the backup", command=partial(trial.run, "restore", "--check", backup, local=True))
    for place in (backup, archive):
        shutil.rmtree(trial.home / "node-1")
        with trial.cluster(f"from-{place.name}"):
            trial.time(f"Restore the {place.name}", command=partial(trial.run, "restore", place))
            expect_the_peers_payments(trial)


PARTS = {
    "loads": time_loads,
    "sources": time_sources,
    "calls": time_calls,
    "queries": time_queries,
    "exports": time_exports,
    "writes": time_writes,
    "keys": time_large_keys,
    "services": time_services,
    "administration": time_administration,
    "copies": time_copies,
}


def print_table(trials: list[Trial]) -> None:
    def cell(name: str, way: str) -> str:
        walls = [trial.costs[name][way].wall_ms for trial in trials if way in trial.costs[name]]
        return "; ".join(f"{wall:,.{0 if wall >= 10 else 1}f}" for wall in walls)

    print("\nMilliseconds, with", " and ".join(f"{trial.rows:,}" for trial in trials), "rows.\n")
    print("| Operation | HTTP | Command | Python | Peer or floor |\n|---|---|---|---|---|")
    for name in trials[0].costs:
        print(f"| {name} |", " | ".join(cell(name, way) for way in WAYS), "|")


def main() -> None:
    parser = argparse.ArgumentParser(prog="bench/everyday", description=__doc__)
    parser.add_argument("--rows", type=int, nargs="+", default=[2000, 2_000_000], help="the size of each trial")
    parser.add_argument("--only", nargs="+", choices=PARTS, default=list(PARTS))
    parser.add_argument("--base-port", type=int, default=8100)
    parser.add_argument("--build", type=Path, default=ROOT / "build", help="the build folder to measure")
    args = parser.parse_args()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    trials = []
    for rows in args.rows:
        with tempfile.TemporaryDirectory(prefix="tallybench-") as folder:
            trials.append(trial := Trial(args, Path(folder), rows))
            with trial.cluster("first"):
                fill(trial)
                for part in (part for name, part in PARTS.items() if name in args.only):
                    part(trial)
    print_table(trials)


if __name__ == "__main__":
    main()
