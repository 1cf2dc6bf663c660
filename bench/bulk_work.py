"""Work that would take the whole cluster, to be run beside the peak."""

import contextlib
import itertools
import random
import threading
import urllib.error
from collections import Counter
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor

from pinned_cluster import Pinned

ANALYSTS = 50
LOADERS, BODY_ROWS = 8, 100_000
COLUMNS = {"account": "int64", "id": "int64", "ts": "timestamp", "merchant": "int64", "amount": "int64"}


@contextlib.contextmanager
def repeating(send: Callable[[int], object], senders: int) -> Iterator[Counter[str]]:
    """Each sender makes one request after another. Gives how those ended, which is complete after the block."""
    over, outcomes = threading.Event(), Counter[str]()

    def repeat(sender: int) -> Counter[str]:
        own = Counter[str]()
        while not over.is_set():
            try:
                send(sender)
                own["answered"] += 1
            except OSError as error:
                own[str(error.code) if isinstance(error, urllib.error.HTTPError) else "broken"] += 1
                over.wait(1)
        return own

    with ThreadPoolExecutor(senders) as pool:
        running = pool.map(repeat, range(senders))
        try:
            yield outcomes
        finally:
            over.set()
        outcomes.update(sum(running, Counter[str]()))


def analysts(cluster: Pinned) -> contextlib.AbstractContextManager[Counter[str]]:
    """Each is a principal who scans the whole ledger, under a filter that no query has had."""
    tokens = [cluster.token_of(f"analyst{number}", "--read", "activity") for number in range(ANALYSTS)]

    def ask(analyst: int) -> None:
        where = f"amount > {random.randrange(10_000)} and risk_score < {random.randrange(500, 1000)}"
        query = {"sql": f"select country, kind, count(*), sum(amount) from activity where {where} group by 1, 2"}
        gateway, bearer = cluster.gateways[analyst % len(cluster.gateways)], f"Bearer {tokens[analyst]}"
        cluster.request("/v1/query", query, gateway, Authorization=bearer, Tallyhost_Deadline_Ms="60000").close()

    return repeating(ask, ANALYSTS)


@contextlib.contextmanager
def load(cluster: Pinned) -> Iterator[Counter[str]]:
    """Fills another table as fast as it takes rows, and drops it afterwards."""
    columns = [{"name": name, "type": kind} for name, kind in COLUMNS.items()]
    schema = {"columns": columns, "partition_by": "account", "order_by": "ts", "primary_key": ["account", "id"]}
    rows = (f"{n * 7919 % 100_003},@{n:06},2026-01-01T00:00:00Z,{n * 31 % 20_011},{n % 9973}" for n in range(BODY_ROWS))
    template, numbers = "\n".join([",".join(COLUMNS), *rows]).encode(), itertools.count(1)

    def write(loader: int) -> None:
        number = next(numbers)
        time = f"{number // 3600:02}:{number // 60 % 60:02}:{number % 60:02}Z".encode()
        body = template.replace(b"@", str(number).encode()).replace(b"00:00:00Z", time)
        gateway = cluster.gateways[loader % len(cluster.gateways)]
        cluster.request("/v1/tables/bulk/rows", body, gateway, Content_Type="text/csv").close()

    cluster.request("/v1/tables/bulk", schema, method="PUT").close()
    try:
        with repeating(write, LOADERS) as outcomes:
            yield outcomes
    finally:
        cluster.request("/v1/tables/bulk", method="DELETE").close()
