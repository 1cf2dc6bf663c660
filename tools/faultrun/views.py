"""What a read should show of the accounts, if they are in given states."""

import collections

from .history import Fingerprint, History, Life, Row, best_first, ranking

Rankings = dict[tuple[str, str], list[tuple[int, int]]]  # By the names of the answer's list and of its key.


def shop_of(mark: int) -> int:
    """As in service/witness.h."""
    return (mark % 1024) >> (mark // 1024 % 4)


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

    def __init__(self, history: History, filters: dict[str, int]) -> None:
        self._accounts = history.accounts
        self._filters = filters
        self._passing: dict[int, list[Life]] = {}

    def fingerprints(self, account: int, states: range) -> list[Fingerprint]:
        marks = ([row.mark for row in self._rows(account, state)] for state in states)
        return [(len(each), sum(each)) for each in marks]

    def rankings(self, states: dict[int, int]) -> Rankings:
        shops: dict[int, int] = collections.defaultdict(int)
        accounts: dict[int, int] = collections.defaultdict(int)
        for account, state in states.items():
            for mark, _, amount in self._rows(account, state):
                shops[shop_of(mark)] += amount
                accounts[account] += amount
        return {("top", "shop"): best_first(shops.items()), ("top_accounts", "account"): best_first(accounts.items())}

    def _rows(self, account: int, state: int) -> list[Row]:
        if account not in self._passing:
            self._passing[account] = self._accounts[account].passing(self._filters)
        return [life.row for life in self._passing[account] if life.born <= state < life.ended]
