"""Large rankings, windows, labels and long strings at once, beside writes, take no node past its memory."""

import itertools
import os
import random
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import pytest
from conftest import StartCluster
from harness import Cluster, tallyhost

SOURCE = """
#include <tallyhost/service.h>
using namespace tallyhost;
constexpr PartitionColumn<"sales.card", std::string> card;
constexpr Column<"sales.at", std::int64_t> at;
constexpr Column<"sales.device", std::string> device;
constexpr Column<"sales.shop", std::string> shop;
constexpr Column<"sales.amount", std::int64_t> amount;
constexpr Column<"shops.id", std::string> shop_id;
constexpr Column<"shops.kind", std::string> kind;
struct Some {
  struct Args { std::int64_t least; TH_FIELDS(least) };
  static constexpr Budget budget{.cpu_ms = 10000};
  static Plan handle(const Request&, const Args& args) { return scan(amount >= args.least); }
};
struct Windows : Some {
  struct Partial { Top<std::string, Sum<>> spend; TH_FIELDS(spend) };
  static Plan handle(const Request&, const Args& args) {
    std::vector<Filter> periods;
    for (int n = 0; n < 12; ++n) periods.push_back(at >= 1000 * n);
    return scan(amount >= args.least).windows(periods);
  }
  static void rank(const Args&, Partial& out) {
    const auto sum = out.spend.measure();
    out.spend.by(sum.in_window(0) - sum.in_window(1));
    out.spend.keep(10);
  }
  static void row(Row<device, amount> row, Partial& out) { auto [key, paid] = row; out.spend[key] += paid; }
  static Response reduce(const Args&, std::span<const Partial> all) { return json(all[0].spend.keys()); }
};
struct Labels : Some {
  struct Partial { TallyVia<shop_id, kind, Sum<>> spend; TH_FIELDS(spend) };
  static void row(Row<shop, amount> row, Partial& out) { auto [key, paid] = row; out.spend[key] += paid; }
  static Response reduce(const Args&, const Partial& all) { return json(table(all.spend.value(), "kind", "sum")); }
};
struct Cards : Some {
  struct Partial { Top<std::string, Sum<>> spend; TH_FIELDS(spend) };
  static void rank(const Args&, Partial& out) { out.spend.keep(1000); }
  static void key(Group<card, device, amount> rows, Partial& out) {
    for (auto [key, paid] : rows) out.spend[key] += paid;
  }
  static Response reduce(const Args&, const Partial& all) { return json(table(all.spend, "device", "sum")); }
};
TH_ROUTE("POST /windows", Windows);
TH_ROUTE("POST /labels", Labels);
TH_ROUTE("POST /cards", Cards);
"""
QUERIES = {
    "sums": "select device, sum(amount) from sales where amount >= {} group by 1 order by 2 desc limit 5000",
    "means": "select device, avg(amount) from sales where amount >= {} group by 1 order by 2 limit 10",
    "long_keys": "select text, max(amount) from notes where amount >= {} group by 1 order by 2 desc limit 10",
    "long_answer": "select text, sum(amount) from notes where amount >= {} group by 1 order by 2 desc limit 300",
}
KINDS = ["windows", "labels", "cards", *QUERIES]
# For a longer run with more rows, as in TALLYHOST_MIXED_SCALE=6 TALLYHOST_MIXED_MIB=1024.
SCALE = int(os.environ.get("TALLYHOST_MIXED_SCALE", "2"))
MEMORY_MIB = int(os.environ.get("TALLYHOST_MIXED_MIB", "512"))
SALES, NOTES, SHOPS, SECONDS, CLIENTS = 100_000 * SCALE, 5000 * SCALE, 20_000 * SCALE, 10 * SCALE, 21
PATIENT = {"Tallyhost-Deadline-Ms": "25000"}


def sale(n: int) -> dict[str, Any]:
    device, shop = f"{n % (SALES // 2):064}", f"shop-{n % SHOPS}"
    return {"card": f"card-{n % 4999}", "at": n, "device": device, "shop": shop, "amount": n * 7919 % 100_003}


def note(n: int) -> dict[str, Any]:
    return {"id": n, "text": random.Random(n).randbytes(1000).hex(), "amount": n * 7919 % 100_003}


def shop(n: int) -> dict[str, Any]:
    return {"id": f"shop-{n}", "kind": f"kind-{n % 500}"}


def fill(cluster: Cluster) -> None:
    tables = (("sales", sale, SALES, ["card", "at"]), ("notes", note, NOTES, ["id"]), ("shops", shop, SHOPS, ["id"]))
    for name, row, count, key in tables:
        columns = [{"name": at, "type": "string" if isinstance(cell, str) else "int64"} for at, cell in row(0).items()]
        order = {"order_by": "at"} if name == "sales" else {}
        cluster.create_table(name, {"columns": columns, "partition_by": key[0], "primary_key": key, **order})
        for first in range(0, count, 2500):
            cluster.insert(name, map(row, range(first, first + 2500)))


def call_of(kind: str, least: int) -> tuple[str, str, dict[str, Any]]:
    if kind in QUERIES:
        return "POST", "/v1/query", {"sql": QUERIES[kind].format(least)}
    return "POST", f"/services/app/{kind}", {"least": least}


def peak_mib_under_load(start_cluster: StartCluster, tmp_path: Path) -> float:
    """Also checks that every node serves again."""
    cluster = start_cluster(partitions=12, cores=4, memory_mib=MEMORY_MIB, limits={"default_budget.cpu_ms": 10_000})
    fill(cluster)
    (tmp_path / "app.cc").write_text(SOURCE)
    tallyhost("build", tmp_path, "--output", tmp_path / "app.wasm")
    cluster.deploy("app", tmp_path / "app.wasm")
    before = {kind: cluster.retrying(*call_of(kind, 0), headers=PATIENT).ok() for kind in KINDS}
    end, thresholds = time.monotonic() + SECONDS, itertools.count(1)

    def ask(client: int) -> Counter[str]:
        kind, outcomes = KINDS[client % len(KINDS)], Counter[str]()
        while time.monotonic() < end:
            answer = cluster.request(*call_of(kind, next(thresholds)), headers=PATIENT, node=client % 3 + 1)
            assert answer.status == 200 or answer.retryable, f"{kind}: {answer.body!r}"
            outcomes[f"{kind} {answer.json()['reason'] if answer.retryable else 'answered'}"] += 1
            time.sleep(0.1 if answer.retryable else 0)
        return outcomes

    with ThreadPoolExecutor(CLIENTS) as pool:
        asking, first = pool.map(ask, range(CLIENTS)), SALES
        while time.monotonic() < end:  # No call counts a negative amount.
            cluster.insert("sales", (sale(n) | {"amount": -1} for n in range(first, first + 500)))
            cluster.insert("notes", (note(n) | {"amount": -1} for n in range(first, first + 20)))
            first += 500
            time.sleep(0.1)
        print(sorted(sum(asking, Counter[str]()).items()))
    for node, kind in itertools.product(cluster.ids, KINDS):
        assert cluster.retrying(*call_of(kind, 0), headers=PATIENT, node=node).ok() == before[kind]
    peaks = [cluster.peak_mib(node) for node in cluster.ids]
    print(f"peaks of {peaks} MiB; all had answered {time.monotonic() - end:.0f} s after the load")
    return max(peaks)


def test_nodes_stay_within_memory_and_then_serve_again(start_cluster: StartCluster, tmp_path: Path) -> None:
    assert peak_mib_under_load(start_cluster, tmp_path) <= MEMORY_MIB


def test_nodes_stay_within_memory_with_three_times_the_keys(
    start_cluster: StartCluster, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    for name in ("SALES", "NOTES", "SHOPS"):
        monkeypatch.setitem(globals(), name, 3 * globals()[name])
    assert peak_mib_under_load(start_cluster, tmp_path) <= MEMORY_MIB
