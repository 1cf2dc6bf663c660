"""A deploy of a `row` costs no call its deadline, even if no row adds to one member of the partial."""

from collections import Counter
from pathlib import Path

import payments
import pytest
from conftest import StartCluster
from harness import eventually, tallyhost

ROWS = 16_000_000
SERVICE = """
#include <tallyhost/service.h>
using namespace tallyhost;
constexpr Column<"pay.ts", std::int64_t> ts;
constexpr Column<"pay.amount", std::int64_t> amount;
constexpr Column<"pay.card", std::int64_t> card;
struct Summary {
  struct Args { std::int64_t from, to, floor; TH_FIELDS(from, to, floor) };
  struct Partial {
    Sum<double> fees; ApproxQuantiles<std::int64_t> amounts; ApproxDistinct cards; Count below;
    TH_FIELDS(fees, amounts, cards, below)
  };
  static std::int64_t row_args(const Args& args) { return args.floor; }
  static Plan handle(const Request&, const Args& args) { return scan(ts.between(args.from, args.to)); }
  static void row(std::int64_t floor, Row<card, amount> row, Partial& out) {
    auto [which, spent] = row;
    out.fees += static_cast<double>(spent) * 0.013;
    out.amounts += spent;
    out.cards += which;
    if (spent < floor) ++out.below;
  }
  static Response reduce(const Args&, const Partial& all) { return json({{"version", VERSION}, {"below", all.below}}); }
};
TH_ROUTE("POST /summary", Summary);
"""


def build(folder: Path, version: int) -> Path:
    (folder := folder / f"v{version}").mkdir()
    (folder / "service.cc").write_text(SERVICE.replace("VERSION", str(version)))
    tallyhost("build", folder)
    return folder / f"v{version}.wasm"


@pytest.mark.serial
def test_a_deploy_under_a_member_that_nothing_adds_to_misses_no_deadline(
    start_cluster: StartCluster, tmp_path: Path
) -> None:
    floors = range(-7, 1)  # No amount is below these.
    cluster = payments.serve(start_cluster(nodes=1, replicas=1, partitions=4), build(tmp_path, 1), [])
    for first in range(0, ROWS, 500_000):
        lines = (f"{n % 997},{n},{n * 7919 % 1009},{n % 30011},s,0\n" for n in range(first, first + 500_000))
        body = "account,ts,amount,card,payee,disputed\n" + "".join(lines)
        cluster.retrying("POST", "/v1/tables/pay/rows", body, headers={"Content-Type": "text/csv"}).ok()
    questions = [{"from": 0, "to": ROWS, "floor": floor} for floor in floors]
    for question in questions * 6:
        cluster.call("payments/summary", question).ok()

    def ask_each() -> Counter[int]:
        return Counter(cluster.request("POST", "/services/payments/summary", each).status for each in questions * 3)

    def all_come_from_sums() -> bool:
        """A plain run takes several times as long."""
        quick = {"Tallyhost-Deadline-Ms": "100"}
        answers = [cluster.request("POST", "/services/payments/summary", each, headers=quick) for each in questions]
        return all(answer.status == 200 for answer in answers)

    second = build(tmp_path, 2)
    eventually(all_come_from_sums, "the sums of the first version")
    assert ask_each() == {200: 24}
    cluster.deploy("payments", second)  # It makes the sums of these calls ahead.
    assert ask_each() == {200: 24}
