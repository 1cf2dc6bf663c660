"""A stage of `row` goes on answering long windows after the first row that adds to a rare member."""

import time
from pathlib import Path

import payments
import pytest
from conftest import StartCluster
from harness import tallyhost
from payments import Payment

SERVICE = """
#include <tallyhost/service.h>
using namespace tallyhost;
constexpr Column<"pay.ts", std::int64_t> ts;
constexpr Column<"pay.amount", std::int64_t> amount;
constexpr Column<"pay.disputed", bool> disputed;
struct Summary {
  struct Args { std::int64_t from, to; TH_FIELDS(from, to) };
  struct Partial { Sum<> total; Count disputes; TH_FIELDS(total, disputes) };
  static constexpr Budget budget{.cpu_ms = 10000};
  static Plan handle(const Request&, const Args& args) { return scan(ts.between(args.from, args.to)); }
  static void row(Row<amount, disputed> row, Partial& out) {
    auto [spent, is_disputed] = row;
    std::uint64_t mixed = spent;  // So that these few rows cost as much as some millions.
    for (int round = 0; round < 2000; ++round) mixed = (mixed ^ (mixed >> 31)) * 0x9e3779b97f4a7c15;
    if (mixed != 0) out.total += spent;
    if (is_disputed) ++out.disputes;
  }
  static Response reduce(const Args&, const Partial& all) { return json(all.disputes); }
};
TH_ROUTE("POST /summary", Summary);
"""
ROWS = 120_000
LIMITS = {"block_rows": 4096, "memory_table_rows": 1024}


@pytest.mark.serial
@pytest.mark.parametrize("disputed", [0, 1])
def test_a_long_window_is_answered_after_the_first_rare_row(
    start_cluster: StartCluster, tmp_path: Path, disputed: int
) -> None:
    (tmp_path / "app.cc").write_text(SERVICE)
    tallyhost("build", tmp_path, "--output", tmp_path / "app.wasm")
    cluster = start_cluster(nodes=1, replicas=1, partitions=1, limits=LIMITS)
    payments.serve(cluster, tmp_path / "app.wasm", (Payment(n % 500, n) for n in range(ROWS)))

    def await_answer(seconds: float) -> int:
        """The deadline is enough for stored sums, and not for a plain run."""
        end = time.monotonic() + seconds
        while True:
            window = {"from": 0, "to": 2 * ROWS}
            headers = {"Tallyhost-Deadline-Ms": "150"}
            reply = cluster.request("POST", "/services/payments/summary", window, headers=headers)
            if not reply.retryable or time.monotonic() > end:
                return reply.ok()
            time.sleep(0.1)

    started = time.monotonic()
    assert await_answer(90) == 0
    first_answer_s = time.monotonic() - started
    payments.insert(cluster, [Payment(1, ROWS, disputed=disputed)])
    assert await_answer(5 + 4 * first_answer_s) == disputed
