"""An estimate or a cache may cost time, and never decides whether a call fits its caps."""

from pathlib import Path

import pytest
from conftest import StartCluster
from harness import Cluster, tallyhost

SOURCE = """
#include <tallyhost/service.h>
using namespace tallyhost;
constexpr PartitionColumn<"visits.visitor", std::int64_t> visitor;
constexpr Column<"visits.at", std::int64_t> at;
constexpr Column<"visits.amount", std::int64_t> amount;
struct Latest {
  using Args = NoArgs;
  static constexpr Budget budget{.keys = 5000};
  struct Partial { LatestRows<at, visitor> rows; TH_FIELDS(rows) };
  static Plan handle(const Request&, const Args&) { return scan(); }
  static void rank(const Args&, Partial& out) { out.rows.keep(3); }
  static void row(Row<at, visitor> row, Partial& out) { out.rows.add(row); }
  static Response reduce(const Args&, const Partial& all) { return json(table(all.rows)); }
};
struct Best {
  struct Args { std::int64_t from, to; TH_FIELDS(from, to) };
  static constexpr Budget budget{.keys = 5000};
  struct Partial { LocalTop<visitor, Sum<>> top; TH_FIELDS(top) };
  static Plan handle(const Request&, const Args& args) { return scan(at.between(args.from, args.to)); }
  static void rank(const Args&, Partial& out) { out.top.keep(3); }
  static void row(Row<visitor, amount> row, Partial& out) { auto [key, paid] = row; out.top[key] += paid; }
  static Response reduce(const Args&, const Partial& all) { return json(all.top.keys()); }
};
TH_ROUTE("POST /latest", Latest);
TH_ROUTE("POST /best", Best);
"""
ROWS = 60_000


def amount_of(visitor: int) -> int:
    return visitor * 7919 % 10


@pytest.fixture
def visits(start_cluster: StartCluster, tmp_path: Path) -> Cluster:
    cluster = start_cluster(nodes=2, replicas=1, partitions=4)
    columns = [{"name": name, "type": "int64"} for name in ("visitor", "at", "amount")]
    keys = {"partition_by": "visitor", "order_by": "at", "primary_key": ["visitor"]}
    cluster.create_table("visits", {"columns": columns, **keys})
    cluster.insert("visits", ({"visitor": n, "at": n, "amount": amount_of(n)} for n in range(ROWS)))
    (tmp_path / "app.cc").write_text(SOURCE)
    tallyhost("build", tmp_path, "--output", tmp_path / "app.wasm")
    cluster.deploy("app", tmp_path / "app.wasm")
    return cluster


def test_the_latest_rows_are_found_though_one_lies_far_after_the_others(visits: Cluster) -> None:
    visits.insert("visits", [{"visitor": ROWS, "at": 1000 * ROWS, "amount": 0}])
    assert [row["visitor"] for row in visits.call("app/latest", {}).ok()] == [ROWS, ROWS - 1, ROWS - 2]


def test_a_repeated_local_top_may_have_more_keys_than_its_cap(visits: Cluster) -> None:
    for first in range(0, 800, 100):
        expected = sorted(range(first, ROWS), key=lambda n: (-amount_of(n), n))[:3]
        assert visits.call("app/best", {"from": first, "to": ROWS}).ok() == expected


@pytest.mark.parametrize("nodes", [1, 6])
def test_a_ranking_fits_on_any_number_of_nodes(start_cluster: StartCluster, nodes: int) -> None:
    cluster = start_cluster(nodes=nodes, replicas=1, partitions=12, limits={"default_budget.partial_bytes": "56KiB"})
    columns = [{"name": name, "type": "int64"} for name in ("id", "shop")]
    cluster.create_table("sales", {"columns": columns, "partition_by": "id", "primary_key": ["id"]})
    cluster.insert("sales", ({"id": n, "shop": n % 3000} for n in range(3001)))
    query = {"sql": "select shop, count(*) as sales from sales group by shop order by 2 desc, 1 limit 1"}
    assert cluster.retrying("POST", "/v1/query", query).ok()["rows"] == [{"shop": 0, "sales": 2}]
