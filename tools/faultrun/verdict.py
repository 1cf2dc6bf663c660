"""The promises, and what was found for each."""

import collections
import contextlib
from collections.abc import Callable, Iterator

PROMISES = {
    "P1": "an acknowledged write is there at the end",
    "P2": "a read holds every write acknowledged before it",
    "P2 order": "a read never shows less than one that ended before it",
    "P3": "a key or call id has one result, the same bytes each time",
    "P3 reuse": "a used key with another body is refused",
    "P3 expiry": "a result is kept for the retention, and only then refused",
    "P4": "a result counts each account once, in a state that it had",
    "P4 receipt": "a receipt lists each partition once; an epoch has one leader, and is never an outdated one",
    "top-K": "a ranking is exact for the rows that its call counted",
    "windows": "a call over any window of the ledger is exact and fresh",
    "key lists": "so is one with a list of keys",
    "labels": "a tally by a reference table is fresh, and has no row without the label that came before it",
    "one version": "all plans of a statement read one version of each partition",
    "swap": "a call or a restore sees one generation of a replaced table whole, and no outdated one",
    "large answer": "an answer that is stored in pieces is whole, and of one run",
    "expiry": "no row expires by a retention that has been replaced",
    "restore": "a restored cluster has all that was acknowledged before its backup, and answers exactly",
    "audits": "no node finds a shortcut wrong, or breaks an assertion",
    "change once": "a change that is repeated under its key changes nothing, and gets its first answer",
    "not late": "a write or drop that is not applied by its deadline never is",
    "erased": "a result is refused everywhere once its erasure is acknowledged",
    "purge": "after a purge, no file holds a row that was deleted before it",
    "overload": "a call that is refused as overloaded is told so as documented",
    "write once": "a write applies once, whole within a partition, and repeats its counts; an altered one is refused",
    "updates": "racing updates lose no column, and their counts are those of one order",
    "versions": "so it is with versions: a lower or equal one never wins, and counts as stale",
    "update once": "an update that is repeated under its key gets its first answer",
    "artifact": "a call runs one artifact, the one that it names",
    "deploy": "a call runs the last acknowledged deploy or a later one, and none after a removal",
    "columns": "a read of a key or a schema has every acknowledged column",
    "revoked": "a token, right or principal is refused everywhere once its removal is acknowledged",
    "detour": "both ends of one cut link serve calls, writes, reads and changes of the catalog",
    "errors": "refusals and headers are as documented",
    "progress": "no node crashes, and all serve again when the faults end",
}
# A run may have no case of these: they need a certain fault, a rare draw of a client, or an operator.
BY_CHANCE = {"large answer", "expiry", "restore", "erased", "purge", "swap", "overload", "detour", "P3 expiry"}
SHOWN_VIOLATIONS = 5


class Verdict:
    def __init__(self) -> None:
        self.checked: collections.Counter[str] = collections.Counter()
        self.violations: dict[str, list[str]] = collections.defaultdict(list)

    def expect(self, promise: str, holds: object, otherwise: Callable[[], str]) -> None:
        self.checked[promise] += 1
        if not holds:
            self.violations[promise].append(otherwise())

    def add(self, other: "Verdict") -> None:
        self.checked += other.checked
        for promise, found in other.violations.items():
            self.violations[promise] += found

    @contextlib.contextmanager
    def also_under(self, promise: str | None) -> Iterator[None]:
        """The checks made meanwhile count as one of this promise too."""
        before = {name: len(found) for name, found in self.violations.items()}
        yield
        new = [found[-1] for name, found in self.violations.items() if len(found) > before.get(name, 0)]
        if promise:
            self.expect(promise, not new, lambda: new[0])

    def unchecked(self) -> list[str]:
        return [promise for promise in PROMISES if not self.checked[promise]]

    def passes(self) -> bool:
        return not self.violations and set(self.unchecked()) <= BY_CHANCE

    def __str__(self) -> str:
        lines = [f"{'promise':<12} {'checked':>9} {'broken':>7}"]
        for promise, meaning in PROMISES.items():
            lines.append(
                f"{promise:<12} {self.checked[promise]:>9} {len(self.violations.get(promise, [])):>7}  {meaning}"
            )
        if unchecked := self.unchecked():
            lines.append(f"\nNOT CHECKED, for want of a case: {', '.join(unchecked)}")
        for promise, found in self.violations.items():
            lines += [f"\nBROKEN {promise}: {violation[:700]}" for violation in found[:SHOWN_VIOLATIONS]]
        return "\n".join(lines)
