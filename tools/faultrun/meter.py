"""Samples the nodes' metrics, to show which paths a run reached. Only the alarms among them are judged."""

import collections
import itertools

from .client import Client
from .record import Record

STARTED = "process_start_time_seconds"
ALARMS = ("reuse_differences_total", "broken_assertions_total")
COUNTERS = (
    "relay_orders_total",
    "recent_orders_total",
    "sums_damage_total",
    "sums_orders_total",
    "sums_steps_total",
    "key_files_made_total",
    "row_cache_loads_total",
    "reuse_comparisons_total",
    "hand_overs_total",
    "elections_total",
    "snapshots_installed_total",
    *ALARMS,
)


class Meter:
    def __init__(self, client: Client) -> None:
        self._client = client
        self._turns = itertools.count()

    def step(self) -> bool:
        urls = self._client.urls
        self.sample(urls[next(self._turns) % len(urls)])
        return True

    def sample(self, url: str) -> None:
        values: dict[str, float] = collections.defaultdict(float)
        for line in self._client.metrics(url).splitlines():
            name = line.partition(" ")[0].partition("{")[0].removeprefix("tallyhost_")
            if name == STARTED or name in COUNTERS:
                values[name] += float(line.rpartition(" ")[2])
        if values:
            self._client.record.event("metrics", url=url, values=values)


def totals(record: Record) -> dict[str, int]:
    """Too low by what each process counted after its last sample."""
    last = {(event["url"], event["values"].get(STARTED)): event["values"] for event in record.named("metrics")}
    return {name: int(sum(values.get(name, 0) for values in last.values())) for name in COUNTERS}
