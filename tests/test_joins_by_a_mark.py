"""A wrong join of a table with itself is refused also if its first pass only marks keys for the second."""

from pathlib import Path

import pytest
from harness import Cluster, tallyhost
from test_slips import table

SOURCE = """#include <tallyhost/service.h>
#include <set>
using namespace tallyhost;
using std::int64_t;
constexpr Column<"pay.shop", int64_t> shop;
constexpr Column<"pay.amount", int64_t> amount;

struct AtMarkedShops {
  struct Args { int64_t mark; TH_FIELDS(mark) };
  struct Partial { Sum<> n; TH_FIELDS(n) };
  static Plan handle(const Request&, const Args&) { return scan(); }
  static void partition(const Args& args, Rows<shop, amount> first, Rows<shop, amount> again, Partial& out) {
    std::set<int64_t> marked;
    for (auto [s, a] : first) if (a == args.mark) marked.insert(s);
    for (auto [s, a] : again) if (marked.contains(s)) out.n += 1;
  }
  static Response reduce(const Args&, const Partial& all) { return json(all.n); }
};
TH_ROUTE("POST /marked", AtMarkedShops);
"""


@pytest.mark.xfail(reason="no made-up row depends on a mark in the other half", raises=AssertionError, strict=True)
def test_a_wrong_join_of_one_table_by_a_rare_mark_is_refused(cluster: Cluster, tmp_path: Path) -> None:
    (tmp_path / "service.cc").write_text(SOURCE)
    tallyhost("build", tmp_path, "--output", tmp_path / "s.wasm")
    cluster.create_table("pay", table(["card"], card="int64", shop="int64", amount="int64"))
    cluster.insert("pay", ({"card": n, "shop": n % 5, "amount": 777 if n == 1 else 100} for n in range(100)))
    cluster.deploy("s", tmp_path / "s.wasm")
    reply = cluster.call("s/marked", {"mark": 777})
    assert b"wrong_join" in reply.body or reply.ok() == 20, reply.body
