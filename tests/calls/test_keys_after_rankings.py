"""A `key` function gets the same groups whatever earlier calls have left in a host's caches."""

import random
from collections import Counter
from pathlib import Path

import pytest
from conftest import StartCluster
from harness import tallyhost

SERVICE = """
#include <tallyhost/service.h>
using namespace tallyhost;
constexpr PartitionColumn<"pay.card", std::string> card;
constexpr Column<"pay.amount", std::int64_t> amount;
struct Cards {
  using Args = NoArgs;
  struct Partial { Count cards; Sum<> squares; TH_FIELDS(cards, squares) };
  static constexpr Budget budget{.cpu_ms = 10000};
  static Plan handle(const Request&, const Args&) { return scan(); }
  static void key(Group<card, amount> rows, Partial& out) {
    std::int64_t sum = 0;
    for (auto [paid] : rows) sum += paid;
    ++out.cards;
    out.squares += sum * sum;
  }
  static Response reduce(const Args&, const Partial& all) { return json(all); }
};
TH_ROUTE("POST /cards", Cards);
"""
ROWS = 400_000  # A ranking of half as many is long enough to leave a lexicon.


@pytest.mark.smoke
def test_rankings_that_grow_a_lexicon_change_no_group_of_a_key_function(
    start_cluster: StartCluster, tmp_path: Path
) -> None:
    limits = {"block_rows": 32768, "memory_table_rows": 32768}
    cluster = start_cluster(nodes=1, replicas=1, partitions=1, memory_mib=2048, limits=limits)
    types = {"card": "string", "id": "int64", "amount": "int64"}
    columns = [{"name": name, "type": kind} for name, kind in types.items()]
    cluster.create_table(
        "pay", {"columns": columns, "partition_by": "card", "order_by": "id", "primary_key": ["card", "id"]}
    )
    draw = random.Random(1)
    # Cards come into use and fall out of it, so each block adds some to the lexicon.
    rows = [(f"card-{n // 200 + draw.randrange(2000)}", n, draw.randrange(1, 100)) for n in range(ROWS)]
    (tmp_path / "pay.csv").write_text("".join(f"{card},{n},{amount}\n" for card, n, amount in [types, *rows]))
    cluster.cli("load", "pay", tmp_path / "pay.csv")
    (tmp_path / "cards.cc").write_text(SERVICE)
    tallyhost("build", tmp_path, "--output", tmp_path / "cards.wasm")
    cluster.deploy("cards", tmp_path / "cards.wasm")

    for first in (ROWS // 2, 0):
        sql = f"select card, avg(amount) from pay where id >= {first} group by card order by 2 desc limit 3"
        cluster.retrying("POST", "/v1/query", {"sql": sql}, headers={"Tallyhost-Deadline-Ms": "60000"}).ok()

    sums: Counter[str] = Counter()
    for card, _, amount in rows:
        sums[card] += amount
    right = {"cards": len(sums), "squares": sum(each * each for each in sums.values())}
    for _ in range(3):
        assert cluster.call("cards/cards", {}).ok() == right
