"""A key that no list watches takes the lead of a ranking, so that only the bounds of stored sums can show it."""

from __future__ import annotations

from collections import defaultdict
from dataclasses import dataclass
from random import Random

from .queries import Ranking
from .schema import AXIS, EXACT_NUMBERS, KEY, LABEL, Cell, Row, Schema, Type

MOST_ROWS = 3000
SEALING_ROWS = 300  # More than a memory table holds.


@dataclass(frozen=True)
class Upset:
    rankings: list[Ranking]
    later: list[Ranking]  # Their windows are new, so that stored sums answer them and no running tally does.
    cells: list[dict[int, Cell]]  # Of the new rows, by column.


def draw_upset(random: Random, schema: Schema, rows: list[Row]) -> Upset | None:
    """The outsider gets the leader's values, and one more. None if the table does not lend itself to that."""
    key = random.choice([KEY, LABEL, LABEL])
    values = [at for at in range(LABEL + 1, len(schema.columns)) if schema.columns[at].type in EXACT_NUMBERS]
    if not rows or not values or schema.columns[key].type not in (*EXACT_NUMBERS, Type.STRING):
        return None
    value, groups = random.choice(values), defaultdict(list)
    for row in rows:
        groups[row[key]].append(row[value] or 0)
    leader = max(groups.values(), key=sum)
    if len(leader) > MOST_ROWS:
        return None
    number = random.randrange(10**9)
    outsider = f"outsider-{number}" if schema.columns[key].type is Type.STRING else number
    starts = [None, *sorted(row[AXIS] for row in rows)[:2]]
    axis = sorted(row[AXIS] for row in rows)
    cuts = [axis[int(len(axis) * random.uniform(low, low + 0.05))] for low in (0.3, 0.55, 0.75)]
    return Upset(
        [Ranking(schema, key, value, "sum", down, since, 1) for down in (True, False) for since in starts],
        [Ranking(schema, key, value, "sum", down, since, 40) for down in (True, False) for since in cuts],
        [{key: outsider, value: each} for each in (*leader, 1)] + [{value: 0}] * SEALING_ROWS,
    )
