"""Judges a record against every promise."""

import collections
import itertools
import json
import math
from typing import Any

from .check_calls import CallChecker
from .check_catalog import TokenChecker, check_columns, check_detours, check_withdrawals
from .check_labels import check_labels
from .check_repeats import check_repeats
from .check_rows import account_of, check_last_rows, check_reads, check_restore, check_writes
from .check_stale import check_changes, check_late_drops, check_late_writes
from .check_swaps import check_swaps
from .check_updates import check_updates
from .history import History, by_op
from .meter import ALARMS, totals
from .record import Exchange, Record
from .verdict import Verdict

# What a correct request may be refused with, whatever has failed.
PASSING = {(503, "unavailable"), (504, "deadline")}
# What a key or id may be refused with. Other checks decide whether it was due.
FINAL = {
    "call": {(422, "key_reused"), (410, "expired")},
    "lookup": {(404, "not_found"), (410, "expired")},
    "receipt": {(404, "not_found"), (410, "expired")},
    "misuse": {(422, "key_reused"), (409, "conflict")},
    "update": {(409, "conflict")},
    "erase": {(404, "not_found"), (410, "expired")},
    "change misuse": {(422, "key_reused")},
    "revoke": {(404, "not_found")},
    "guest read": {(401, "unauthenticated")},
    "guest change": {(401, "unauthenticated"), (404, "not_found")},
    "without the right": {(403, "forbidden")},
    "of a removed principal": {(401, "unauthenticated")},
    "to a removed service": {(404, "not_found")},
    "dropped table": {(404, "not_found")},
    "restored call": {(410, "expired")},
    "restored erase": {(404, "not_found"), (410, "expired")},
    "restored revoke": {(401, "unauthenticated")},
}
ROUTED_AFTER_S = 2  # The first part of a cut is spent on noticing it.
SWAP_S = 1  # From the note of an old disk until the node has been killed for it.


def judge(record: Record) -> Verdict:
    verdict = Verdict()
    history = History(record)
    check_last_rows(record, history, verdict)
    check_reads(record, history, verdict)
    check_writes(record, history, verdict)
    CallChecker(record, history, verdict).check()
    check_columns(record, verdict)
    TokenChecker(record, verdict).check()
    check_withdrawals(record, verdict)
    check_detours(record, verdict)
    check_changes(record, verdict)
    check_late_writes(record, verdict)
    check_late_drops(record, verdict)
    check_updates(record, verdict)
    check_labels(record, verdict)
    check_swaps(record, verdict)
    check_repeats(record, verdict)
    check_restore(record, history, verdict)
    for purge in record.named("purge"):
        check_purge(purge, record, verdict)
    for statement in record.of_kind("balance"):
        check_balance(statement, verdict)
    for sample in record.named("metrics"):
        check_alarms(sample, verdict)
    for exchange in record.exchanges + record.restored:
        if exchange.status and exchange.request.kind != "setup":
            with verdict.also_under("overload" if exchange.problem().get("reason") == "overloaded" else None):
                check_form(exchange, verdict)
    check_progress(record, history, verdict)
    return verdict


def check_purge(purge: dict[str, Any], record: Record, verdict: Verdict) -> None:
    """It proves nothing if the row was not to be seen before, or if an old disk may have brought it back."""
    old_disks = [fault["at"] for fault in record.named("fault") if fault["fault"].startswith("old disk")]
    if purge["failure"] or any(purge["began"] - SWAP_S < at < purge["at"] for at in old_disks):
        return
    if purge["before"] or purge["after"]:
        verdict.expect("purge", not purge["after"], lambda: f"at {purge['at']:.1f} s it is in {purge['after']}")


def check_balance(statement: Exchange, verdict: Verdict) -> None:
    if statement.status == 200:
        balances = json.loads(statement.answer)["rows"] == [{"gap": 0}]
        verdict.expect("one version", balances, lambda: f"{statement} {statement.request.body}: {statement.answer}")


def check_alarms(sample: dict[str, Any], verdict: Verdict) -> None:
    raised = [name for name in ALARMS if sample["values"].get(name)]
    verdict.expect("audits", not raised, lambda: f"{sample['url']} at {sample['at']:.1f} s: {raised}")


def check_form(exchange: Exchange, verdict: Verdict) -> None:
    headers, problem = exchange.headers, exchange.problem()
    rules = {}
    if exchange.request.kind == "call":
        rules["Tallyhost-Call-Id"] = "tallyhost-call-id" in headers
        rules["Server-Timing"] = "server-timing" in headers
        rules["Tallyhost-Artifact"] = ("tallyhost-artifact" in headers) == (exchange.status == 200)
        rules["Idempotent-Replayed"] = bool(exchange.request.key) or "idempotent-replayed" not in headers
    if exchange.status != 200:
        refusal = (exchange.status, problem.get("code"))
        rules["content type"] = headers.get("content-type") == "application/problem+json"
        rules["fields"] = problem.get("status") == exchange.status and all(map(problem.get, ("reason", "detail")))
        rules["code"] = refusal in PASSING | FINAL.get(exchange.request.kind, set())
        rules["retryable"] = problem.get("retryable") is (refusal in PASSING)
        rules["Retry-After"] = exchange.status != 503 or "retry-after" in headers
    wrong = [rule for rule, holds in rules.items() if not holds]
    verdict.expect("errors", not wrong, lambda: f"{exchange}: wrong {wrong}: {exchange.answer}")


def check_progress(record: Record, history: History, verdict: Verdict) -> None:
    def fail(why: str) -> None:
        verdict.expect("progress", False, lambda: why)

    verdict.checked["progress"] += len(record.named("healed"))
    for event in record.named("stuck") + record.named("crash"):
        fail(f"{event['event']} at {event['at']:.1f}: {event['why']}")
    if len(by_op(record.of_kind("shorten"))) > len(record.named("expired")):
        fail("rows outlived a shorter retention to the end")
    if not record.named("end"):
        return fail("the record ends before the last reads")
    for write in history.writes:
        if not any(attempt.status == 200 for attempt in write.attempts):
            fail(f"never acknowledged: {write.attempts[-1]} {write.attempts[-1].answer}")
    last = [each for each in record.exchanges if each.sent > record.named("last_reads")[0]["at"] and each.status]
    read = {account_of(each) for each in last if each.request.kind == "rows" and each.status == 200}
    verdict.expect("progress", read == set(history.homes), lambda: f"unreadable accounts: {set(history.homes) - read}")
    calls = [each for each in last if each.request.kind == "call"]
    serving = {call.url for call in calls if call.status == 200}
    verdict.checked["progress"] += len(serving)
    if not serving:
        fail("no node serves a call at the end")
    for call in {call.url: call for call in calls if call.url not in serving}.values():
        fail(f"still refused at the end: {call} {call.answer}")


def summary(record: Record) -> str:
    """What happened, for the reader. None of it is judged."""

    def counted(names: list[str]) -> str:
        return "; ".join(f"{name} x{count}" for name, count in sorted(collections.Counter(names).items()))

    def outcome(exchange: Exchange) -> str:
        return f"{exchange.status} {exchange.problem().get('reason', '')}".strip() if exchange.status else "no answer"

    lines = [f"faults: {counted([event['fault'] for event in record.named('fault')]) or 'none recorded'}"]
    for kind in sorted({exchange.request.kind for exchange in record.exchanges} - {"setup"}):
        lines.append(f"{kind}: {counted([outcome(exchange) for exchange in record.of_kind(kind)])}")
    end = min((event["at"] for event in record.named("faults_over")), default=math.inf)
    wide = sorted(
        min(call.done, end)
        for call in record.of_kind("call")
        if call.status == 200 and "accounts" not in call.request.body and "idempotent-replayed" not in call.headers
    )
    gap_s, at = max(((later - earlier, earlier) for earlier, later in itertools.pairwise(wide)), default=(0, 0))
    lines.append(f"longest time without a new result over all partitions: {gap_s:.1f} s, from {at:.1f} s")
    lines.append(f"the nodes counted at least: {', '.join(f'{name} {n}' for name, n in totals(record).items())}")
    for cut in record.named("lone_cut"):
        calls = [
            call for call in record.of_kind("call") if cut["since"] + ROUTED_AFTER_S < call.sent < call.done < cut["at"]
        ]
        calls = [call for call in calls if not call.request.deadline_ms]  # Bursts are meant to fail.
        refused = sum(call.inconclusive() for call in calls)
        lines.append(f"one link cut at {cut['since']:.1f} s: {refused} of {len(calls)} calls failed")
    for name in ("backup", "purge", "replacement"):
        lines.append(f"{name}: {counted(['failed' if each['failure'] else 'done' for each in record.named(name)])}")
    if healed := record.named("healed"):
        slowest = max(healed, key=lambda event: event["after_s"])
        lines.append(f"slowest of {len(healed)} recoveries: {slowest['after_s']:.1f} s, until {slowest['at']:.1f} s")
        lines += [f"  at {at:.1f} s: {ailment}" for at, ailment in slowest["ailments"][-3:]]
    for over in record.named("faults_over"):
        answered = {each.url for each in record.exchanges if each.sent > over["at"] and each.status}
        lines.append(f"nodes that gave no answer at the end: {sorted(set(over['urls']) - answered) or 'none'}")
    return "\n".join(lines)
