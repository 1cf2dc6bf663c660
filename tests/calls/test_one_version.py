"""All plans of a statement, and all rounds of a service, read one version of each partition while writes go on."""

import itertools
import threading
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from harness import Cluster, eventually, tallyhost

ACCOUNTS = 20
SIDE = "select coalesce(sum(cents), 0) as part from entries where cents {} 0"
SIDES = "select account, sum(cents) as part from entries where cents {} 0 group by 1"
BALANCES = {
    "subqueries": f"select ({SIDE.format('>')}) + ({SIDE.format('<')})",
    "union": f"select sum(part) from ({SIDE.format('>')} union all {SIDE.format('<')}) as sides",
    "self_join": f"select count(*) from ({SIDES.format('>')}) a full join ({SIDES.format('<')}) b using (account) "
    "where a.part is distinct from -b.part",
    "two_tables": "select count(*) from (select account, count(*) as n from slips group by 1) s "
    "full join (select account, count(*) as n from entries group by 1) e using (account) "
    "where 2 * coalesce(s.n, 0) - coalesce(e.n, 0) not in (0, 2)",
}
SERVICE = """
#include <tallyhost/service.h>
using namespace tallyhost;
constexpr Column<"entries.cents", std::int64_t> cents;
struct Credits {
  struct Args { std::int64_t debits; TH_FIELDS(debits) };
  struct Partial { Sum<> sum; TH_FIELDS(sum) };
  static void row(Row<cents> row, Partial& out) { auto [booked] = row; out.sum += booked; }
  static Response reduce(const Args& args, const Partial& all) { return json(args.debits + all.sum.value()); }
};
struct Debits : Credits {
  static Plan handle(const Request&, const Args&) { return scan(cents > 0); }
  static Plan reduce(const Args&, const Partial& all) {
    return scan(cents < 0).run<Credits>({static_cast<std::int64_t>(all.sum.value())});
  }
};
TH_ROUTE("POST /balance", Debits);
"""


@pytest.fixture(scope="module")
def booked(cluster: Cluster) -> Iterator[list[int]]:
    """Each step writes a slip for each account, and then a debit and its credit. Gives the steps so far."""
    columns = [{"name": name, "type": "int64"} for name in ("account", "id", "cents")]
    for table in ("entries", "slips"):
        cluster.create_table(table, {"columns": columns, "partition_by": "account", "primary_key": ["account", "id"]})
    steps: list[int] = []
    is_over = threading.Event()

    def book() -> None:
        for step in itertools.takewhile(lambda _: not is_over.is_set(), itertools.count()):
            rows = [
                {"account": account, "id": 2 * step + side, "cents": 100 - 200 * side}
                for account in range(ACCOUNTS)
                for side in (0, 1)
            ]
            cluster.insert("slips", rows[1::2])
            cluster.insert("entries", rows)
            steps.append(step)

    with ThreadPoolExecutor(1) as pool:
        writer = pool.submit(book)
        eventually(lambda: steps, "the first step")
        yield steps
        is_over.set()
        writer.result()


def during_steps(steps: list[int]) -> Iterator[int]:
    """Counts for as long as the writer takes for 60 more steps."""
    end = len(steps) + 60
    return itertools.takewhile(lambda count: count < 10 or (len(steps) < end and count < 500), itertools.count())


@pytest.mark.parametrize("name", BALANCES)
def test_a_statement_of_several_plans_balances(cluster: Cluster, booked: list[int], name: str) -> None:
    for _ in during_steps(booked):
        (row,) = cluster.retrying("POST", "/v1/query", {"sql": BALANCES[name]}).ok()["rows"]
        assert list(row.values()) == [0]


def test_the_rounds_of_a_service_balance(cluster: Cluster, booked: list[int], tmp_path: Path) -> None:
    (tmp_path / "books.cc").write_text(SERVICE)
    tallyhost("build", tmp_path, "--output", tmp_path / "books.wasm")
    cluster.deploy("books", tmp_path / "books.wasm")
    for _ in during_steps(booked):
        assert cluster.call("books/balance", {"debits": 0}).ok() == 0
