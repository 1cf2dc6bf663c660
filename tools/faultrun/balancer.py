"""A client that keeps books which always balance, and asks statements of several plans whether they do."""

import itertools
import json
import random

from .client import Client
from .record import Request
from .steward import ATTEMPTS, fresh, keyed

ENTRIES, SLIPS = "faultrun_entries", "faultrun_slips"
BOOK_SCHEMA = json.dumps(
    {
        "columns": [{"name": name, "type": "int64"} for name in ("account", "id", "cents")],
        "partition_by": "account",
        "primary_key": ["account", "id"],
    }
)
ACCOUNTS = 16
TOTAL = f"select coalesce(sum(cents), 0) as part from {ENTRIES} where cents {{}} 0"
BY_ACCOUNT = f"select account, sum(cents) as part from {ENTRIES} where cents {{}} 0 group by 1"
COUNTS = "select account, count(*) as n from {} group by 1"
# Each gives 0 in every state.
STATEMENTS = (
    f"select ({TOTAL.format('>')}) + ({TOTAL.format('<')}) as gap",
    f"select sum(part) as gap from ({TOTAL.format('>')} union all {TOTAL.format('<')}) as sides",
    f"select count(*) as gap from ({BY_ACCOUNT.format('>')}) a full join ({BY_ACCOUNT.format('<')}) b using (account) "
    "where a.part is distinct from -b.part",
    f"select count(*) as gap from ({COUNTS.format(SLIPS)}) s full join ({COUNTS.format(ENTRIES)}) e using (account) "
    "where 2 * coalesce(s.n, 0) - coalesce(e.n, 0) not in (0, 2)",
)


def balance(sql: str) -> Request:
    return fresh("balance", "POST", "/v1/query", json.dumps({"sql": sql}))


class Balancer:
    """Each step gives every account a slip, and then a debit and its credit in one write."""

    def __init__(self, client: Client) -> None:
        self._client = client
        self._steps = itertools.count(1)

    def step(self) -> bool:
        step = next(self._steps)
        debits = [{"account": account, "id": 2 * step, "cents": step} for account in range(ACCOUNTS)]
        credits = [{"account": account, "id": 2 * step + 1, "cents": -step} for account in range(ACCOUNTS)]
        writes = [
            keyed("booking", "POST", f"/v1/tables/{table}/rows", json.dumps(rows))
            for table, rows in ((SLIPS, credits), (ENTRIES, debits + credits))
        ]
        return all(self._client.retry(write).status == 200 for write in writes)

    def ask(self) -> bool:
        self._client.once(balance(random.choice(STATEMENTS)))
        return True

    def ask_last(self) -> None:
        for sql in STATEMENTS:
            self._client.retry(balance(sql), ATTEMPTS)
