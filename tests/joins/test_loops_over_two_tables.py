"""Stages over two tables that would loop for long on other rows, or that hand a sum of doubles on."""

from pathlib import Path

import pytest
from conftest import StartCluster
from harness import Cluster, eventually, tallyhost
from test_slips import table
from two_inputs import as_key

SERVICE = """#include <tallyhost/service.h>
using namespace tallyhost;
using std::int64_t;
constexpr Column<"pay.amount", int64_t> amount;
constexpr Column<"shops.step", int64_t> step;
constexpr Column<"shops.opened", Time> opened;
constexpr Column<"shops.closed", Time> closed;
constexpr PartitionColumn<"pay.card", int64_t> card;
constexpr PartitionColumn<"shops.id", int64_t> shop;
struct Days {
  using Args = NoArgs;
  struct Partial { Tally<Time, Count> open; Tally<int64_t, Count> paid; TH_FIELDS(open, paid) };
  static Plan handle(const Request&, const Args&) { return scan(); }
  static void partition(Rows<opened, closed> shops, Rows<amount> pay, Partial& out) {
    for (auto [from, to] : shops) for (Time d = from; d < to; d += std::chrono::days(1)) ++out.open[d];
    for (auto [a] : pay) ++out.paid[a];
  }
  static Response reduce(const Args&, const Partial& all) { return json(all.open.size() + all.paid.size()); }
};
TH_ROUTE("POST /days", Days);
struct Steps : Days {  // It never ends on a step of 0.
  static constexpr Budget budget{.cpu_ms = 1000};
  static void partition(Rows<step> shops, Rows<amount> pay, Partial& out) {
    for (auto [by] : shops) for (int64_t n = 0; n < 10; n += by) ++out.paid[n];
    for (auto [a] : pay) ++out.paid[a];
  }
};
TH_ROUTE("POST /steps", Steps);
struct Later {
  struct Args { double total; TH_FIELDS(total) };
  struct Partial { Count n; TH_FIELDS(n) };
  static void partition(Rows<amount>, Partial&) {}
  static Response reduce(const Args& args, const Partial&) { return json(args.total); }
};
struct Fees {
  struct Args { double rate; TH_FIELDS(rate) };
  struct Partial { Sum<double> n; TH_FIELDS(n) };
  static Plan handle(const Request&, const Args&) { return scan(); }
  static void partition(const Args& args, Rows<shop, step> shops, Rows<card, amount> pay, Partial& out) {
    double total = 0;
    for (auto [id, fee] : shops) total += fee * args.rate;
    for (auto [c, paid] : pay) total += paid * args.rate;
    out.n += total;
  }
  static Plan reduce(const Args&, const Partial& all) { return scan().run<Later>({all.n.value()}); }
};
TH_ROUTE("POST /fees", Fees);
"""


def serve(start_cluster: StartCluster, tmp_path: Path) -> Cluster:
    (tmp_path / "service.cc").write_text(as_key(SERVICE))
    tallyhost("build", tmp_path, "--output", tmp_path / "s.wasm")
    cluster = start_cluster(nodes=1, replicas=1, partitions=2)
    cluster.create_table("pay", table(["card"], card="int64", amount="int64"))
    cluster.create_table("shops", table(["id"], id="int64", step="int64", opened="timestamp", closed="timestamp"))
    cluster.insert("pay", [{"card": 1, "amount": 7}])
    cluster.insert("shops", [{"id": 1, "step": 5, "opened": "2026-02-01T00:00:00Z", "closed": "2026-02-03T00:00:00Z"}])
    cluster.deploy("s", tmp_path / "s.wasm")
    return cluster


def test_a_sum_of_doubles_for_the_next_round_is_no_wrong_join(start_cluster: StartCluster, tmp_path: Path) -> None:
    cluster = serve(start_cluster, tmp_path)
    for cents in range(1, 300):
        assert cluster.call("s/fees", {"rate": cents / 100}).ok() == pytest.approx(12 * cents / 100)


def test_a_stage_that_loops_long_on_made_up_rows_is_answered(start_cluster: StartCluster, tmp_path: Path) -> None:
    cluster = serve(start_cluster, tmp_path)
    eventually(lambda: cluster.request("POST", "/services/s/days", {}).body.strip() == b"3")
    eventually(lambda: cluster.request("POST", "/services/s/steps", {}).body.strip() == b"3")
