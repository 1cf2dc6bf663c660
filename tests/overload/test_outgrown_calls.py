"""Calls that need about a node's memory take turns within it, and are refused for good only for their own size."""

from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from conftest import StartCluster
from harness import Cluster, Response, eventually, tallyhost

SOURCE = """
#include <tallyhost/service.h>
using namespace tallyhost;
constexpr Column<"sales.at", std::int64_t> at;
constexpr Column<"sales.device", std::string> device;
struct Totals { Sum<> sum; Min<> least; Max<> most; TH_FIELDS(sum, least, most) };
struct Growth {
  struct Args { std::int64_t size, shift; TH_FIELDS(size, shift) };
  static constexpr Budget budget{.cpu_ms = 10000};
  struct Partial { Top<std::string, Totals> spend; TH_FIELDS(spend) };
  static Plan handle(const Request&, const Args& args) {
    std::vector<Filter> periods;
    for (int n = 0; n < 16; ++n) periods.push_back(at.between(n * args.size + args.shift, (n + 1) * args.size));
    return scan().windows(periods);
  }
  static void rank(const Args&, Partial& out) {
    const auto sum = out.spend.measure(&Totals::sum);
    out.spend.by(sum.in_window(0) - sum.in_window(1)).keep(3);
  }
  static void row(Row<device, at> row, Partial& out) { auto [key, value] = row; add_to_each(out.spend[key], value); }
  static Response reduce(const Args&, std::span<const Partial> all) { return json(all[0].spend.keys()); }
};
TH_ROUTE("POST /growth", Growth);
"""
MEMORY_MIB = 512
PATIENT = {"Tallyhost-Deadline-Ms": "60000"}


def add_sales(cluster: Cluster, rows: int) -> None:
    columns = [{"name": "at", "type": "int64"}, {"name": "device", "type": "string"}]
    cluster.create_table("sales", {"columns": columns, "partition_by": "at", "order_by": "at", "primary_key": ["at"]})
    for first in range(0, rows, 16_000):
        cluster.insert("sales", ({"at": n, "device": f"{n:026}"} for n in range(first, first + 16_000)))


def deploy(cluster: Cluster, folder: Path) -> None:
    (folder / "app.cc").write_text(SOURCE)
    tallyhost("build", folder, "--output", folder / "app.wasm")
    cluster.deploy("app", folder / "app.wasm")


def growth(cluster: Cluster, keys: int, shift: int = 0) -> Response:
    """Each of 16 windows has so many keys of its own, so their join takes over ten times what they do."""
    return cluster.retrying("POST", "/services/app/growth", {"size": keys, "shift": shift}, headers=PATIENT, node=1)


def leaders(keys: int) -> list[str]:
    return [f"{n:026}" for n in range(keys - 1, keys - 4, -1)]


def test_joins_of_windows_take_turns_or_are_refused_for_good(start_cluster: StartCluster, tmp_path: Path) -> None:
    cluster = start_cluster(nodes=1, replicas=1, partitions=4, cores=4, memory_mib=MEMORY_MIB)
    add_sales(cluster, 16 * 50_000)
    deploy(cluster, tmp_path)
    with ThreadPoolExecutor(4) as pool:
        for answer in pool.map(lambda shift: growth(cluster, 16_000, shift), range(4)):
            assert answer.ok() == leaders(16_000)
        for answer in pool.map(lambda shift: growth(cluster, 50_000, shift), range(4)):
            assert (answer.status, answer.json()["reason"]) == (422, "memory")
    assert cluster.peak_mib(1) <= MEMORY_MIB


def test_a_call_that_fits_all_nodes_is_not_refused_for_good_by_fewer(
    start_cluster: StartCluster, tmp_path: Path
) -> None:
    cluster = start_cluster(partitions=12, cores=4, memory_mib=MEMORY_MIB)
    add_sales(cluster, 16 * 60_000)
    deploy(cluster, tmp_path)
    cluster.await_healthy()
    assert growth(cluster, 60_000).ok() == leaders(60_000)
    cluster.kill(3)

    def ends_on_the_hosts() -> bool:
        body = {"size": 60_000, "shift": 1}
        answer = cluster.request("POST", "/services/app/growth", body, headers=PATIENT, node=1)
        assert answer.status == 200 or answer.retryable, answer.body
        return answer.status == 200 or "stands in for others" in answer.json()["detail"]

    eventually(ends_on_the_hosts, "an answer, or the refusal of a stand-in")
    assert max(cluster.peak_mib(1), cluster.peak_mib(2)) <= MEMORY_MIB


def test_a_node_has_room_for_one_call_as_its_host_and_its_relay(start_cluster: StartCluster) -> None:
    cluster = start_cluster(nodes=6, partitions=30, limits={"kept_tally_bytes": "2MiB", "relay_from_hosts": 2})
    columns = [{"name": "id", "type": "int64"}, {"name": "page", "type": "string"}]
    cluster.create_table("views", {"columns": columns, "partition_by": "id", "primary_key": ["id"]})
    cluster.insert("views", ({"id": n, "page": f"page-{n % 60_000}"} for n in range(300_003)))
    sql = "select page from views group by page having count(*) > 5 order by page"
    rows = cluster.retrying("POST", "/v1/query", {"sql": sql}).ok()["rows"]
    assert rows == [{"page": f"page-{n}"} for n in range(3)]
