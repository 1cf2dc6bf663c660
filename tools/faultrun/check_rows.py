"""P1, P2, P4, top-K and writes: compares what reads showed with the accounts' histories."""

import functools
import heapq
import json
from collections.abc import Iterator
from dataclasses import dataclass
from typing import Any

from .forked import forked_map
from .history import Fingerprint, History, Row, Write, by_op
from .record import Exchange, Record, time_us
from .verdict import Verdict
from .views import WholeAccounts, Window

READS_A_BATCH = 500  # About a second's work.

# The earliest and the latest state that a read may have shown of each account. It selects the same rows of both.
States = dict[int, tuple[int, int]]


@dataclass
class Read:
    exchange: Exchange  # The first that brought the answer.
    began: float  # A result may come from any attempt, so this is when the first was sent.
    ended: float


def of_the_ledger(call: Exchange) -> bool:
    return "/ledger/" in call.request.path


def asked_accounts(call: Exchange, history: History) -> list[int]:
    return list(json.loads(call.request.body).get("accounts", history.ledger if of_the_ledger(call) else history.plain))


def account_of(read: Exchange) -> int:
    return int(read.request.path.split("key=")[1].split("&")[0])


def reads(record: Record) -> Iterator[Read]:
    for attempts in by_op(record.of_kind("call", "rows")).values():
        if answered := [attempt for attempt in attempts if attempt.status == 200]:
            first = min(answered, key=lambda attempt: attempt.done)
            yield Read(first, attempts[0].sent, first.done)


def shown(exchange: Exchange, answer: dict[str, Any], history: History) -> dict[int, Fingerprint]:
    if exchange.request.kind == "rows":
        return {account_of(exchange): (len(answer["rows"]), sum(row["mark"] for row in answer["rows"]))}
    counted = {int(account): (marks["count"], marks["sum"]) for account, marks in answer["accounts"].items()}
    return dict.fromkeys(asked_accounts(exchange, history), (0, 0)) | counted


def check_reads(record: Record, history: History, verdict: Verdict) -> None:
    all_reads = list(reads(record))

    def check_batch(first: int) -> tuple[Verdict, list[States]]:
        found, states = Verdict(), []
        for read in all_reads[first : first + READS_A_BATCH]:
            with found.also_under(feature_of(read.exchange, history)):
                states.append(check_read(read, history, found))
        return found, states

    shown_states: list[States] = []
    for found, states in forked_map(check_batch, range(0, len(all_reads), READS_A_BATCH)):
        verdict.add(found)
        shown_states += states
    seen = dict.fromkeys(history.accounts, 0)  # The latest state that an ended read has shown.
    ending: list[tuple[float, int]] = []
    for number, read in enumerate(all_reads):
        while ending and ending[0][0] < read.began:
            for account, (earliest, _) in shown_states[heapq.heappop(ending)[1]].items():
                seen[account] = max(seen[account], earliest)
        check_order(read.exchange, shown_states[number], seen, verdict)
        heapq.heappush(ending, (read.ended, number))


def check_order(read: Exchange, states: States, seen: dict[int, int], verdict: Verdict) -> None:
    behind = [account for account, (_, latest) in states.items() if latest < seen[account]]
    verdict.expect("P2 order", not behind, lambda: f"{read}: accounts {behind} went back")


def feature_of(read: Exchange, history: History) -> str | None:
    if read.request.kind == "rows":
        return "expiry" if account_of(read) in history.expiring else None
    if of_the_ledger(read):
        return "key lists" if '"accounts"' in read.request.body else "windows"
    return "large answer" if '"pad"' in read.request.body else None


def check_restore(record: Record, history: History, verdict: Verdict) -> None:
    """The restored cluster must show what a read could have shown that lasted as long as the backup."""
    backups = [event for event in record.named("backup") if not event["failure"]]
    for failure in (event["failure"] for event in record.named("restore")):
        verdict.expect("restore", not failure, functools.partial(str, failure))
    for exchange in record.restored:
        if exchange.status == 200 and exchange.request.kind in ("call", "rows"):
            with verdict.also_under("restore"):
                read = Read(exchange, backups[-1]["began"], backups[-1]["at"])
                check_read(read, history, verdict)


def check_read(read: Read, history: History, verdict: Verdict) -> States:
    exchange = read.exchange
    answer = json.loads(exchange.answer)
    is_call = exchange.request.kind == "call"
    asked = set(asked_accounts(exchange, history) if is_call else [account_of(exchange)])
    arguments = json.loads(exchange.request.body) if is_call else {}
    view = Window(history, arguments, exchange.done) if "from" in arguments else WholeAccounts(history)
    states: States = {}
    stale, wrong = [], []
    for number, fingerprint in shown(exchange, answer, history).items():
        if number not in asked:
            wrong.append(f"account {number} was not asked for")
            continue
        possible = history.accounts[number].possible(read.began, read.ended)
        allowed = view.fingerprints(number, possible)
        if matching := [state for state, each in zip(possible, allowed, strict=True) if each == fingerprint]:
            states[number] = matching[0], matching[-1]
            continue
        where = f"account {number} of partition {history.homes[number]}"
        if fingerprint != (0, 0) and fingerprint in (earlier := view.fingerprints(number, range(possible.start))):
            stale.append(f"{where} is in state {earlier.index(fingerprint)}, before {possible.start}")
        else:
            wrong.append(f"{where} shows {fingerprint}, not one of {allowed}")
    verdict.expect("P2", not stale, lambda: f"{exchange}: {stale}")
    verdict.expect("P4", not wrong, lambda: f"{exchange}: {wrong}")
    if is_call and not stale and not wrong:
        check_whole_writes(exchange, states, history, verdict)
        check_measures(exchange, answer, view, {account: matching[0] for account, matching in states.items()}, verdict)
    return states


def check_whole_writes(call: Exchange, states: States, history: History, verdict: Verdict) -> None:
    torn = [
        (account, other)
        for account, (earliest, _) in states.items()
        for other, reached in history.accounts[account].implies[earliest].items()
        if other in states and states[other][1] < reached
    ]
    verdict.expect("write once", not torn, lambda: f"{call}: has a write for only the first of the accounts {torn}")


def check_measures(
    call: Exchange, answer: dict[str, Any], view: Window | WholeAccounts, counted: dict[int, int], verdict: Verdict
) -> None:
    """The rest of an answer must be of the same states as its marks."""
    arguments = json.loads(call.request.body)
    if "pad" in arguments:
        first = time_us(answer["accepted"])
        whole = answer["pad"] == list(range(first, first + arguments["pad"]))
        verdict.expect("P4", whole, lambda: f"{call}: its padding is not that of one run")
    if isinstance(view, Window) and call.request.path.endswith("/summary"):
        extremes = view.extremes(counted)
        verdict.expect("P4", answer["extremes"] == extremes, lambda: f"{call}: {answer['extremes']}, not {extremes}")
    elif isinstance(view, Window) and call.request.path.endswith("/fees"):
        fees = [(entry["account"], entry["fee"]) for entry in answer["fees"]]
        least = view.least_fees(counted)[: arguments["k"]]
        verdict.expect("top-K", fees == least, lambda: f"{call}: {fees}, not {least}")
    else:
        rankings = view.rankings(counted)
        exact = [ranked[: arguments["k"]] for ranked in rankings.values()]
        tops = [[(entry[key], entry["sum"]) for entry in answer[name]] for name, key in rankings]
        verdict.expect("top-K", tops == exact, lambda: f"{call}: {tops}, not {exact}")


def check_last_rows(record: Record, history: History, verdict: Verdict) -> None:
    """Counts each acknowledged write of each account whose rows were read at the end."""
    for last in record.named("last_reads"):
        for read in record.of_kind("rows"):
            if read.sent > last["at"] and read.status == 200:
                check_account(read, history, verdict)


def check_account(read: Exchange, history: History, verdict: Verdict) -> None:
    account = history.accounts[account_of(read)]
    listed = json.loads(read.answer)["rows"]
    rows = {row["id"]: Row.of(row) for row in listed}
    possible = account.possible(read.sent, read.done)
    fingerprint = (len(listed), sum(row.mark for row in rows.values()))
    whole = rows == account.rows or fingerprint in account.fingerprints[possible.start : -1]
    verdict.expect("P1", whole, lambda: f"{read}: rows differ: {sorted(rows.items() ^ account.rows.items())}")
    verdict.checked["P1"] += max(0, possible.start - 1)


def check_writes(record: Record, history: History, verdict: Verdict) -> None:
    for write in history.writes:
        for attempt in write.attempts:
            if attempt.status == 200:
                check_counts(write, attempt, history, verdict)
    for misuse in record.of_kind("misuse"):
        check_misuse(misuse, verdict)


def check_counts(write: Write, attempt: Exchange, history: History, verdict: Verdict) -> None:
    counts = {name: count for name, count in json.loads(attempt.answer).items() if count}
    if attempt.request.key and attempt.done < write.attempts[0].sent + history.retention_s:
        right = counts == write.counts
    elif attempt.request.key:
        return
    elif any(other.status == 200 and other.done < attempt.sent for other in write.attempts):
        right = counts == {"duplicates": write.counts["inserted"]}
    elif all(other is attempt or other.sent > attempt.done for other in write.attempts):
        right = counts == write.counts
    else:
        right = counts.get("inserted", 0) + counts.get("duplicates", 0) == write.counts["inserted"]
    verdict.expect("write once", right, lambda: f"{attempt}: counts {counts} for a write of {write.counts}")


def check_misuse(misuse: Exchange, verdict: Verdict) -> None:
    if not misuse.inconclusive():
        expected = (422, "key_reused") if misuse.request.key else (409, "conflict")
        refused = (misuse.status, misuse.problem().get("code")) == expected
        verdict.expect("write once", refused, lambda: f"{misuse} {misuse.answer}")
