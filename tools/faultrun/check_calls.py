"""P3, receipts and artifacts: compares the answers to one call with each other."""

import collections
import heapq
import json
import math
from typing import NamedTuple

from .check_rows import asked_accounts
from .history import History, by_op
from .record import Exchange, Record
from .verdict import Verdict

OPEN_DEPLOY_S = 150  # A deploy that got no final answer may take effect for this long: a compile and a catalog change.


def call_id(exchange: Exchange) -> str | None:
    return exchange.headers.get("tallyhost-call-id")


def identity(result: Exchange) -> tuple[str | None, ...]:
    return call_id(result), result.headers.get("content-type"), result.headers.get("tallyhost-artifact"), result.answer


class Epochs(NamedTuple):
    """The epochs under which a read or a call was served, by partition."""

    began: float
    ended: float
    exchange: Exchange
    epochs: dict[int, int]


def check_epochs_rise(served: list[Epochs], verdict: Verdict) -> None:
    """A deposed leader that names its own old epoch shows by a newer one in an answer that ended earlier."""
    newest: dict[int, int] = {}
    running: list[tuple[float, int]] = []
    served = sorted(served, key=lambda each: each.began)
    for number, each in enumerate(served):
        while running and running[0][0] < each.began:
            for partition, epoch in served[heapq.heappop(running)[1]].epochs.items():
                newest[partition] = max(newest.get(partition, 0), epoch)
        check_not_deposed(each, newest, verdict)
        heapq.heappush(running, (each.ended, number))


def check_not_deposed(each: Epochs, newest: dict[int, int], verdict: Verdict) -> None:
    old = [(partition, epoch) for partition, epoch in each.epochs.items() if epoch < newest.get(partition, 0)]
    verdict.expect("P4 receipt", not old, lambda: f"{each.exchange}: an outdated (partition, epoch) {old}")


class CallChecker:
    def __init__(self, record: Record, history: History, verdict: Verdict) -> None:
        self._record = record
        self._history = history
        self._verdict = verdict
        self._deploys = record.of_kind("deploy")
        self._settled_keys: dict[str | None, float] = {}  # When each key of a deploy was first acknowledged.
        for deploy in self._deploys:
            if deploy.status == 200 and deploy.request.key:
                self._settled_keys.setdefault(deploy.request.key, deploy.done)
        self._erasures = by_op(record.of_kind("erase"))  # By call id.
        self._results: dict[str | None, Exchange] = {}  # By call id.
        self._began: dict[str | None, float] = {}
        self._leaders: dict[tuple[int, int], int] = {}
        self._epochs: list[Epochs] = []

    def check(self) -> None:
        keys = collections.defaultdict(list)
        for call in self._record.of_kind("call"):
            keys[call.request.key or call.request.op].append(call)
        for attempts in keys.values():
            self._check_key(attempts)
        for lookup in self._record.of_kind("lookup", "receipt", "erase"):
            if not lookup.inconclusive():
                self._check_lookup(lookup)
        for read in self._record.of_kind("rows"):
            if read.status == 200:
                answer = json.loads(read.answer)
                self._check_leaders(read, [{**answer, "id": answer["partition"]}], read.sent, read.done)
        check_epochs_rise(self._epochs, self._verdict)

    def _check_key(self, attempts: list[Exchange]) -> None:
        results = [attempt for attempt in attempts if attempt.status == 200]
        first = min(results, key=lambda result: result.done, default=None)
        if first:
            began = next(attempt.sent for attempt in attempts if attempt.request.op == first.request.op)
            self._check_result(first, began)
        for attempt in attempts:
            if attempt is not first and not attempt.inconclusive():
                self._check_repeat(attempt, first, attempts)

    def _check_result(self, result: Exchange, began: float) -> None:
        answer = json.loads(result.answer)
        earlier = self._results.setdefault(call_id(result), result)
        self._began[call_id(result)] = began
        own = earlier is result and answer["tag"] == result.request.op
        self._verdict.expect("P3", own, lambda: f"{result}: has the tag {answer['tag']} and the id of {earlier}")
        artifact = result.headers.get("tallyhost-artifact", "")
        one = set(answer["versions"]) == {self._history.versions.get(artifact)}
        self._verdict.expect("artifact", one, lambda: f"{result}: versions {answer['versions']} under {artifact}")
        live = self._maybe_live(began, result.done)
        self._verdict.expect("deploy", artifact in live, lambda: f"{result}: ran {artifact}, not {live}")

    def _maybe_live(self, began: float, ended: float) -> set[str]:
        settled = max((each.sent for each in self._deploys if each.status == 200 and each.done < began), default=0.0)
        return {
            deploy.request.body for deploy in self._deploys if deploy.sent < ended and self._closed(deploy) >= settled
        }

    def _closed(self, deploy: Exchange) -> float:
        """From when the attempt can take no effect. Once its key has been acknowledged, it is only a repeat."""
        unkeyed = deploy.done + (OPEN_DEPLOY_S if deploy.inconclusive() else 0)
        return min(unkeyed, self._settled_keys.get(deploy.request.key, math.inf))

    def _check_repeat(self, attempt: Exchange, first: Exchange | None, attempts: list[Exchange]) -> None:
        expect = self._verdict.expect
        after = first is not None and attempt.sent > first.done
        if first:
            self._check_erased(attempt, call_id(first))
        if attempt.status == 410:
            self._check_expired(attempt, attempts[0].sent, call_id(first) if first else None)
        elif first and attempt.request.op != first.request.op:
            refused = attempt.problem().get("code") == "key_reused"
            expect("P3 reuse", refused, lambda: f"{attempt}, though the key belongs to {first}")
        elif attempt.problem().get("code") == "key_reused":
            rival = any(other.request.op != attempt.request.op and other.sent < attempt.done for other in attempts)
            expect("P3 reuse", rival and not after, lambda: f"{attempt}: refused its own key")
        elif first:
            expect("P3", identity(attempt) == identity(first), lambda: f"{attempt} differs from {first}")
            marked = attempt.headers.get("idempotent-replayed") == "true"
            expect("errors", marked or not after, lambda: f"{attempt}: a replay without Idempotent-Replayed")

    def _check_expired(self, refusal: Exchange, began: float, result_id: str | None) -> None:
        if any(erasure.sent < refusal.done for erasure in self._erasures.get(result_id or "", [])):
            return
        age_s = refusal.done - began
        self._verdict.expect("P3 expiry", age_s >= self._history.retention_s, lambda: f"{refusal} after {age_s:.1f} s")

    def _check_erased(self, ask: Exchange, result_id: str | None) -> None:
        if any(each.status == 200 and each.done < ask.sent for each in self._erasures.get(result_id or "", [])):
            self._verdict.expect("erased", ask.status != 200, lambda: f"{ask}: {result_id} had been erased")

    def _check_lookup(self, lookup: Exchange) -> None:
        result = self._results.get(lookup.request.op)
        if not result:  # The id of a second result, which has been reported.
            return
        if lookup.request.kind == "erase":  # Only an id that has expired may be unknown.
            if lookup.status != 200:
                self._check_expired(lookup, self._began[lookup.request.op], None)
            return
        self._check_erased(lookup, lookup.request.op)
        if lookup.status != 200:
            self._check_expired(lookup, self._began[lookup.request.op], lookup.request.op)
        elif lookup.request.kind == "receipt":
            self._check_receipt(lookup, result)
        else:
            self._verdict.expect("P3", identity(lookup) == identity(result), lambda: f"{lookup} differs from {result}")

    def _check_receipt(self, lookup: Exchange, result: Exchange) -> None:
        receipt = json.loads(lookup.answer)
        counted = json.loads(result.answer)["accounts"]
        rows: dict[int, int] = collections.defaultdict(int)
        for account in asked_accounts(result, self._history):
            rows[self._history.homes[account]] += counted.get(str(account), {"count": 0})["count"]
        listed = sorted((entry["id"], entry["rows"]) for entry in receipt["partitions"])
        expected = sorted(rows.items())
        self._verdict.expect("P4 receipt", listed == expected, lambda: f"{lookup}: {listed}, not {expected}")
        same = receipt["artifact"] == result.headers.get("tallyhost-artifact")
        self._verdict.expect("artifact", same, lambda: f"{lookup}: names another artifact than {result}")
        self._check_leaders(lookup, receipt["partitions"], self._began[lookup.request.op], result.done)

    def _check_leaders(self, exchange: Exchange, entries: list[dict[str, int]], began: float, ended: float) -> None:
        self._epochs.append(Epochs(began, ended, exchange, {entry["id"]: entry["epoch"] for entry in entries}))
        second = [
            (entry["id"], entry["epoch"])
            for entry in entries
            if self._leaders.setdefault((entry["id"], entry["epoch"]), entry["node"]) != entry["node"]
        ]
        self._verdict.expect(
            "P4 receipt", not second, lambda: f"{exchange}: second leader of (partition, epoch) {second}"
        )
