"""Runs statements/*.test. Its paragraphs are of two kinds, and may have comment lines that begin with #.

The first is the table `t`: a line of `name:type` for its columns, and a line for each row. Each other one is a
statement, a line of four dashes, and a line for each row of the answer as it is printed, or `refused: TEXT`.
Cells are separated by ` | `. Elsewhere than after FROM or JOIN, the table is called `@t`.
"""

import json
import re
from pathlib import Path

import pytest
from harness import Cluster
from small_tables import create_with
from sql_questions import ask

FILES = sorted((Path(__file__).parent / "statements").glob("*.test"))


def paragraphs(file: Path) -> list[str]:
    return re.sub(r"(?m)^#.*\n", "", file.read_text()).strip().split("\n\n")


def create(cluster: Cluster, paragraph: str) -> str:
    header, *rows = (line.split(" | ") for line in paragraph.splitlines())
    types = dict(column.split(":") for column in header)
    table = create_with(cluster, **types)
    cells = ({name: cell for name, cell in zip(types, row, strict=True) if cell != "null"} for row in rows)
    cluster.insert(table, [{"k": number, "id": number, **row} for number, row in enumerate(cells)])
    return table


def answer(cluster: Cluster, sql: str) -> str:
    response = ask(cluster, sql)
    if response.status != 200:
        return f"refused: {response.json()['detail']}"
    rows = json.loads(response.body, parse_float=str, parse_int=str)["rows"]
    return "\n".join(
        " | ".join(one if isinstance(one, str) else json.dumps(one) for one in row.values()) for row in rows
    )


@pytest.mark.parametrize("file", FILES, ids=lambda file: file.stem)
def test_statements_give_their_answers(cluster: Cluster, file: Path) -> None:
    first, *cases = paragraphs(file)
    table, wrong = create(cluster, first), []
    for case in cases:
        sql, expected = case.split("\n----\n")
        got = answer(cluster, re.sub(r"\b(from|join) t\b", rf"\1 {table}", sql).replace("@t", table))
        got = got.replace(table, "@t")
        is_refused_so = got.startswith("refused: ") and expected.startswith("refused: ") and expected[9:] in got
        if got != expected and not is_refused_so:
            wrong.append(f"{case}\n---- but it gives\n{got}")
    assert not wrong, "\n\n".join(wrong)
