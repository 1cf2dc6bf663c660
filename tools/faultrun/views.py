"""What a read should show of the accounts, if they are in given states."""

import collections
import itertools

from .history import Fingerprint, History, Life, Row, best_first, ranking
from .record import FEE_BUCKET, IDS_A_SECOND

SHOPS = [(low % 1024) >> (low // 1024) for low in range(4096)]  # By a mark's low bits, as in service/witness.h.

Rankings = dict[tuple[str, str], list[tuple[int, int]]]  # By the names of the answer's list and of its key.


class WholeAccounts:
    def __init__(self, history: History) -> None:
        self._accounts = history.accounts

    def fingerprints(self, account: int, states: range) -> list[Fingerprint]:
        return self._accounts[account].fingerprints[states.start : states.stop]

    def rankings(self, states: dict[int, int]) -> Rankings:
        digits = sum(self._accounts[account].digits[state] for account, state in states.items())
        return {("top", "bucket"): ranking(digits)}


class Window:
    """The rows that pass the filters of one call."""

    def __init__(self, history: History, filters: dict[str, int], ended: float) -> None:
        self._accounts = history.accounts
        self._filters = {"to": int((ended + 1) * IDS_A_SECOND)} | filters  # No higher id had been sent.
        self._passing: dict[int, list[Life]] = {}

    def fingerprints(self, account: int, states: range) -> list[Fingerprint]:
        lives, first, end = self._lives(account), states.start, states.stop
        marks = [life.row.mark for life in lives if life.born <= first < life.ended]
        counts, sums = [len(marks)] + [0] * len(states), [sum(marks)] + [0] * len(states)  # Then what each one adds.
        for life in [life for life in lives if life.born > first or life.ended < end] if len(states) > 1 else []:
            for state, sign in ((life.born, 1), (life.ended, -1)):
                if first < state < end:
                    counts[int(state) - first] += sign
                    sums[int(state) - first] += sign * life.row.mark
        return list(zip(itertools.accumulate(counts), itertools.accumulate(sums), strict=True))[:-1]

    def extremes(self, states: dict[int, int]) -> list[int | None]:
        amounts = [row.amount for account, state in states.items() for row in self._rows(account, state)]
        return [min(amounts, default=None), max(amounts, default=None)]

    def least_fees(self, states: dict[int, int]) -> list[tuple[int, int | None]]:
        """Ranked. The accounts that have rows but no fee come last."""
        held = {account: rows for account, state in states.items() if (rows := self._rows(account, state))}
        fees = {account: [row.amount for row in rows if row.bucket == FEE_BUCKET] for account, rows in held.items()}
        ranked = best_first((account, min(each)) for account, each in fees.items() if each)
        return [*ranked, *((account, None) for account in sorted(fees) if not fees[account])]

    def rankings(self, states: dict[int, int]) -> Rankings:
        shops: dict[int, int] = collections.defaultdict(int)
        accounts: dict[int, int] = {}
        for account, state in states.items():
            if rows := self._rows(account, state):
                accounts[account] = sum([row.amount for row in rows])
            for mark, _, amount, _ in rows:
                shops[SHOPS[mark % 4096]] += amount
        return {("top", "shop"): best_first(shops.items()), ("top_accounts", "account"): best_first(accounts.items())}

    def _rows(self, account: int, state: int) -> list[Row]:
        return [life.row for life in self._lives(account) if life.born <= state < life.ended]

    def _lives(self, account: int) -> list[Life]:
        if account not in self._passing:
            self._passing[account] = self._accounts[account].passing(self._filters)
        return self._passing[account]
