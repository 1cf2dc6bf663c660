"""Columns, tokens, rights, removed services and detours: what the steward and the withdrawer were told."""

import json
import math

from .history import by_op
from .record import Exchange, Record
from .verdict import Verdict

DUE_AFTER_A_CHANGE = {
    "with a new right": ("errors", 200),
    "without the right": ("revoked", 403),
    "of a removed principal": ("revoked", 401),
    "to a new service": ("deploy", 200),
    "to a removed service": ("deploy", 404),
}


def column_names(schema: str) -> set[str]:
    return {column["name"] for column in json.loads(schema)["columns"]}


def check_columns(record: Record, verdict: Verdict) -> None:
    alters = [(each.done, column_names(each.request.body)) for each in record.of_kind("alter") if each.status == 200]
    for read in record.of_kind("columns", "schema"):
        if read.status == 200:
            due = max((names for done, names in alters if done < read.sent), key=len, default={"account"})
            check_shown(read, due, verdict)


def check_shown(read: Exchange, due: set[str], verdict: Verdict) -> None:
    if read.request.kind == "schema":
        missing = due - column_names(read.answer)
    else:
        missing = due - {name for row in json.loads(read.answer)["rows"] for name in row}
    verdict.expect("columns", not missing, lambda: f"{read}: lacks {sorted(missing)}")


class TokenChecker:
    """Tokens are revoked one after another, so a node that has heard of one revocation has all earlier ones."""

    def __init__(self, record: Record, verdict: Verdict) -> None:
        self._record = record
        self._verdict = verdict
        self._revocations = by_op(record.of_kind("revoke"))
        self._acknowledged = [each for each in record.of_kind("revoke") if each.status == 200]

    def check(self) -> None:
        for attempts in self._revocations.values():
            self._check_revocation(attempts)
        for use in self._record.of_kind("guest read", "guest change"):
            if not use.inconclusive() and use.request.op in self._revocations:
                self._check_use(use)

    def _check_revocation(self, attempts: list[Exchange]) -> None:
        known = attempts[0].status != 404
        self._verdict.expect("revoked", known, lambda: f"{attempts[0]}: does not know a token that was issued")

    def _check_use(self, use: Exchange) -> None:
        last = self._revocations[use.request.op][-1]
        since = math.inf if last.inconclusive() else last.sent
        if any(since <= each.sent and each.done < use.sent for each in self._acknowledged):
            self._verdict.expect("revoked", use.status == 401, lambda: f"{use}: honoured after {last}")


def check_withdrawals(record: Record, verdict: Verdict) -> None:
    """The withdrawer sends these only after the change was acknowledged, and before it makes the next."""
    for kind, (promise, status) in DUE_AFTER_A_CHANGE.items():
        for use in record.of_kind(kind):
            if not use.inconclusive():
                check_status(use, promise, status, verdict)


def check_status(use: Exchange, promise: str, status: int, verdict: Verdict) -> None:
    verdict.expect(promise, use.status == status, lambda: f"{use}: not {status}: {use.answer}")


def check_detours(record: Record, verdict: Verdict) -> None:
    attempts = by_op(record.exchanges)
    for event in record.named("insisted"):
        for op in event["ops"]:
            check_served(attempts[op][-1], verdict)


def check_served(last: Exchange, verdict: Verdict) -> None:
    verdict.expect("detour", last.status == 200, lambda: f"{last} {last.answer}")
