"""Receipts and loads say where the work was."""

import itertools
from pathlib import Path

import pytest
from conftest import StartCluster
from harness import Cluster, eventually, tallyhost

SOURCE = """
#include <tallyhost/service.h>
using namespace tallyhost;
constexpr Column<"sales.at", std::int64_t> at;
struct Since {
  struct Args { std::int64_t from; TH_FIELDS(from) };
  struct Partial { Sum<> total; TH_FIELDS(total) };
  static Plan handle(const Request&, const Args& args) { return scan(at >= args.from); }
  static Response reduce(const Args&, const Partial& all) { return json(all.total); }
};
struct Total : Since {
  static void row(Row<at> row, Partial& out) { auto [value] = row; out.total.add(value); }
};
struct Spin : Since {
  static void partition(Rows<at>, Partial&) { for (volatile bool on = true; on;) {} }
};
TH_ROUTE("POST /total", Total);
TH_ROUTE("POST /spin", Spin);
"""
EARLY_ROWS, LATE_ROWS = 40_000, 4000


@pytest.fixture
def sales(start_cluster: StartCluster, tmp_path: Path) -> Cluster:
    cluster = start_cluster(nodes=1, replicas=1, partitions=8)
    columns = [{"name": name, "type": "int64"} for name in ("account", "at")]
    keys = {"partition_by": "account", "order_by": "at", "primary_key": ["account", "at"]}
    cluster.create_table("sales", {"columns": columns, **keys})
    cluster.insert("sales", ({"account": 1 + 2 * (n // EARLY_ROWS), "at": n} for n in range(EARLY_ROWS + LATE_ROWS)))
    (tmp_path / "app.cc").write_text(SOURCE)
    tallyhost("build", tmp_path, "--output", tmp_path / "app.wasm")
    cluster.deploy("app", tmp_path / "app.wasm")
    return cluster


def test_the_slowest_partition_of_a_receipt_is_not_merely_the_largest(sales: Cluster) -> None:
    eventually(lambda: sum(one["rows"] > 0 for one in sales.status()["partitions"]) == 2, "two partitions with rows")

    def is_the_one_with_matching_rows() -> bool:
        sales.call("app/total", {"from": 0}).ok()  # Only a long window gets the function stored sums.
        window = {"from": EARLY_ROWS + 1}
        answer = sales.retrying("POST", "/services/app/total", window, headers={"Tallyhost-Receipt": "full"})
        receipt = sales.retrying("GET", f"/v1/calls/{answer.headers['tallyhost-call-id']}/receipt").ok()
        slowest = max(receipt["partitions"], key=lambda one: one["run_us"])
        return bool(slowest["served"] == "sums" and slowest["rows"] > 0)

    eventually(is_the_one_with_matching_rows, "a call in which no other partition was held up")


def test_work_that_misses_its_deadline_counts_as_load(sales: Cluster) -> None:
    for _ in range(4):
        hasty = {"Tallyhost-Deadline-Ms": "300"}
        assert sales.request("POST", "/services/app/spin", {"from": 0}, headers=hasty).status != 200
    eventually(lambda: sum(one["run_us"] for one in sales.status()["partitions"]) > 200_000, "the load")


def test_work_on_all_partitions_at_once_counts_for_the_node_alone(start_cluster: StartCluster) -> None:
    def measured_us() -> int:
        return sum(int(one["run_us"]) for one in cluster.status()["partitions"])

    def is_pooled() -> bool:
        before = measured_us()
        sql = f"select sum(at) from sales where at >= {next(bounds)}"
        answer = cluster.retrying("POST", "/v1/query", {"sql": sql})
        return answer.status == 200 and "slowest" not in answer.headers["server-timing"] and measured_us() == before

    cluster = start_cluster(nodes=1, replicas=1, partitions=8, limits={"recent_rows_from_partitions": 1})
    columns = [{"name": name, "type": "int64"} for name in ("account", "at")]
    keys = {"partition_by": "account", "order_by": "at", "primary_key": ["account", "at"]}
    cluster.create_table("sales", {"columns": columns, **keys})
    cluster.insert("sales", ({"account": 1 + 2 * (n // EARLY_ROWS), "at": n} for n in range(EARLY_ROWS + LATE_ROWS)))
    bounds = itertools.cycle(range(EARLY_ROWS, EARLY_ROWS + 1000))
    eventually(is_pooled, "a call that visits no partition")
    assert cluster.status()["nodes"][0]["pooled_us"] > 0
