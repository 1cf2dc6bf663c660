"""A table with every type, what DuckDB reads of an export, and the worked examples of the manual."""

import datetime
import json
import os
import random
import re
import shlex
import struct
import subprocess
import tempfile
from decimal import Decimal
from pathlib import Path
from typing import Any

import duckdb
from harness import PATIENCE_S, ROOT, TALLYHOST, Cluster

TYPES = {
    "small": "int32",
    "big": "int64",
    "ratio": "float64",
    "flag": "bool",
    "note": "string",
    "seen": "timestamp",
    "price": "decimal(18,4)",
    "fee": "decimal(3,3)",
}
EVERY_TYPE: dict[str, Any] = {
    "columns": [{"name": "id", "type": "int64"}, {"name": "ts", "type": "timestamp"}]
    + [{"name": name, "type": kind, "nullable": True} for name, kind in TYPES.items()],
    "partition_by": "id",
    "order_by": "ts",
    "primary_key": ["id"],
}
NOTES = ["", " ", "NULL", "\\N", "007", '"', 'a,"b"\r\nc', "=1+1", " =1", "-", "'", "''x", "@x", "\tx", "naïve ☃", "\0"]
EDGES: dict[str, list[Any]] = {
    "small": [-(2**31), 2**31 - 1, 0, -5, 7],
    "big": [-(2**63), 2**63 - 1, 2**53 + 1, 0, -1],
    "ratio": [0.0, -0.0, 0.1, 1.234, 5e-324, -1.7976931348623157e308, 1e16, 2.0**53 + 2, 3.0],
    "flag": [True, False],
    "note": [*NOTES, "é" * 2048],
    "seen": ["0001-01-01T00:00:00Z", "9999-12-31T23:59:59.999999Z", "1969-12-31T23:59:59.5Z", "1970-01-01T00:00:00Z"],
    "price": ["-99999999999999.9999", "99999999999999.9999", "0", "-0.0001", "1.2340"],
    "fee": ["0.999", "-0.001", "0.25"],
}


def draw_row(draw: random.Random, number: int) -> dict[str, Any]:
    ts = datetime.datetime(2026, 3, 1, tzinfo=datetime.UTC) + datetime.timedelta(minutes=number)
    return {"id": number, "ts": ts.isoformat(), **{name: draw.choice([None, *some]) for name, some in EDGES.items()}}


def exact(value: Any, kind: str) -> Any:
    """What stands for a value in comparisons: the bits of a float, and the microseconds of a time."""
    if value is None:
        return None
    if kind == "timestamp" and isinstance(value, str):
        since = datetime.datetime.fromisoformat(value) - datetime.datetime.fromtimestamp(0, datetime.UTC)
        return since // datetime.timedelta(microseconds=1)
    return (
        struct.pack("d", float(value)) if kind == "float64" else Decimal(value) if kind.startswith("decimal") else value
    )


def as_exact(schema: dict[str, Any], rows: list[dict[str, Any]]) -> list[tuple[Any, ...]]:
    return sorted((tuple(exact(row.get(c["name"]), c["type"]) for c in schema["columns"]) for row in rows), key=hash)


def read(folder: Path, where: str = "true") -> list[tuple[Any, ...]]:
    """The rows of an export as DuckDB reads them, like those of as_exact()."""
    manifest = json.loads((folder / "_export.json").read_text())
    kinds = {column["name"]: column["type"] for column in manifest["schema"]["columns"]}
    types = {name: {"timestamp": "timestamptz", "float64": "double"}.get(kind, kind) for name, kind in kinds.items()}
    source = {
        ".parquet": f"'{folder}/*.parquet'",
        ".csv": f"read_csv('{folder}/*.csv', columns={types}, header=true, escape='\"', allow_quoted_nulls=false)",
        ".ndjson": f"read_json('{folder}/*.ndjson', columns={types})",
    }[Path(manifest["files"][0]["name"]).suffix]
    columns = ", ".join(f'epoch_us("{name}")' if kind == "timestamp" else f'"{name}"' for name, kind in kinds.items())
    with duckdb.connect(config={"threads": 1}) as database:
        database.execute("set TimeZone = 'UTC'")
        rows = database.execute(f"select {columns} from {source} where {where}").fetchall()
    return as_exact(manifest["schema"], [dict(zip(kinds, row, strict=True)) for row in rows])


def table_rows(cluster: Cluster, table: str) -> list[tuple[Any, ...]]:
    with tempfile.TemporaryDirectory(dir=cluster.dir.parent) as folder:
        cluster.cli("export", table, folder, "--jobs=1")
        return read(Path(folder))


def example(page: str, number: int = 0) -> list[tuple[str, str]]:
    """The commands of one of a page's transcripts, each with what it prints."""
    transcript = re.findall(r"```console\n(.*?)```", (ROOT / "docs" / page).read_text(), re.DOTALL)[number]
    return re.findall(r"^\$ (.*)\n((?:[^$].*\n)*)", transcript, re.MULTILINE)


def environment_of(cluster: Cluster) -> dict[str, str]:
    urls = ",".join(cluster.url(node) for node in cluster.ids)
    path = f"{TALLYHOST.parent}:{os.environ['PATH']}"
    return {**os.environ, "PATH": path, "TALLYHOST_URL": urls, "TALLYHOST_TOKEN": cluster.token}


def run_line(cluster: Cluster, line: str, folder: Path) -> str:
    if line.startswith("duckdb"):
        with duckdb.connect() as database:
            answer = database.execute(f"set file_search_path = '{folder}'; {shlex.split(line)[-1]}")
            rows = [[column[0] for column in answer.description], *answer.fetchall()]
        return "".join(",".join(map(str, row)) + "\n" for row in rows)
    options: dict[str, Any] = {"cwd": folder, "env": environment_of(cluster), "timeout": PATIENCE_S}
    return str(subprocess.check_output(["bash", "-ec", line], text=True, **options))


def without_times(text: str) -> str:
    return re.sub(r"[\d.]+ s\b", "s", text)
