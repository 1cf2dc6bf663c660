"""A tally by a reference table is fresh, and never has a row without the label that was written before it."""

import json
import math
from dataclasses import dataclass

from .history import by_op
from .record import Exchange, Record
from .verdict import Verdict


@dataclass(frozen=True)
class Showing:
    """The write from which an account's row counts under a label."""

    sent: float
    acknowledged: float


def check_labels(record: Record, verdict: Verdict) -> None:
    showings: dict[int, Showing] = {}  # By label.
    for attempts in by_op(record.of_kind("labelling")).values():
        [row] = json.loads(attempts[0].request.body)
        acknowledged = min((each.done for each in attempts if each.status == 200), default=math.inf)
        if row.get("label") != 2 * row["account"]:
            showings[row.get("label", 2 * row["account"])] = Showing(attempts[0].sent, acknowledged)
    for call in record.of_kind("labels"):
        if call.status == 200:
            check_call(call, showings, verdict)


def check_call(call: Exchange, showings: dict[int, Showing], verdict: Verdict) -> None:
    rows = {line["label"]: line["rows"] for line in json.loads(call.answer)}
    possible = {label for label, showing in showings.items() if showing.sent < call.done}
    due = {label for label, showing in showings.items() if showing.acknowledged < call.sent}
    wrong = [label for label, count in rows.items() if label not in possible or count != 1 or label ^ 1 in rows]
    missing = [label for label in due if label not in rows and label | 1 not in rows]
    verdict.expect("labels", not wrong and not missing, lambda: f"{call}: wrong {wrong}, missing {missing}")
