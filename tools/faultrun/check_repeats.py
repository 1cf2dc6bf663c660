"""A restored cluster knows the keys, erasures and revocations that were acknowledged before its backup began."""

from .check_calls import identity
from .check_stale import outcome
from .history import by_op
from .record import Exchange, Record
from .verdict import Verdict

REPEAT = "restored "  # The start of such a request's kind. Its op is that of the request that it follows up.


def check_repeats(record: Record, verdict: Verdict) -> None:
    successes = by_op([each for each in record.exchanges if each.status == 200])
    for repeat in record.restored:
        if repeat.request.kind.startswith(REPEAT) and not repeat.inconclusive():
            check_repeat(repeat, successes[repeat.request.op][0], verdict)


def check_repeat(repeat: Exchange, first: Exchange, verdict: Verdict) -> None:
    match repeat.request.kind.removeprefix(REPEAT):
        case "call":  # It may have expired or been erased since, but it never runs again.
            known = repeat.status == 410 or identity(repeat) == identity(first)
        case "change":
            known = outcome(repeat) == outcome(first)
        case "erase":
            known = repeat.status != 200
        case _:
            known = repeat.status == 401
    verdict.expect("restore", known, lambda: f"{repeat} {repeat.answer[:200]}, after {first} {first.answer[:200]}")
