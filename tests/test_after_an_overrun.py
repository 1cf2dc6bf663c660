"""One call over its cap on CPU must not make the later calls of its route read their rows twice."""

from pathlib import Path

import payments
from conftest import StartCluster
from harness import eventually, tallyhost

SERVICE = """
#include <tallyhost/service.h>
using namespace tallyhost;
constexpr Column<"pay.ts", std::int64_t> ts;
constexpr Column<"pay.amount", std::int64_t> amount;
constexpr Column<"pay.card", std::int64_t> card;
volatile std::uint64_t sink;
struct Total {
  struct Args { std::vector<std::int64_t> cards; std::int64_t most, spin; TH_FIELDS(cards, most, spin) };
  struct Partial { Sum<> total; TH_FIELDS(total) };
  static Plan handle(const Request&, const Args& a) { return scan(card.in(a.cards)); }
  static void partition(const Args& args, Rows<amount> rows, Partial& out) {
    std::int64_t seen = 0;
    for (auto [spent] : rows) {
      out.total += spent;
      if (++seen == args.most) break;
    }
    for (std::int64_t turn = 0; turn < args.spin; ++turn) sink = sink * 3 + 1;
  }
  static Response reduce(const Args&, const Partial& all) { return json(all.total); }
};
TH_ROUTE("POST /total", Total);
"""
ROWS = 4_000_000
CARDS = list(range(0, 30000, 3))[:1000]


def test_calls_are_on_time_again_after_one_cold_overrun(start_cluster: StartCluster, tmp_path: Path) -> None:
    (tmp_path / "app.cc").write_text(SERVICE)
    tallyhost("build", tmp_path, "--output", tmp_path / "app.wasm")
    limits = {"row_cache_bytes": "1MiB"}  # As with a table that is larger than the cache.
    cluster = start_cluster(nodes=1, replicas=1, partitions=4, limits=limits)
    payments.serve(cluster, tmp_path / "app.wasm", [])
    for first in range(0, ROWS, 500_000):
        lines = (f"{n % 997},{n},1,{n * 7919 % 30011},s,0\n" for n in range(first, first + 500_000))
        body = "account,ts,amount,card,payee,disputed\n" + "".join(lines)
        cluster.retrying("POST", "/v1/tables/pay/rows", body, headers={"Content-Type": "text/csv"}).ok()

    def ask(deadline_ms: int, most: int = 0, spin: int = 0) -> int:
        body, headers = {"cards": CARDS, "most": most, "spin": spin}, {"Tallyhost-Deadline-Ms": str(deadline_ms)}
        return cluster.request("POST", "/services/payments/total", body, headers=headers).status

    eventually(lambda: ask(20_000, spin=10**11) == 422)
    eventually(lambda: ask(50, most=10) == 200, "a timely answer to a call for ten rows of each partition")
