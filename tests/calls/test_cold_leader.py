"""Reading blocks from the disk does not put a function over its `cpu_ms` for good."""

import random
from pathlib import Path

import payments
from conftest import StartCluster
from harness import tallyhost
from payments import Payment

ROWS = 60_000
SERVICE = """
#include <tallyhost/service.h>
using namespace tallyhost;
constexpr Column<"pay.payee", std::string> payee;
constexpr Column<"pay.amount", std::int64_t> amount;
struct Others {
  using Args = NoArgs;
  struct Partial { Sum<> paid; TH_FIELDS(paid) };
  static constexpr Budget budget{.cpu_ms = 20};
  static Plan handle(const Request&, const Args&) { return scan(payee != "8"); }
  static void partition(Rows<amount> rows, Partial& out) { for (auto [amounts] : rows.chunks()) out.paid.add(amounts); }
  static Response reduce(const Args&, const Partial& all) { return json(all.paid); }
};
TH_ROUTE("POST /others", Others);
"""


def test_a_function_that_fits_its_cap_is_answered_by_a_cold_leader(start_cluster: StartCluster, tmp_path: Path) -> None:
    """Decoding 60 MB of payees takes several times the cap, and comparing their lengths a small part of it."""
    (tmp_path / "others.cc").write_text(SERVICE)
    tallyhost("build", tmp_path, "--output", tmp_path / "others.wasm")
    cluster = payments.serve(start_cluster(nodes=1, replicas=1, partitions=1), tmp_path / "others.wasm", [])
    draw = random.Random(1)
    for first in range(0, ROWS, 10_000):
        payments.insert(cluster, (Payment(n, n, payee=draw.randbytes(500).hex()) for n in range(first, first + 10_000)))
    cluster.retrying("POST", "/v1/tables/pay/purge").ok()  # It writes all rows to blocks.
    cluster.stop(1)
    cluster.start(1)
    assert cluster.call("payments/others", {}).ok() == ROWS
