"""A top that fits three hosts gets no final refusal at the moment when an absent node takes its partitions back."""

import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import payments
from conftest import StartCluster
from harness import Cluster, eventually, tallyhost
from payments import Payment

# As `top-card`, with a function that takes some tens of milliseconds for a partition, as a scan of a real one does.
SERVICE = """
#include <tallyhost/service.h>
using namespace tallyhost;
constexpr Column<"pay.amount", std::int64_t> amount;
constexpr Column<"pay.card", std::int64_t> card;
struct TopCard {
  using Args = NoArgs;
  struct Partial { Top<std::int64_t, Sum<>> spend; Max<std::int64_t> score; TH_FIELDS(spend, score) };
  static constexpr Budget budget{.keys = 11'000};
  static Plan handle(const Request&, const Args&) { return scan(); }
  static void partition(Rows<card, amount> rows, Partial& out) {
    out.spend.keep(1);
    for (auto [which, spent] : rows) {
      out.spend[which] += spent;
      std::int64_t score = which;
      for (int i = 0; i < 2000; ++i) score = (score * 31 + i) % 1'000'003;
      out.score += score;
    }
  }
  static Response reduce(const Args&, const Partial& all) { return json(table(all.spend, "card", "sum")); }
};
TH_ROUTE("POST /top-card", TopCard);
"""
PATIENT = {"Tallyhost-Deadline-Ms": "20000"}


def leaders_are_preferred(cluster: Cluster) -> bool:
    return all(each["leader"] == each["preferred"] for each in cluster.status()["partitions"])


def test_a_top_that_fits_three_hosts_is_not_refused_as_the_third_returns(
    start_cluster: StartCluster, tmp_path: Path
) -> None:
    rows = (Payment(n, n, card=n if n % 100 else 0) for n in range(27_000))
    (tmp_path / "top").mkdir()
    (tmp_path / "top" / "service.cc").write_text(SERVICE)
    tallyhost("build", tmp_path / "top")
    cluster = payments.serve(start_cluster(), tmp_path / "top" / "top.wasm", rows)
    eventually(lambda: leaders_are_preferred(cluster), "the planned leaders")
    assert cluster.call("payments/top-card", {}).ok() == [{"card": 0, "sum": 270}]
    answers: list[tuple[int, str, bytes]] = []
    phase = "healthy"

    def ask(node: int) -> None:
        while phase:
            reply = cluster.request("POST", "/services/payments/top-card", {}, headers=PATIENT, node=node)
            answers.append((reply.status, phase, reply.body if reply.status == 422 else b""))

    with ThreadPoolExecutor(6) as pool:
        for n in range(6):
            pool.submit(ask, 1 + n % 2)
        try:
            for _ in range(10):
                phase = "away"
                cluster.kill(3)
                time.sleep(2)
                phase = "returning"
                cluster.start(3)
                eventually(lambda: leaders_are_preferred(cluster), "the planned leaders")
                time.sleep(2)
                if any(status == 422 for status, _, _ in answers):
                    break
        finally:
            phase = ""
    assert {status for status, _, _ in answers} <= {200, 503, 504}, Counter(answers)
