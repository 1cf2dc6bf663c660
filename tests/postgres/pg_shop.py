"""One table with a column of each type, for the tests of PostgreSQL's clients."""

import contextlib
from collections.abc import Iterator
from typing import Any

from harness import Cluster
from pg_wire import Wire

# Each column's type here and in PostgreSQL.
COLUMNS = {
    "id": ("int64", "bigint"),
    "ts": ("timestamp", "timestamptz"),
    "merchant": ("string", "text"),
    "amount": ("decimal(12,2)", "numeric(12,2)"),
    "qty": ("int32", "integer"),
    "score": ("float64", "double precision"),
    "ok": ("bool", "boolean"),
}
ROWS: list[tuple[Any, ...]] = [
    (1, "2026-03-01T08:00:00Z", "kiosk", "1.50", 1, 0.25, True),
    (2, "2026-03-01T23:30:00.25Z", "bakery", "-7.05", -2, 1e15, False),
    (3, "2026-07-02T00:00:00.000001Z", "kiosk", "10000.00", 2**31 - 1, -1.5e-5, True),
    (4, "1969-12-31T23:59:59.5Z", 'café "a,b"\t\\\n', "0.00", 0, 123456789012345.6, False),
    (5, "1883-01-01T00:00:00Z", "", "-0.01", -(2**31), 0.0001, None),
    (2**63 - 1, "9999-12-31T00:00:00Z", None, None, None, None, None),
]


def create_payments(cluster: Cluster) -> None:
    columns = [
        {"name": name, "type": kind, "nullable": name not in ("id", "ts")} for name, (kind, _) in COLUMNS.items()
    ]
    schema = {"columns": columns, "partition_by": "id", "order_by": "ts", "primary_key": ["id"]}
    cluster.create_table("payments", schema)
    cluster.insert("payments", [dict(zip(COLUMNS, row, strict=True)) for row in ROWS])


def payments_as_sql() -> str:
    columns = ", ".join(f"{name} {kind}" for name, (_, kind) in COLUMNS.items())
    rows = ", ".join("(" + ", ".join("null" if cell is None else f"'{cell}'" for cell in row) + ")" for row in ROWS)
    table = f"create table payments ({columns}, primary key (id)); alter table payments alter ts set not null"
    return f"{table}; insert into payments values {rows}"


@contextlib.contextmanager
def session(cluster: Cluster, node: int = 1, user: str = "admin", token: str | None = None) -> Iterator[Wire]:
    with Wire(cluster.pg_url(node)) as wire:
        assert wire.log_in(user, token or cluster.token) == ("Z", b"I"), wire.last_error
        yield wire
