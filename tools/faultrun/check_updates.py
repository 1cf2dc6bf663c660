"""Updates and versions: some order of an account's changes, which real time allows, must explain every answer."""

import collections
import json
import math
from collections.abc import Iterator
from dataclasses import dataclass
from typing import Any

from .check_rows import account_of
from .history import by_op
from .record import OPTIONAL_COLUMNS, VERSIONED, Exchange, Record
from .verdict import Verdict

Rows = dict[int, dict[str, Any]]  # Of one account, by id. A deleted row of the table with versions has only that.
MISSING = "row_missing"


@dataclass(frozen=True)
class Step:
    """It took effect between `began` and the end of `answer`."""

    began: float
    answer: Exchange


def outcome(exchange: Exchange) -> Any:
    """The rows of a read, the counts of a change that are not zero, or the reason of a refusal."""
    if exchange.status != 200:
        return exchange.problem().get("reason")
    answer = json.loads(exchange.answer)
    if exchange.request.method == "GET":
        return {row["id"]: row for row in answer["rows"]}
    return {name: count for name, count in answer.items() if count and name != "tied"}


def applied(rows: Rows, exchange: Exchange) -> tuple[Rows, Any]:
    """The rules of docs/http.md. Gives the rows afterwards, and the outcome that is due."""
    request = exchange.request
    if request.method == "GET":
        return rows, {id_: row for id_, row in rows.items() if "id" in row}
    after, counts = dict(rows), collections.Counter[str]()
    for row in json.loads(request.body):
        last = after.get(row["id"])
        stored = last if last and "id" in last else None
        if request.path.endswith("deletions"):
            counts["deleted"] += stored is not None
            if stored and request.path.startswith(VERSIONED):
                after[row["id"]] = {"version": stored["version"]}
            elif stored:
                del after[row["id"]]
            continue
        if last and not stored and row["version"] <= last["version"]:
            counts["stale"] += 1
            continue
        if not stored and not {"mark", "version"} <= set(row):
            return rows, MISSING
        updates = request.path.endswith("update")
        new = (stored if stored and updates else dict.fromkeys(OPTIONAL_COLUMNS)) | row
        if new == stored:
            counts["duplicates"] += 1
        elif stored and request.path.startswith(VERSIONED) and new["version"] <= stored["version"]:
            counts["stale"] += 1
            counts["ties"] += new["version"] == stored["version"]
        else:
            counts["inserted" if not stored else "updated" if updates else "replaced"] += 1
            after[row["id"]] = new
    return after, dict(+counts)


def endings(rows: Rows, steps: list[Step]) -> Iterator[Rows]:
    """What each order of the steps leaves, if it gives the answers that were recorded."""
    if not steps:
        yield rows
    first_end = min((step.answer.done for step in steps), default=math.inf)
    for step in steps:
        after, due = applied(rows, step.answer)
        if step.began <= first_end and due == outcome(step.answer):
            yield from endings(after, [other for other in steps if other is not step])


def races(steps: list[Step]) -> Iterator[list[Step]]:
    """Cuts them wherever none is under way."""
    race: list[Step] = []
    for step in sorted(steps, key=lambda step: step.began):
        if race and step.began > max(other.answer.done for other in race):
            yield race
            race = []
        race.append(step)
    yield race


def check_updates(record: Record, verdict: Verdict) -> None:
    accounts: dict[tuple[str, int], list[Step]] = collections.defaultdict(list)
    for attempts in by_op(record.of_kind("update", "updated rows")).values():
        request = attempts[0].request
        answers = sorted((each for each in attempts if not each.inconclusive()), key=lambda each: each.done)
        if not answers:  # A change without a key repeats one that cannot apply again.
            if request.key:
                verdict.violations["progress"].append(f"never answered: {attempts[-1]} {attempts[-1].answer}")
            continue
        account = json.loads(request.body)[0]["account"] if request.body else account_of(answers[0])
        accounts[request.path.rpartition("/")[0], account].append(Step(attempts[0].sent, answers[0]))
        for repeat in answers[1:]:
            check_repeat(repeat, answers[0], verdict)
    for (table, _), steps in accounts.items():
        check_steps("versions" if table == VERSIONED else "updates", steps, verdict)
    for update in record.restored:
        if update.request.kind == "update" and update.status == 200:
            check_too_old(update, verdict)


def check_too_old(update: Exchange, verdict: Verdict) -> None:
    verdict.expect("restore", outcome(update) == {"stale": 1}, lambda: f"{update} {update.answer} is not stale")


def check_repeat(repeat: Exchange, first: Exchange, verdict: Verdict) -> None:
    same = outcome(repeat) == outcome(first)
    verdict.expect("update once", same, lambda: f"{repeat} {repeat.answer} differs from {first} {first.answer}")


def check_steps(promise: str, steps: list[Step], verdict: Verdict) -> None:
    """Stops at the first race that nothing explains, since the rows are unknown from then on."""
    possible: list[Rows] = [{}]
    for race in races(steps):
        verdict.checked[promise] += len(race)
        found = {json.dumps(end, sort_keys=True): end for rows in possible for end in endings(rows, race)}
        if not found:
            told = "; ".join(f"{step.answer} {step.answer.request.body} {step.answer.answer}" for step in race)
            verdict.violations[promise].append(f"no order explains {told}, after {possible[0]}")
            return
        possible = list(found.values())
