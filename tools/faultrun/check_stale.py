"""Changes apply once, and nothing applies late."""

import collections
import json

from .check_rows import account_of
from .history import by_op
from .record import CHANGE_DEADLINE_S, Exchange, Record
from .verdict import Verdict


def outcome(change: Exchange) -> tuple[int, object]:
    """Which nodes have not heard of a change may differ from one answer to the next."""
    answer = json.loads(change.answer)
    return change.status, answer["code"] if change.status != 200 else answer | {"unheard": None}


def check_changes(record: Record, verdict: Verdict) -> None:
    changes = record.of_kind("change", "change again", "shorten", "deploy", "issue", "revoke")
    for attempts in by_op([each for each in changes if each.request.key and not each.inconclusive()]).values():
        for attempt in attempts[1:]:
            check_same(attempt, attempts[0], verdict)
    for each in record.of_kind("change misuse", "scratch rows"):
        if not each.inconclusive():
            check_harmless(each, verdict)


def check_same(repeat: Exchange, first: Exchange, verdict: Verdict) -> None:
    same = outcome(repeat) == outcome(first)
    verdict.expect("change once", same, lambda: f"{repeat} {repeat.answer} differs from {first} {first.answer}")


def check_harmless(each: Exchange, verdict: Verdict) -> None:
    if each.request.kind == "change misuse":
        harmless = each.problem().get("code") == "key_reused"
    else:
        harmless = each.status == 200 and len(json.loads(each.answer)["rows"]) == 1
    verdict.expect("change once", harmless, lambda: f"{each} {each.answer}")


def check_late_writes(record: Record, verdict: Verdict) -> None:
    reads = collections.defaultdict(list)
    for read in record.of_kind("hurried rows"):
        if read.status == 200:
            reads[account_of(read)].append((read, {row["id"] for row in json.loads(read.answer)["rows"]}))
    for write in record.of_kind("hurried"):
        [row] = json.loads(write.request.body)
        check_late_write(write, [(read, row["id"] in ids) for read, ids in reads[row["account"]]], verdict)


def check_late_drops(record: Record, verdict: Verdict) -> None:
    """A table that is still there a deadline after its drop was given up must stay."""
    for drop in record.of_kind("hurried drop"):
        looks = [look for look in record.of_kind("dropped table") if look.request.path == drop.request.path]
        due = drop.done + (0 if drop.status == 200 else CHANGE_DEADLINE_S)
        check_late_drop(drop, [look for look in looks if look.sent >= due and not look.inconclusive()], verdict)


def check_late_drop(drop: Exchange, looks: list[Exchange], verdict: Verdict) -> None:
    statuses = {look.status for look in looks} | ({404} if drop.status == 200 else set())
    if looks:
        verdict.expect("not late", len(statuses) == 1, lambda: f"{drop}: then {', '.join(map(str, looks))}")


def check_late_write(write: Exchange, sightings: list[tuple[Exchange, bool]], verdict: Verdict) -> None:
    """It had arrived when its client gave up, if ever. A row that is absent a deadline later must stay so."""
    due = write.done + (0 if write.status == 200 else write.request.deadline_ms / 1000)
    absent = [read for read, seen in sightings if read.sent >= due and not seen]
    if write.status == 200:
        verdict.expect("P1", not absent, lambda: f"{write}: missing from {absent[0]}")
    elif absent:
        late = [read for read, seen in sightings if seen]
        verdict.expect("not late", not late, lambda: f"{write}: absent from {absent[0]}, and there in {late[-1]}")
