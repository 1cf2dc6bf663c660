"""Small tables for the tests of reading files. All their rows have the partition key k = 1."""

import itertools
import json
from decimal import Decimal
from pathlib import Path
from typing import Any

from harness import Cluster, tallyhost

_numbers = itertools.count()


def create(cluster: Cluster, schema: dict[str, Any]) -> str:
    name = f"t{next(_numbers)}"
    cluster.create_table(name, schema)
    return name


def create_with(cluster: Cluster, **types: str) -> str:
    """A table with the key (k, id), and nullable columns of these types."""
    keys = [{"name": name, "type": "int64"} for name in ("k", "id")]
    others = [{"name": name, "type": kind, "nullable": True} for name, kind in types.items()]
    return create(cluster, {"columns": keys + others, "partition_by": "k", "primary_key": ["k", "id"]})


def stored(cluster: Cluster, table: str, key: object = 1) -> list[dict[str, Any]]:
    """Numbers with decimals come as Decimal."""
    lines = cluster.cli("table", "rows", table, f"--key={key}", "--limit=100000").stdout.split("\n")[:-1]
    return [json.loads(line, parse_float=Decimal) for line in lines]


def values(cluster: Cluster, table: str, column: str = "v") -> list[Any]:
    return [row[column] for row in sorted(stored(cluster, table), key=lambda row: row["id"])]


def refusal(cluster: Cluster, table: str, path: Path | str, *flags: str) -> str:
    done = cluster.cli("load", table, path, *flags, check=False)
    assert done.returncode == 1, done.stdout + done.stderr
    return done.stderr


def propose(*arguments: object) -> Any:
    return json.loads(tallyhost("load", "--propose-schema", *arguments).stdout)


def types_of(schema: dict[str, Any]) -> dict[str, str]:
    return {column["name"]: column["type"] for column in schema["columns"]}
