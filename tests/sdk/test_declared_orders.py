"""What `rank` or a constructor declares holds on a cluster, wherever `keep` is called."""

import pytest
from harness import Cluster, tallyhost

SOURCE = """#include <tallyhost/service.h>
using namespace tallyhost;
constexpr Column<"pay.shop", std::int64_t> shop;
struct Shops {
  struct Args { bool lowest; std::optional<std::int64_t> below, k; TH_FIELDS(lowest, below, k) };
  struct Partial { Top<std::int64_t> top; TH_FIELDS(top) };
  static Plan handle(const Request&, const Args&) { return scan(); }
  static void rank(const Args& args, Partial& out) {
    out.top.having(out.top.measure() < args.below);
    if (args.lowest) out.top.lowest_first();
    if (args.k) out.top.keep(*args.k);
  }
  static void partition(Rows<shop> rows, Partial& out) {
    out.top.keep(3);
    for (auto [each] : rows) out.top[each] += each;
  }
  static Response reduce(const Args&, const Partial& all) { return json(all.top.keys()); }
};
TH_ROUTE("POST /shops", Shops);
struct Lowest : Top<std::int64_t> { Lowest() { lowest_first().keep(3); } };
struct Small : Top<std::int64_t> { Small() { having(measure() < 100).keep(3); } };
template <class Kept>
struct Constructed {
  using Args = NoArgs;
  struct Partial { Kept top; TH_FIELDS(top) };
  static Plan handle(const Request&, const Args&) { return scan(); }
  static void partition(Rows<shop> rows, Partial& out) {
    for (auto [each] : rows) out.top[each] += each;
  }
  static Response reduce(const Args&, const Partial& all) { return json(all.top.keys()); }
};
TH_ROUTE("POST /lowest", Constructed<Lowest>);
TH_ROUTE("POST /small", Constructed<Small>);
constexpr PartitionColumn<"pay.id", std::int64_t> id;
struct Skipping {
  using Args = NoArgs;
  struct Partial { Partial() { top.skip(2); } LocalTop<id> top; TH_FIELDS(top) };
  static Plan handle(const Request&, const Args&) { return scan(); }
  static void rank(const Args&, Partial& out) { out.top.keep(3); }
  static void partition(Rows<id> rows, Partial& out) {
    for (auto [each] : rows) out.top[each] += each;
  }
  static Response reduce(const Args&, const Partial& all) { return json(all.top.keys()); }
};
TH_ROUTE("POST /skipping", Skipping);
"""


@pytest.fixture(scope="module", autouse=True)
def service(cluster: Cluster, tmp_path_factory: pytest.TempPathFactory) -> None:
    tmp_path = tmp_path_factory.mktemp("shops")
    columns = [{"name": name, "type": "int64"} for name in ("id", "shop")]
    cluster.create_table("pay", {"columns": columns, "partition_by": "id", "primary_key": ["id"]})
    cluster.insert("pay", ({"id": number, "shop": number % 2000} for number in range(20_000)))
    (tmp_path / "service.cc").write_text(SOURCE)
    tallyhost("build", tmp_path, "--output", tmp_path / "service.wasm")
    cluster.deploy("s", tmp_path / "service.wasm")


@pytest.mark.parametrize(
    ("route", "keys"), [("lowest", [0, 1, 2]), ("small", [9, 8, 7]), ("skipping", [19_997, 19_996, 19_995])]
)
def test_a_constructor_may_declare_the_order(cluster: Cluster, route: str, keys: list[int]) -> None:
    assert cluster.call(f"s/{route}", {}).ok() == keys


def test_partition_keeps_the_best_of_the_declared_order(cluster: Cluster) -> None:
    assert cluster.call("s/shops", {"lowest": False}).ok() == [1999, 1998, 1997]
    assert cluster.call("s/shops", {"lowest": True}).ok() == [0, 1, 2]
    assert cluster.call("s/shops", {"lowest": False, "below": 100}).ok() == [9, 8, 7]
    assert cluster.call("s/shops", {"lowest": True, "k": 3}).ok() == [0, 1, 2]
    assert cluster.call("s/shops", {"lowest": True, "k": 5}).ok() == [0, 1, 2]
