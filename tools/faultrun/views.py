"""What a read should show of the accounts, if they are in given states."""

import collections

from .history import Fingerprint, History, Life, best_first, ranking
from .record import IDS_A_SECOND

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
        lives = self._lives(account)
        marks = ([life.row.mark for life in lives if life.born <= state < life.ended] for state in states)
        return [(len(each), sum(each)) for each in marks]

    def rankings(self, states: dict[int, int]) -> Rankings:
        shops: dict[int, int] = collections.defaultdict(int)
        accounts: dict[int, int] = {}
        for account, state in states.items():
            if rows := [life.row for life in self._lives(account) if life.born <= state < life.ended]:
                accounts[account] = sum([row.amount for row in rows])
            for mark, _, amount in rows:
                shops[SHOPS[mark % 4096]] += amount
        return {("top", "shop"): best_first(shops.items()), ("top_accounts", "account"): best_first(accounts.items())}

    def _lives(self, account: int) -> list[Life]:
        if account not in self._passing:
            self._passing[account] = self._accounts[account].passing(self._filters)
        return self._passing[account]
