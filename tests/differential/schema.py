"""Draws the table of a seed, and writes its cells as text.

A cell is None, a float, a str, or an int: microseconds for a timestamp, units for a decimal, and 0 or 1 for a bool.
"""

from __future__ import annotations

import json
from collections.abc import Iterable
from dataclasses import dataclass, replace
from datetime import datetime, timedelta
from enum import Enum
from random import Random
from typing import Any

Cell = Any
Row = tuple[Cell, ...]

TABLE, OWNERS = "t", "owners"
# Every table starts with these columns: the partition key, a serial number, the column that windows lie on, and one
# that mostly has many ids, as of merchants.
KEY, SERIAL, AXIS, LABEL = range(4)

EPOCH = datetime(1970, 1, 1)
MICROSECOND = timedelta(microseconds=1)


class Type(Enum):
    INT32 = "int32"
    INT64 = "int64"
    FLOAT = "float64"
    BOOL = "bool"
    STRING = "string"
    TIME = "timestamp"
    DECIMAL = "decimal"


RANGES = {
    Type.INT32: (-(2**31), 2**31 - 1),
    Type.INT64: (-(2**63), 2**63 - 1),
    Type.BOOL: (0, 1),
    Type.TIME: ((datetime.min - EPOCH) // MICROSECOND, (datetime.max - EPOCH) // MICROSECOND),
    Type.DECIMAL: (1 - 10**18, 10**18 - 1),
}
EXACT_NUMBERS = (Type.INT32, Type.INT64, Type.DECIMAL)


def weighted(random: Random, weights: dict[Any, float]) -> Any:
    return random.choices(list(weights), list(weights.values()))[0]


@dataclass(frozen=True)
class Column:
    name: str
    type: Type
    nullable: bool = False
    scale: int = 0

    def clamp(self, value: int) -> int:
        lowest, highest = RANGES[self.type]
        return max(lowest, min(highest, value))

    def text(self, cell: Cell) -> str:
        if self.type is Type.TIME:
            return (EPOCH + cell * MICROSECOND).isoformat() + "Z"
        if self.type is Type.BOOL:
            return "true" if cell else "false"
        if self.scale:
            whole, fraction = divmod(abs(cell), 10**self.scale)
            return f"{'-' if cell < 0 else ''}{whole}.{fraction:0{self.scale}}"
        return str(cell)

    def json(self, cell: Cell) -> str:
        if cell is None:
            return "null"
        return json.dumps(self.text(cell)) if self.type in (Type.STRING, Type.TIME) else self.text(cell)


@dataclass(frozen=True)
class Schema:
    columns: tuple[Column, ...]
    primary_key: tuple[int, ...]
    order_by: int | None

    def __str__(self) -> str:
        table = self.definition()
        columns = ", ".join(f"{c['name']} {c['type']}{'?' if c['nullable'] else ''}" for c in table["columns"])
        return f"({columns}) with the key {table['primary_key']}, ordered by {table.get('order_by')}"

    def definition(self, retention_s: int = 0) -> dict[str, Any]:
        """The body that creates or alters the table."""
        types = [f"decimal(18,{c.scale})" if c.type is Type.DECIMAL else c.type.value for c in self.columns]
        return {
            "columns": [
                {"name": column.name, "type": spelled, "nullable": column.nullable}
                for column, spelled in zip(self.columns, types, strict=True)
            ],
            "partition_by": self.columns[KEY].name,
            "primary_key": [self.columns[at].name for at in self.primary_key],
            **({} if self.order_by is None else {"order_by": self.columns[self.order_by].name}),
            **({"retention_s": retention_s} if retention_s else {}),
        }

    def body(self, rows: list[Row]) -> str:
        """The rows as NDJSON. Cells of columns that the table does not have yet are left out."""
        return "".join(self.line(row, range(len(self.columns))) for row in rows)

    def line(self, row: Row, given: Iterable[int]) -> str:
        return "{" + ",".join(f'"{self.columns[at].name}":{self.columns[at].json(row[at])}' for at in given) + "}\n"

    def owners(self) -> Schema:
        """Of the second table, which gives some of this one's partition keys a mark."""
        return Schema((self.columns[KEY], Column("mark", Type.STRING, nullable=True)), (KEY,), None)

    def with_column(self, at: int, column: Column) -> Schema:
        return replace(self, columns=(*self.columns[:at], column, *self.columns[at + 1 :]))


def draw_column(random: Random, name: str, types: dict[Type, float], null_chance: float = 0) -> Column:
    drawn = weighted(random, types)
    scale = random.choice([0, 2, 2, 4, 9, 18]) if drawn is Type.DECIMAL else 0
    return Column(name, drawn, random.random() < null_chance, scale)


def draw_schema(random: Random) -> Schema:
    """Each table has an integer, a decimal and a string beside the drawn types, and its last column is nullable."""
    every_type: dict[Type, float] = dict.fromkeys(Type, 1)
    columns = [
        draw_column(random, "owner", {Type.INT64: 6, Type.STRING: 3, Type.INT32: 1, Type.TIME: 1, Type.DECIMAL: 1}),
        Column("serial", Type.INT64),
        draw_column(random, "axis", {Type.TIME: 12, Type.INT64: 3, Type.INT32: 1, Type.DECIMAL: 1}),
        Column("label", Type.INT64),
        draw_column(random, "col4", {Type.INT64: 2, Type.INT32: 1}, 0.2),
        draw_column(random, "col5", {Type.DECIMAL: 1}, 0.3),
        draw_column(random, "col6", {Type.STRING: 1}, 0.3),
        draw_column(random, "col7", every_type, 0.4),
        draw_column(random, "col8", {**every_type, Type.FLOAT: 4}, 0.4),
        draw_column(random, "col9", every_type, 1),
    ]
    primary_key = weighted(random, {(KEY, SERIAL): 12, (KEY, AXIS, SERIAL): 3, (KEY, AXIS): 2, (KEY,): 1})
    return Schema(tuple(columns), primary_key, weighted(random, {AXIS: 16, None: 2, SERIAL: 1, LABEL: 1}))
