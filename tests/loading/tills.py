"""Tables without a key, and the exports of two tills that start alike."""

import datetime
import re
from pathlib import Path
from typing import Any

from harness import Cluster, Response
from small_tables import stored

CSV = {"Content-Type": "text/csv"}
TILL_A = "k,item\n1,coffee\n1,coffee\n1,tea\n"
TILL_B = "k,item\n1,coffee\n1,coffee\n1,cake\n"
OTHER, REPLACE = "--if-alike=other", "--replace"
RENAME = "tallyhost source rename"  # Refusals name it.
CHANGED = "does not begin with"
PIECE_ROWS = 2097  # Of a long_file().


def schema(*more: str, partition_by: str = "k") -> dict[str, Any]:
    columns: list[dict[str, Any]] = [{"name": "k", "type": "int64"}, {"name": "item", "type": "string"}]
    columns += [{"name": name, "type": "int64"} for name in ("_row", "_digest")]
    columns += [{"name": name, "type": "string", "nullable": True} for name in more]
    return {"columns": columns, "partition_by": partition_by, "primary_key": ["k", "_row", "_digest"]}


TIMED = {**schema(), "columns": [*schema()["columns"], {"name": "at", "type": "timestamp"}], "order_by": "at"}
SHORT_TEXTS = {**schema(), "columns": [*schema("debit", "credit")["columns"][-2:], *schema()["columns"]]}


def today() -> str:
    return datetime.datetime.now(datetime.UTC).date().isoformat()


def write(path: Path, text: str) -> Path:
    path.parent.mkdir(parents=True, exist_ok=True)
    path.write_text(text)
    return path


def long_file(path: Path, rows: int, other_from: int | None = None) -> Path:
    lines = (f"1,{('x' if other_from is None or row < other_from else 'y') * 3997}\n" for row in range(1, rows + 1))
    return write(path, "k,item\n" + "".join(lines))


def load(cluster: Cluster, table: str, *arguments: object) -> tuple[int, int]:
    """The rows that were inserted, and those that were already there."""
    counts = re.search(r"(\d+) inserted, (\d+) already", cluster.cli("load", table, *arguments).stdout)
    assert counts
    return int(counts[1]), int(counts[2])


def unload(cluster: Cluster, table: str, file: Path, *flags: str) -> int:
    return int(cluster.cli("table", "delete", table, "--rows", file, *flags).stdout.split()[1])


def correct(cluster: Cluster, table: str, file: Path, *flags: str) -> tuple[int, int]:
    cluster.cli("table", "delete", table, "--source", file)
    return load(cluster, table, file, *flags)


def refused_deletion(cluster: Cluster, table: str, file: Path, *flags: str) -> str:
    done = cluster.cli("table", "delete", table, "--rows", file, *flags, check=False)
    assert done.returncode == 1, done.stdout
    return done.stderr


def sources(cluster: Cluster, table: str) -> dict[str, tuple[int, int]]:
    """By the last part of each name, the position and the rows."""
    listed = cluster.retrying("GET", f"/v1/tables/{table}/sources").ok()["sources"]
    return {source["name"].rpartition("/")[2]: (source["position"], source["rows"]) for source in listed}


def items(cluster: Cluster, table: str, key: object = 1) -> list[str]:
    return sorted(row["item"] for row in stored(cluster, table, key))


def numbers(cluster: Cluster, table: str) -> list[int]:
    return sorted(row["_row"] for row in stored(cluster, table))


def post(cluster: Cluster, table: str, body: str, query: str = "", key: str | None = None) -> Response:
    headers = CSV if key is None else {**CSV, "Idempotency-Key": key}
    return cluster.retrying("POST", f"/v1/tables/{table}/rows{query}", body, headers=headers)


def delete(cluster: Cluster, table: str, body: str, query: str = "", key: str | None = None) -> Response:
    headers = CSV if key is None else {**CSV, "Idempotency-Key": key}
    return cluster.retrying("POST", f"/v1/tables/{table}/deletions{query}", body, headers=headers)


def change(cluster: Cluster, table: str, number: int, how: str, **values: object) -> None:
    row = next(row for row in stored(cluster, table) if row["_row"] == number)
    path = "deletions" if how == "delete" else f"rows?on_conflict={how}"
    cluster.retrying("POST", f"/v1/tables/{table}/{path}", [{**row, **(values or {"item": "changed"})}]).ok()


def erase(cluster: Cluster, table: str, key: int) -> None:
    cluster.retrying("DELETE", f"/v1/tables/{table}/rows?key={key}").ok()


def count(cluster: Cluster, table: str) -> int:
    return int(cluster.retrying("POST", "/v1/query", {"sql": f"select count(*) n from {table}"}).ok()["rows"][0]["n"])
