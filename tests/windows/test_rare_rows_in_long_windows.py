"""A long window neither fails for a row outside it, nor cuts a `partition` between two rare rows."""

import time
from collections.abc import Iterable
from pathlib import Path

import payments
import pytest
from conftest import StartCluster
from harness import Cluster, tallyhost
from payments import Payment

SERVICE = """
#include <tallyhost/service.h>
#include <array>
#include <deque>
#include <map>
using namespace tallyhost;
constexpr Column<"pay.ts", std::int64_t> ts;
constexpr Column<"pay.amount", std::int64_t> amount;
struct Total {
  struct Args { std::int64_t from, to; TH_FIELDS(from, to) };
  struct Partial { Sum<> total; TH_FIELDS(total) };
  static constexpr Budget budget{.memory_bytes = 12 << 20};
  static Plan handle(const Request&, const Args& args) { return scan(ts.between(args.from, args.to)); }
  static void row(Row<amount> cells, Partial& out) {
    std::deque<std::array<std::int64_t, 64>> hoard;
    auto [spent] = cells;
    if (spent < 0) fail("an amount in the old format");
    hoard.push_back({spent});
    for (const auto& row : hoard) out.total += row[0];
  }
  static Response reduce(const Args&, const Partial& all) { return json(all.total); }
};
TH_ROUTE("POST /total", Total);
constexpr PartitionColumn<"pay.account", std::int64_t> account;
constexpr Column<"pay.card", std::int64_t> step;
struct OpenDisputes {
  struct Args { std::int64_t from, to; TH_FIELDS(from, to) };
  struct Partial { Count payments; Sum<> open; TH_FIELDS(payments, open) };
  static constexpr bool additive = true;
  static Plan handle(const Request&, const Args& args) { return scan(ts.between(args.from, args.to)); }
  static void partition(Rows<account, step> rows, Partial& out) {
    std::map<std::int64_t, std::int64_t> disputes;
    for (auto [who, what] : rows) {
      ++out.payments;
      if (what == 1) ++disputes[who];
      if (what == 2) --disputes[who];
    }
    for (const auto [who, left] : disputes) if (left > 0) out.open += left;
  }
  static Response reduce(const Args&, const Partial& all) { return json(all.open); }
};
TH_ROUTE("POST /open", OpenDisputes);
"""
ROWS = 120_000
LIMITS = {"block_rows": 4096, "memory_table_rows": 1024}
CLOSED_SOON = {35_000: Payment(7, 35_000, card=1), 39_500: Payment(7, 39_500, card=2)}


@pytest.fixture(scope="module")
def module(tmp_path_factory: pytest.TempPathFactory) -> Path:
    folder = tmp_path_factory.mktemp("edges")
    (folder / "app.cc").write_text(SERVICE)
    tallyhost("build", folder, "--output", folder / "app.wasm")
    return folder / "app.wasm"


def serve(start_cluster: StartCluster, module: Path, rare: dict[int, Payment]) -> Cluster:
    rows: Iterable[Payment] = (rare.get(n) or Payment(n % 500, n, amount=1) for n in range(ROWS))
    return payments.serve(start_cluster(nodes=1, replicas=1, partitions=1, limits=LIMITS), module, rows)


def answers(cluster: Cluster, route: str, first: int = 0) -> set[int]:
    """Of calls before, during and after stored sums are made."""
    seen = set()
    for _ in range(25):
        seen.add(cluster.call(f"payments/{route}", {"from": first, "to": ROWS}).ok())
        time.sleep(0.1)
    return seen


def test_a_row_outside_the_window_causes_no_final_refusal(start_cluster: StartCluster, module: Path) -> None:
    cluster = serve(start_cluster, module, {0: Payment(0, 0, amount=-1)})
    assert answers(cluster, "total", first=20_000) == {ROWS - 20_000}


def test_a_member_that_only_stored_sums_add_to_is_never_used(start_cluster: StartCluster, module: Path) -> None:
    assert answers(serve(start_cluster, module, CLOSED_SOON), "open") == {0}


def test_two_rare_rows_close_together_never_give_a_wrong_answer(start_cluster: StartCluster, module: Path) -> None:
    cluster = serve(start_cluster, module, {**CLOSED_SOON, 100_000: Payment(8, 100_000, card=1)})
    assert answers(cluster, "open") == {1}
