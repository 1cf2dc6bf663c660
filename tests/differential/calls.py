"""Turns a question into a request, and judges its answer."""

from __future__ import annotations

import json
from dataclasses import dataclass, replace
from fractions import Fraction
from typing import Any
from urllib.parse import quote

from tests.harness import Response

from .model import Question
from .questions import in_64_bits
from .schema import KEY, Column, Schema, Type

SERVICE = "drawn"
# Well within the default limit on a request's header.
LONGEST_QUERY = 8000
SHOWN_CHARACTERS = 700
FINE_TIME = "9999-12-31T23:59:59.9999999Z"


@dataclass(frozen=True)
class Call:
    method: str
    path: str
    body: str
    wants_receipt: bool = False


def in_both_scales(question: Question, service: Schema, table: Schema) -> tuple[Question, Question]:
    """The question in the units of the service and in those of the table, which differ if a column's scale does."""
    sent, meant = [], []
    for condition in question.conditions:
        at = condition.column
        ratio = Fraction(10) ** (service.columns[at].scale - table.columns[at].scale) if at < len(table.columns) else 1
        operands = condition.operands
        if ratio != 1:
            operands = tuple(in_64_bits(int(each * ratio)) for each in operands)
            condition = replace(condition, operands=tuple(each / Fraction(ratio) for each in operands))
        sent.append(replace(condition, operands=operands))
        meant.append(condition)
    return replace(question, conditions=tuple(sent)), replace(question, conditions=tuple(meant))


def to_call(schema: Schema, question: Question, in_query: bool) -> Call:
    """With the arguments of Question in guest.h."""
    integer = Column("", Type.INT64)
    lists: dict[str, tuple[Column, list[Any]]] = {}
    for condition in question.conditions:
        numbers = [condition.column, int(condition.compare), len(condition.operands), condition.windows]
        lists.setdefault("conditions", (integer, []))[1].extend(numbers)
        column = schema.columns[condition.column]
        name = {Type.FLOAT: "floats", Type.STRING: "strings"}.get(column.type, "integers")
        lists.setdefault(name, (integer if name == "integers" else column, []))[1].extend(condition.operands)
    if question.keys is not None:
        lists["keys"] = (schema.columns[KEY], list(question.keys))
    path = f"/services/{SERVICE}/s{question.stage}"
    # A query has no way to write a list that ends with the empty string.
    if in_query and not any("" in cells for _, cells in lists.values()):
        query = f"?k={question.k}&skip={question.skip}&cut={question.cut}" + "".join(
            f"&{name}={query_list([column.text(cell) for cell in cells])}" for name, (column, cells) in lists.items()
        )
        query += f"&until={FINE_TIME}" if question.fine else ""
        if len(query) < LONGEST_QUERY:
            return Call("GET", path + query, "")
    members = "".join(f',"{name}":[{",".join(map(column.json, cells))}]' for name, (column, cells) in lists.items())
    members += f',"until":"{FINE_TIME}"' if question.fine else ""
    return Call("POST", path, f'{{"k":{question.k},"skip":{question.skip},"cut":{question.cut}{members}}}')


def query_list(texts: list[str]) -> str:
    """A lone string that holds a comma is told from two strings by a plain comma at its end."""
    return ",".join(quote(text, safe="") for text in texts) + ("," if len(texts) == 1 and "," in texts[0] else "")


def is_over_budget(response: Response) -> bool:
    return response.status == 422 and response.json()["reason"] == "partial_bytes"


def names_column(response: Response, column: Column) -> bool:
    return response.status >= 400 and column.name in response.json()["detail"]


def first_difference(given: Any, right: Any, place: str = "") -> str:
    while isinstance(given, list) and isinstance(right, list):
        unequal = [at for at, pair in enumerate(zip(given, right, strict=False)) if pair[0] != pair[1]]
        if not unequal:
            return f"{place} has {len(given)} items for {len(right)}"
        given, right, place = given[unequal[0]], right[unequal[0]], f"{place}[{unequal[0]}]"
    return f"{place} is {json.dumps(given, default=str)} for {right!r}"


def shortened(value: object) -> str:
    text = str(value)
    return text if len(text) <= SHOWN_CHARACTERS else text[:SHOWN_CHARACTERS] + "..."
