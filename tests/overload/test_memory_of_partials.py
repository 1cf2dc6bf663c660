"""The partials of running calls stay within a node's memory."""

from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from conftest import StartCluster
from harness import Cluster, tallyhost

SOURCE = """
#include <tallyhost/service.h>
using namespace tallyhost;
constexpr Column<"sales.at", std::int64_t> at;
constexpr Column<"sales.device", std::string> device;
struct Wide {
  using Args = NoArgs;
  static constexpr Budget budget{.cpu_ms = 10000};
  struct Partial { Top<std::string, Count> counts; TH_FIELDS(counts) };
  static Plan handle(const Request&, const Args&) { return scan(); }
  static void rank(const Args&, Partial& out) { out.counts.keep(1); }
  static void partition(Rows<at> rows, Partial& out) {
    for (int key = 0; key < 8000; ++key) ++out.counts[std::to_string(key) + std::string(500, 'x')];
  }
  static Response reduce(const Args&, const Partial& all) { return json(table(all.counts, "key", "count")); }
};
struct Growth {
  struct Args { std::int64_t least; TH_FIELDS(least) };
  struct Partial { Top<std::string, Sum<>> spend; TH_FIELDS(spend) };
  static Plan handle(const Request&, const Args& args) {
    std::vector<Filter> periods;
    for (int n = 0; n < 12; ++n) periods.push_back(at >= 1000 * n + args.least);
    return scan(device != std::to_string(args.least)).windows(periods);
  }
  static void rank(const Args&, Partial& out) {
    const auto sum = out.spend.measure();
    out.spend.by(sum.in_window(0) - sum.in_window(1));
    out.spend.keep(10);
  }
  static void row(Row<device, at> row, Partial& out) { auto [key, value] = row; out.spend[key] += value; }
  static Response reduce(const Args&, std::span<const Partial> all) { return json(all[0].spend.keys()); }
};
TH_ROUTE("POST /wide", Wide);
TH_ROUTE("POST /growth", Growth);
"""
MEMORY_MIB = 512
# Expensive calls run at a low priority, so beside other tests they get a tenth of a core or less.
OWN_CORES = pytest.mark.serial
PATIENT = {"Tallyhost-Deadline-Ms": "25000"}


def with_sales(start_cluster: StartCluster, folder: Path, partitions: int, rows: int) -> Cluster:
    cluster = start_cluster(
        nodes=1, replicas=1, partitions=partitions, memory_mib=MEMORY_MIB, limits={"scan_slice": "1ms"}
    )
    columns = [{"name": "at", "type": "int64"}, {"name": "device", "type": "string"}]
    cluster.create_table("sales", {"columns": columns, "partition_by": "at", "order_by": "at", "primary_key": ["at"]})
    for first in range(0, rows, 5000):
        cluster.insert("sales", ({"at": n, "device": f"{n:0100}"} for n in range(first, first + 5000)))
    (folder / "app.cc").write_text(SOURCE)
    tallyhost("build", folder, "--output", folder / "app.wasm")
    cluster.deploy("app", folder / "app.wasm")
    return cluster


def test_a_stage_needs_no_more_memory_for_more_partitions(start_cluster: StartCluster, tmp_path: Path) -> None:
    cluster = with_sales(start_cluster, tmp_path, partitions=400, rows=5000)
    answer = cluster.request("POST", "/services/app/wide", {}, headers=PATIENT)
    assert answer.ok()[0]["count"] == 400


@OWN_CORES
def test_calls_with_many_windows_stay_within_memory(start_cluster: StartCluster, tmp_path: Path) -> None:
    cluster = with_sales(start_cluster, tmp_path, partitions=4, rows=150_000)

    def call(least: int) -> int:
        answer = cluster.request("POST", "/services/app/growth", {"least": least}, headers=PATIENT)
        if answer.status != 200 and not answer.retryable:
            pytest.fail(answer.body.decode())
        return answer.status

    with ThreadPoolExecutor(8) as pool:
        assert 200 in list(pool.map(call, range(8)))
    assert cluster.peak_mib(1) <= MEMORY_MIB


@OWN_CORES
def test_a_lone_call_with_many_windows_gets_a_final_answer(start_cluster: StartCluster, tmp_path: Path) -> None:
    cluster = with_sales(start_cluster, tmp_path, partitions=4, rows=170_000)
    for least in range(4):
        assert cluster.request("POST", "/services/app/growth", {"least": least}, headers=PATIENT).status in (200, 422)


@OWN_CORES
def test_a_lone_call_with_many_windows_does_not_wait_for_itself(start_cluster: StartCluster, tmp_path: Path) -> None:
    cluster = with_sales(start_cluster, tmp_path, partitions=4, rows=150_000)
    for least in range(6):
        assert len(cluster.request("POST", "/services/app/growth", {"least": least}, headers=PATIENT).ok()) == 10
    assert cluster.peak_mib(1) <= MEMORY_MIB


@OWN_CORES
def test_windows_need_room_for_their_common_keys_only_once(start_cluster: StartCluster, tmp_path: Path) -> None:
    cluster = with_sales(start_cluster, tmp_path, partitions=4, rows=250_000)
    leaders = cluster.retrying("POST", "/services/app/growth", {"least": 0}, headers=PATIENT).ok()
    assert leaders == [f"{n:0100}" for n in range(999, 989, -1)]
    assert cluster.peak_mib(1) <= MEMORY_MIB


def test_a_top_whose_own_tallies_overflow_their_store_is_refused_for_good(start_cluster: StartCluster) -> None:
    """The cap on keys has the host take its partitions in several orders, each of which keeps a tally."""
    limits = {"kept_tally_bytes": "2MiB", "default_budget.keys": 30_000, "budget_ceiling.keys": 30_000}
    cluster = start_cluster(nodes=1, replicas=1, partitions=24, limits=limits)
    columns = [{"name": "at", "type": "int64"}, {"name": "device", "type": "string"}]
    cluster.create_table("sales", {"columns": columns, "partition_by": "at", "primary_key": ["at"]})
    cluster.insert("sales", ({"at": n, "device": f"{n:0100}"} for n in range(50_000)))
    query = {"sql": "select device, count(*) as n from sales group by 1 order by n desc, 1 limit 10"}
    answer = cluster.request("POST", "/v1/query", query, headers=PATIENT)
    assert (answer.status, answer.json()["reason"]) == (422, "memory")
    assert "kept_tally_bytes of 2 MiB" in answer.json()["detail"]
