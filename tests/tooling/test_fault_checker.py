"""The fault run's checker passes a record of a correct cluster, and catches each way of doctoring it."""

import copy
import dataclasses
import json

import pytest
from faultrun.balancer import STATEMENTS, balance
from faultrun.caller import census
from faultrun.checker import judge
from faultrun.labeller import labelling, rows_by_label
from faultrun.ledger import LEDGER
from faultrun.record import GENERATION_ROWS, LABELLED, LABELS, PLAIN, VERSIONED, Exchange, Record, Request, time_text
from faultrun.replacer import generations
from faultrun.steward import fresh, keyed, notes_schema
from faultrun.updater import read_updated
from faultrun.verdict import PROMISES
from faultrun.writer import TABLE, read_rows


def row(account, row_id, mark, bucket, amount):
    return {"account": account, "id": row_id, "mark": mark, "bucket": bucket, "amount": amount}


A, B, C, D = row(1, 1, 1000, 0, 100), row(2, 1, 20_000, 0, -95), row(1, 2, 300_000, 47, 10), row(2, 2, 4_000_000, 3, -1)


def answered(request, at, answer, **headers):
    return Exchange(request, "node", at, at + 0.5, 200, headers, json.dumps(answer))


def refused(request, at, status, code, reason="why"):
    problem = {"status": status, "code": code, "reason": reason, "detail": "Why.", "retryable": status > 500}
    headers = {"content-type": "application/problem+json", "tallyhost-call-id": "none", "server-timing": "total"}
    return Exchange(request, "node", at, at + 0.5, status, headers | {"retry-after": "1"}, json.dumps(problem))


def insert(op, *rows):
    return Request("write", op, "POST", f"{TABLE}/rows", json.dumps(rows), op)


def counted(rows):
    accounts, buckets = {}, {}
    for each in rows:
        marks = accounts.setdefault(each["account"], {"count": 0, "sum": 0})
        marks["count"] += 1
        marks["sum"] += each["mark"]
        buckets[each["bucket"]] = buckets.get(each["bucket"], 0) + each["amount"]
    top = [{"bucket": bucket, "sum": buckets[bucket]} for bucket in sorted(buckets, key=buckets.get, reverse=True)]
    return {"accounts": accounts, "top": top[:2]}


def result(op, at, *rows):
    answer = {"tag": op, "accepted": at, "versions": [2] * 4, **counted(rows)}
    headers = {"tallyhost-call-id": f"id-{op}", "tallyhost-artifact": "two", "server-timing": "total"}
    return answered(census(op, None, k=2), at, answer, **headers)


def window(op, at, shops, *rows, **filters):
    exchange = result(op, at, *rows)
    tops = {"top": [{"shop": shop, "sum": total} for shop, total in shops], "top_accounts": []}
    for account in sorted({each["account"] for each in rows}):
        total = sum(each["amount"] for each in rows if each["account"] == account)
        tops["top_accounts"].append({"account": account, "sum": total})
    request = census(op, None, 2, "window", **filters)
    return dataclasses.replace(exchange, request=request, answer=json.dumps(json.loads(exchange.answer) | tops))


def again(first, at, request=None):
    headers = first.headers | {"idempotent-replayed": "true"}
    return dataclasses.replace(first, request=request or first.request, sent=at, done=at + 0.5, headers=headers)


def listing(account, at, *rows):
    return answered(read_rows(account), at, {"partition": account - 1, "epoch": 1, "node": account, "rows": rows})


def entry(partition, rows):
    return {"id": partition, "epoch": 1, "node": partition + 1, "rows": rows}


def guest(kind, at, status, url="node"):
    request = Request(f"guest {kind}", "t1", "GET", "")
    code = "unauthenticated" if status == 401 else "not_found"
    exchange = answered(request, at, {}) if status == 200 else refused(request, at, status, code)
    return dataclasses.replace(exchange, url=url)


def summary(op, at, *rows, accounts=None):
    """Of the ledger's times from 100 on."""
    exchange = result(op, at, *rows)
    amounts = [each["amount"] for each in rows]
    answer = json.loads(exchange.answer) | {"extremes": [min(amounts), max(amounts)]}
    request = census(op, accounts, 1, "ledger/summary", **{"from": 100, "to": 1000})
    return dataclasses.replace(exchange, request=request, answer=json.dumps(answer))


def fees(op, at, least, *rows):
    exchange = summary(op, at, *rows)
    request = dataclasses.replace(exchange.request, path=exchange.request.path.replace("summary", "fees"))
    answer = json.loads(exchange.answer) | {"fees": [{"account": 3, "fee": least}]}
    return dataclasses.replace(exchange, request=request, answer=json.dumps(answer))


def generation(at, *numbers, rows=GENERATION_ROWS):
    return answered(generations(), at, {"rows": [{"generation": number, "n": rows} for number in numbers]})


def booking(op, at, counts, *rows):
    return answered(dataclasses.replace(insert(op, *rows), path=f"{LEDGER}/rows"), at, counts)


def booked(at, *rows):
    return answered(read_rows(3, LEDGER), at, {"partition": 0, "epoch": 1, "node": 1, "rows": rows})


def hurried_rows(at, *ids):
    return answered(fresh("hurried rows", "GET", "?key=1"), at, {"rows": [{"id": each} for each in ids]})


def update(table, at, counts, **fields):
    body = json.dumps([{"account": 1, "id": 1, **fields}])
    return answered(keyed("update", "POST", f"{table}/rows?on_conflict=update", body), at, counts)


def updated_rows(table, at, **fields):
    stored = {"account": 1, "id": 1, "mark": 5, "version": 1, **dict.fromkeys("abcd"), **fields}
    return answered(read_updated(table, 1), at, {"rows": [stored]})


def labelled(at, *labels):
    return answered(rows_by_label(), at, [{"label": label, "rows": 1} for label in labels])


def restored(exchange):
    return dataclasses.replace(exchange, request=dataclasses.replace(exchange.request, restored=True))


def followed_up(exchange):
    request = dataclasses.replace(exchange.request, kind=f"restored {exchange.request.kind}", restored=True)
    return dataclasses.replace(exchange, request=request)


OLD, E, F = ({**row(3, at, 7**at, 0, at), "ts": time_text(time_us)} for at, time_us in ((1, 5), (2, 100), (3, 999)))
MOVED = {**F, "mark": 11, "ts": time_text(1000)}
PADDED = dataclasses.replace(result("padded", 58, A, B, C, D), request=census("padded", None, 2, pad=2))
PADDED.answer = json.dumps(json.loads(PADDED.answer) | {"accepted": time_text(58), "pad": [58, 59]})
DROP = keyed("change", "DELETE", "")
LOOK = fresh("dropped table", "GET", "/table")
NEWER = update(VERSIONED, 81, {"updated": 1}, version=3, a=7)
CALL = result("call", 5, A, B, C)
SETUP = {"partitions": 2, "homes": {1: 0, 2: 1}, "retention_s": 60, "artifacts": {"one": 1, "two": 2}}
SETUP |= {"ledger_homes": {3: 0}, "expiring": [3]}
EVENTS = [{"event": "setup", **SETUP}, {"event": "last_reads", "at": 100}, {"event": "end", "at": 110}]
EVENTS += [{"event": "insisted", "ops": ["note"]}]
EVENTS += [{"event": "fault", "fault": "old disk", "nodes": [1], "at": 50}]
EVENTS += [{"event": "expired", "op": "shorten", "at": 27, "cutoff_us": 50}]
EVENTS += [{"event": "backup", "began": 4, "at": 5, "failure": None}, {"event": "restore", "failure": None}]
PURGE = {"event": "purge", "began": 60, "at": 61, "failure": None, "before": ["log"], "after": []}
SAMPLE = {"event": "metrics", "at": 60, "url": "node", "values": {"reuse_differences_total": 0}}
EVENTS += [PURGE, SAMPLE]
EVENTS += [
    {"event": "replacement", "generation": number, "began": began, "at": began + 3, "failure": failure}
    for number, began, failure in ((1, 0, None), (2, 10, None), (3, 20, "no answer"))
]
OLD_DEPLOY = Request("deploy", "d1", "PUT", "", "one", "d1")
CORRECT = {
    "old deploy": answered(OLD_DEPLOY, 0, {}),
    "deploy": answered(Request("deploy", "d2", "PUT", "", "two"), 1, {}),
    "first write": answered(insert("w1", A, B), 2, {"inserted": 2, "duplicates": 0}),
    "second write": answered(insert("w2", C), 3, {"inserted": 1, "duplicates": 0}),
    "refusal": refused(CALL.request, 4, 503, "unavailable"),
    "call": CALL,
    "replay": again(CALL, 6),
    "lookup": again(CALL, 7, Request("lookup", "id-call", "GET", "")),
    "receipt": answered(
        Request("receipt", "id-call", "GET", ""), 8, {"artifact": "two", "partitions": [entry(0, 2), entry(1, 1)]}
    ),
    "reuse": refused(dataclasses.replace(census("other", [1]), key="call"), 9, 422, "key_reused"),
    "late write": answered(insert("w1", A, B), 10, {"inserted": 2, "duplicates": 0}),
    "altered write": refused(dataclasses.replace(insert("w1", D), kind="misuse"), 11, 422, "key_reused"),
    "lost answer": Exchange(insert("w3", D), "node", 12, 12.5),
    "before it applies": result("early", 13, A, B, C),
    "after it applies": result("late", 14, A, B, C, D),
    "and again": result("later", 15, A, B, C, D),
    "retried write": answered(insert("w3", D), 16, {"inserted": 1, "duplicates": 0}),
    "late ids": window("w-late", 17, [(992, 10), (64, -1)], C, D, **{"from": 2}),
    "high amounts": window("w-high", 18, [(1000, 100)], A, **{"from": 0, "to": 2, "least": -94}),
    "one bucket": window("w-one", 19, [(992, 10)], C, **{"from": 0, "bucket": 47}),
    "booking": booking("l1", 20, {"inserted": 3}, OLD, E, F),
    "summary": summary("s1", 21, E, F),
    "fees": fees("f1", 21, 2, E, F),
    "move": booking("l2", 22, {"replaced": 1}, MOVED),
    "summary after the move": summary("s2", 23, E),
    "summary of a list": summary("s3", 23, E, accounts=[3]),
    "before the expiry": booked(24, OLD, E, MOVED),
    "shorten": answered(Request("shorten", "shorten", "PUT", ""), 25, {}),
    "last bookings": booked(101, E, MOVED),
    "drop": answered(DROP, 32, {"unheard": [2]}),
    "drop again": answered(dataclasses.replace(DROP, kind="change again"), 33, {}),
    "table after the drop": answered(fresh("scratch rows", "GET", ""), 34, {"rows": [{"id": 1}]}),
    "hurried": Exchange(Request("hurried", "h", "POST", "", '[{"account": 1, "id": 9}]', deadline_ms=200), "", 35, 35),
    "past its deadline": hurried_rows(37),
    "long past it": hurried_rows(38),
    "hurried drop": Exchange(fresh("hurried drop", "DELETE", LOOK.path), "", 35, 35),
    "past the drop's deadline": answered(LOOK, 56, {}),
    "right taken": refused(fresh("without the right", "POST", ""), 44, 403, "forbidden"),
    "principal removed": refused(fresh("of a removed principal", "POST", ""), 45, 401, "unauthenticated"),
    "service removed": refused(fresh("to a removed service", "POST", ""), 45, 404, "not_found"),
    "restored call": followed_up(again(CALL, 122)),
    "restored drop": followed_up(answered(DROP, 122, {})),
    "restored erasure": followed_up(refused(Request("erase", "id-padded", "GET", ""), 122, 410, "expired")),
    "restored revocation": followed_up(refused(Request("revoke", "t1", "GET", ""), 122, 401, "unauthenticated")),
    "overloaded": refused(census("burst", None), 57, 503, "unavailable", "overloaded"),
    "padded": PADDED,
    "erasure": answered(Request("erase", "id-padded", "DELETE", ""), 59, {}),
    "erased": refused(PADDED.request, 60, 410, "expired"),
    "restored rows": restored(listing(1, 120, A, C)),
    "restored version": restored(update(VERSIONED, 121, {"stale": 1}, version=-3)),
    "alter": answered(fresh("alter", "PUT", "", notes_schema(1)), 40, {}),
    "columns": answered(fresh("columns", "GET", ""), 41, {"rows": [{"account": 1, "c0": None}]}),
    "schema": Exchange(fresh("schema", "GET", ""), "node", 41, 41.1, 200, {}, notes_schema(1)),
    "live token": guest("read", 42, 200),
    "revoke": answered(Request("revoke", "t1", "DELETE", ""), 43, {"unheard": [2]}),
    "revoked token": guest("read", 46, 401),
    "token at an unheard node": guest("read", 46, 401, "far"),
    "change at an unheard node": guest("change", 47, 401, "far"),
    "token on an old disk": guest("read", 52, 401),
    "detour": answered(Request("note", "note", "POST", ""), 55, {}),
    "expired": refused(CALL.request, 70, 410, "expired"),
    "row to update": update(PLAIN, 80, {"inserted": 1}, version=1, mark=5),
    "update of one column": update(PLAIN, 81, {"updated": 1}, a=7),
    "update of another": update(PLAIN, 81, {"updated": 1}, b=8),
    "both columns": updated_rows(PLAIN, 82, a=7, b=8),
    "row with a version": update(VERSIONED, 80, {"inserted": 1}, version=1, mark=5),
    "newer version": NEWER,
    "before a swap": generation(11, 1),
    "after a swap": generation(14, 2),
    "after an unanswered swap": generation(24, 3),
    "restored generation": restored(generation(122, 1)),
    "older version": update(VERSIONED, 82, {"stale": 1}, version=2, b=8),
    "newer version again": again(NEWER, 83),
    "newest version": updated_rows(VERSIONED, 84, version=3, a=7),
    "label": answered(labelling(LABELS, account=1, label=2), 85, {"inserted": 1}),
    "label without a row": labelled(86),
    "labelled row": answered(labelling(LABELLED, account=1), 87, {"inserted": 1}),
    "during that write": labelled(87, 2),
    "second label": answered(labelling(LABELS, account=1, label=3), 89, {"replaced": 1}),
    "after the second label": labelled(90, 3),
    "balance": answered(balance(STATEMENTS[0]), 91, {"rows": [{"gap": 0}]}),
    "last rows": listing(1, 101, A, C),
    "other last rows": listing(2, 102, B, D),
    "last call": result("last", 103, A, B, C, D),
}


def edited(name, headers=None, **answer):
    exchange = CORRECT[name]
    text = json.dumps(json.loads(exchange.answer) | answer)
    return {name: dataclasses.replace(exchange, answer=text, headers=exchange.headers | (headers or {}))}


def honoured(name):
    return {name: answered(CORRECT[name].request, CORRECT[name].sent, {})}


def verdict_on(changes, events=EVENTS):
    exchanges = sorted((each for each in (CORRECT | changes).values() if each), key=lambda each: each.sent)
    first, second = ([each for each in exchanges if each.request.restored == it] for it in (False, True))
    return judge(Record(copy.deepcopy(first), events, second))


DOCTORED = {
    "a lost write": ("P1", edited("last rows", rows=[A])),
    "a changed value": ("P1", edited("last rows", rows=[A, {**C, "amount": 11}])),
    "a stale call": ("P2", edited("before it applies", **counted([A, B]))),
    "a stale read of rows": ("P2", {"read": listing(1, 20, A)}),
    "two generations": ("swap", {"before a swap": generation(11, 1, 2)}),
    "no generation": ("swap", {"before a swap": generation(11)}),
    "half a generation": ("swap", {"after a swap": generation(14, 2, rows=1)}),
    "a replaced generation": ("swap", {"after a swap": generation(14, 1)}),
    "a swap that is undone": ("swap", {"undone": generation(25, 2)}),
    "a generation from after the backup": ("swap", {"restored generation": restored(generation(122, 2))}),
    "a tie that is none": ("versions", edited("older version", ties=1)),
    "a row ahead of its label": ("labels", {"during that write": labelled(87, None)}),
    "a label ahead of its write": ("labels", {"during that write": labelled(87, 3)}),
    "a row under two labels": ("labels", {"both": labelled(89, 2, 3)}),
    "a labelled row that is missed": ("labels", {"none": labelled(88)}),
    "books that do not balance": ("one version", edited("balance", rows=[{"gap": 7}])),
    "a stale label": ("labels", {"after the second label": labelled(90, 2)}),
    "a write seen and then not": ("P2 order", edited("and again", **counted([A, B, C]))),
    "a second result": ("P3", edited("replay", accepted=6)),
    "a second id": ("P3", edited("replay", {"tallyhost-call-id": "new"})),
    "another result by id": ("P3", edited("lookup", accepted=7)),
    "a reused id": ("P3", edited("last call", {"tallyhost-call-id": "id-call"})),
    "another call's answer": ("P3", edited("last call", tag="call")),
    "a new result after expiry": ("P3", {"expired": result("call", 70, A, B, C, D)}),
    "a reused key that runs": ("P3 reuse", {"reuse": again(CALL, 9, CORRECT["reuse"].request)}),
    "a retry taken for reuse": ("P3 reuse", {"replay": refused(CALL.request, 10, 422, "key_reused")}),
    "an early expiry": ("P3 expiry", {"expired": refused(CALL.request, 60, 410, "expired")}),
    "a forgotten id": ("P3 expiry", {"lookup": refused(CORRECT["lookup"].request, 7, 404, "not_found")}),
    "a partition twice": ("P4", edited("last call", **counted([A, B, C, D, B, D]))),
    "a missing partition": ("P4", edited("last call", **counted([A, C]))),
    "a write from the future": ("P4", {"call": result("call", 5, A, B, C, D)}),
    "a row that a filter excludes": ("P4", edited("high amounts", accounts=counted([A, B])["accounts"])),
    "a row missed by a window": ("P4", edited("late ids", accounts=counted([C])["accounts"])),
    "a wrong winner in a window": ("top-K", edited("late ids", top=[{"shop": 992, "sum": 10}])),
    "a wrong top of accounts": ("top-K", edited("late ids", top_accounts=[{"account": 1, "sum": 10}])),
    "a stale sum": ("windows", {"summary after the move": summary("s2", 23, E, F)}),
    "a row past the end of a window": ("windows", {"summary after the move": summary("s2", 23, E, MOVED)}),
    "a stale maximum": ("windows", edited("summary after the move", extremes=[2, 3])),
    "a lost fee": ("top-K", {"fees": fees("f1", 21, None, E, F)}),
    "a stale key file": ("key lists", {"summary of a list": summary("s3", 23, E, F, accounts=[3])}),
    "pieces out of order": ("large answer", edited("padded", pad=[59, 58])),
    "a row that expires unasked": ("expiry", {"before the expiry": booked(24, E, MOVED)}),
    "an expired row that returns": ("expiry", {"read": booked(28, OLD, E, MOVED)}),
    "a backup that lacks a write": ("restore", edited("restored rows", rows=[A])),
    "a backup that lacks version_by": ("restore", edited("restored version", stale=0, updated=1)),
    "another answer to a change": ("change once", edited("drop again", version=2)),
    "a drop applied again": ("change once", edited("table after the drop", rows=[])),
    "a write applied late": ("not late", {"long past it": hurried_rows(38, 9)}),
    "a write just past its deadline": (
        "not late",
        {"past its deadline": hurried_rows(35.3), "long past it": hurried_rows(36, 9)},
    ),
    "a drop applied late": ("not late", {"look": refused(LOOK, 90, 404, "not_found")}),
    "a right that stays": ("revoked", honoured("right taken")),
    "a principal that stays": ("revoked", honoured("principal removed")),
    "a service that stays": ("deploy", honoured("service removed")),
    "a restored call that runs again": ("restore", edited("restored call", accepted=122)),
    "a restored drop that applies again": ("restore", edited("restored drop", version=2)),
    "a restored result that was erased": ("restore", honoured("restored erasure")),
    "a restored token that was revoked": ("restore", honoured("restored revocation")),
    "an outdated epoch": ("P4 receipt", edited("receipt", partitions=[entry(0, 2) | {"epoch": 2}, entry(1, 1)])),
    "a slow stale schema": (
        "columns",
        {"schema": Exchange(CORRECT["schema"].request, "", 41, 43, 200, {}, notes_schema(0))},
    ),
    "an old version after a lost answer": (
        "deploy",
        {
            "lost deploy": Exchange(OLD_DEPLOY, "node", -1, -0.5),
            **edited("last call", {"tallyhost-artifact": "one"}, versions=[1] * 4),
        },
    ),
    "an erased result": ("erased", {"erased": again(PADDED, 60)}),
    "an expiry without an erasure": ("P3 expiry", {"erasure": None, "restored erasure": None}),
    "an overload without a pause": ("overload", edited("overloaded", retryable=False)),
    "a short receipt": ("P4 receipt", edited("receipt", partitions=[entry(0, 2)])),
    "two leaders": ("P4 receipt", edited("last rows", node=3)),
    "a wrong winner": ("top-K", edited("last call", top=[{"bucket": 0, "sum": 100}, {"bucket": 47, "sum": 10}])),
    "a write applied again": ("write once", edited("late write", inserted=0, duplicates=2)),
    "an altered write taken": ("write once", {"altered write": answered(CORRECT["altered write"].request, 11, {})}),
    "a lost column": ("updates", {"both columns": updated_rows(PLAIN, 82, b=8)}),
    "a lower version that wins": ("versions", {"newest version": updated_rows(VERSIONED, 84, version=2, a=7, b=8)}),
    "a column of a stale update": ("versions", {"newest version": updated_rows(VERSIONED, 84, version=3, a=7, b=8)}),
    "a stale update counted as done": ("versions", edited("older version", stale=0, updated=1)),
    "an update applied again": ("update once", edited("newer version again", updated=0, duplicates=1)),
    "mixed versions": ("artifact", edited("last call", versions=[2, 1, 2, 2])),
    "an old version": ("deploy", edited("last call", {"tallyhost-artifact": "one"}, versions=[1] * 4)),
    "a read without a new column": ("columns", edited("columns", rows=[{"account": 1}])),
    "a stale schema": ("columns", edited("schema", **json.loads(notes_schema(0)))),
    "a revoked token that reads": ("revoked", {"revoked token": guest("read", 46, 200)}),
    "a token at an unheard node": ("revoked", {"token at an unheard node": guest("read", 46, 200, "far")}),
    "a token on an old disk": ("revoked", {"token on an old disk": guest("read", 52, 200)}),
    "a revoked token that deploys": ("revoked", {"change at an unheard node": guest("change", 47, 404, "far")}),
    "a token too new to revoke": ("revoked", {"revoke": refused(CORRECT["revoke"].request, 43, 404, "not_found")}),
    "no way around a cut": ("detour", {"detour": refused(CORRECT["detour"].request, 55, 503, "unavailable")}),
    "an unmarked replay": ("errors", edited("replay", {"idempotent-replayed": ""})),
    "a final refusal of a good call": ("errors", {"refusal": refused(CALL.request, 4, 404, "not_found")}),
    "a wrong retryable": ("errors", edited("refusal", retryable=False)),
    "a write that never ends": ("progress", {"retried write": None}),
    "no service at the end": ("progress", {"last call": refused(census("last", None), 103, 503, "unavailable")}),
    "unread rows": ("progress", {"last rows": None}),
}
BAD_EVENTS = {
    "purge": PURGE | {"after": ["log"]},
    "audits": SAMPLE | {"values": {"reuse_differences_total": 1}},
    "restore": {"event": "restore", "failure": "damaged"},
}


@pytest.mark.parametrize("promise", BAD_EVENTS)
def test_a_bad_event_is_caught(promise):
    assert set(verdict_on({}, [*EVENTS, BAD_EVENTS[promise]]).violations) == {promise}


def test_a_correct_record_passes_and_touches_every_promise():
    verdict = verdict_on({})
    assert not verdict.violations
    assert set(verdict.checked) == set(PROMISES) == {promise for promise, _ in DOCTORED.values()} | set(BAD_EVENTS)


@pytest.mark.parametrize("name", DOCTORED)
def test_a_doctored_record_is_caught(name):
    promise, changes = DOCTORED[name]
    assert promise in verdict_on(changes).violations


@pytest.mark.parametrize(("amount", "shown", "broken"), [(5, [A], {"P2"}), (-99, [A], {"P2"}), (-99, [], set())])
def test_a_window_must_show_a_replace(amount, shown, broken):
    new = {**A, "mark": 7, "amount": amount}
    changes = {
        "replace": answered(insert("w4", new), 30, {"replaced": 1}),
        "read": window("w-next", 31, [(1000, 100)][: len(shown)], *shown, **{"from": 0, "to": 2, "least": 0}),
        "expired": None,
        **dict.fromkeys(("padded", "erasure", "erased", "restored erasure")),
        "last rows": listing(1, 101, new, C),
        "last call": result("last", 103, new, B, C, D),
    }
    assert set(verdict_on(changes).violations) == broken


@pytest.mark.parametrize(
    "events", [EVENTS[:2] + EVENTS[3:], [*EVENTS, {"event": "crash", "at": 50, "why": "status -6"}]]
)
def test_a_crash_or_an_unfinished_record_fails(events):
    assert set(verdict_on({}, events).violations) == {"progress"}


@pytest.mark.parametrize(("shown", "broken"), [([], set()), ([A, B], set()), ([A], {"write once"})])
def test_half_a_write_within_a_partition_is_caught(shown, broken):
    setup = {"event": "setup", **SETUP, "homes": {1: 0, 2: 0}}
    slow = dataclasses.replace(answered(insert("w1", A, B), 2, {"inserted": 2}), done=9)
    record = Record([CORRECT["deploy"], slow, result("call", 5, *shown)], [setup])
    assert set(judge(record).violations) - {"progress"} == broken


def test_a_record_without_a_case_of_a_promise_does_not_pass():
    assert verdict_on({}).passes()
    verdict = verdict_on(dict.fromkeys(("columns", "schema")))
    assert not verdict.violations
    assert not verdict.passes()
