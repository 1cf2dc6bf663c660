"""A client that fills a reference table just ahead of the rows that need it."""

import itertools
import json

from .caller import SERVICE
from .client import Client
from .record import LABELLED, LABELS, Request
from .steward import ATTEMPTS, fresh, keyed


def labels_schema(table: str) -> str:
    names = ("account", "label") if table == LABELS else ("account",)
    columns = [{"name": name, "type": "int64"} for name in names]
    return json.dumps({"columns": columns, "partition_by": "account", "primary_key": ["account"]})


def labelling(table: str, **row: int) -> Request:
    return keyed("labelling", "POST", f"{table}/rows?on_conflict=replace", json.dumps([row]))


def rows_by_label() -> Request:
    return fresh("labels", "POST", f"/services/{SERVICE}/labels", "{}")


class Labeller:
    """Account n gets the label 2n, then its one row, and then the label 2n + 1."""

    def __init__(self, client: Client) -> None:
        self._client = client
        self._accounts = itertools.count(1)

    def step(self) -> bool:
        account = next(self._accounts)
        writes = [labelling(LABELS, account=account, label=2 * account), labelling(LABELLED, account=account)]
        writes += [labelling(LABELS, account=account, label=2 * account + 1)]
        return all(self._client.retry(write).status == 200 for write in writes)

    def ask(self) -> bool:
        self._client.once(rows_by_label())
        return True

    def ask_last(self) -> None:
        self._client.retry(rows_by_label(), ATTEMPTS)
