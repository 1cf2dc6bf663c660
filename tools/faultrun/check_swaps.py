"""A call or a restore sees one generation of a replaced table whole, and never an earlier one than was known."""

import functools
import json

from .record import GENERATION_ROWS, Exchange, Record
from .verdict import Verdict


def check_swaps(record: Record, verdict: Verdict) -> None:
    calls = [call for call in record.of_kind("generations") if call.status == 200]
    replacements = record.named("replacement")
    # From when each generation is known to have been there.
    known = [(each["at"], each["generation"]) for each in replacements if not each["failure"]]
    known += [(call.done, line["generation"]) for call in calls for line in json.loads(call.answer)["rows"]]
    first_known = {generation: at for at, generation in sorted(known, reverse=True)}

    def check(call: Exchange, began: float, ended: float) -> None:
        least = max((generation for generation, at in first_known.items() if at < began), default=0)
        possible = [
            each["generation"] for each in replacements if each["began"] < ended and each["generation"] >= least
        ]
        holds = json.loads(call.answer)["rows"] in ([{"generation": one, "n": GENERATION_ROWS}] for one in possible)
        verdict.expect("swap", holds, functools.partial("{} {} is none of {}".format, call, call.answer, possible))

    for call in calls:
        check(call, call.sent, call.done)
    backups = [event for event in record.named("backup") if not event["failure"]]
    for call in record.restored:
        if call.request.kind == "generations" and call.status == 200:
            check(call, backups[-1]["began"], backups[-1]["at"])
