"""One call over its cap on CPU does not make the later calls of its route read all their rows beforehand."""

import random
import time
from pathlib import Path

import payments
from conftest import StartCluster
from harness import eventually, tallyhost
from payments import Payment

SERVICE = """
#include <tallyhost/service.h>
using namespace tallyhost;
constexpr Column<"pay.payee", std::string> payee;
struct First {
  struct Args { bool spin; TH_FIELDS(spin) };
  struct Partial { Count n; TH_FIELDS(n) };
  static Plan handle(const Request&, const Args&) { return scan(); }
  static void partition(const Args& args, Rows<payee> rows, Partial& out) {
    for (auto [name] : rows) if (++out.n; out.n.value() == 3000) break;  // More than the cache holds.
    for (volatile bool go = args.spin; go;) {}
  }
  static Response reduce(const Args&, const Partial& all) { return json(all.n); }
};
TH_ROUTE("POST /first", First);
"""
ROWS = 20_000
PAYEE_BYTES = 500


def test_cheap_calls_stay_cheap_after_one_cold_overrun(start_cluster: StartCluster, tmp_path: Path) -> None:
    (tmp_path / "app.cc").write_text(SERVICE)
    tallyhost("build", tmp_path, "--output", tmp_path / "app.wasm")
    limits = {"row_cache_bytes": "1MiB", "block_rows": 1024}
    cluster = payments.serve(start_cluster(nodes=1, replicas=1, partitions=1, limits=limits), tmp_path / "app.wasm", [])
    draw = random.Random(1)
    payments.insert(cluster, (Payment(n, n, payee=draw.randbytes(PAYEE_BYTES).hex()) for n in range(ROWS)))
    cluster.retrying("POST", "/v1/tables/pay/purge").ok()  # It writes all rows to blocks.

    def bytes_read() -> int:
        return int(Path(f"/proc/{cluster.pid(1)}/io").read_text().split()[1])

    def read_by_a_cheap_call() -> int:
        time.sleep(0.1)  # The late order ends beside one of them.
        before = bytes_read()
        assert cluster.call("payments/first", {"spin": False}).ok() == 3000
        return bytes_read() - before

    def stays_cheap() -> bool:
        assert cluster.call("payments/first", {"spin": True}).status == 422
        cluster.request("POST", "/services/payments/first", {"spin": True}, headers={"Tallyhost-Deadline-Ms": "300"})
        return max(read_by_a_cheap_call() for _ in range(10)) < ROWS * PAYEE_BYTES

    eventually(stays_cheap)
