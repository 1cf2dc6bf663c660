"""Rows of several tables with equal values: a list that they tie in is answered, and a join of them is refused."""

import pytest
from harness import Cluster, tallyhost
from test_slips import table
from two_inputs import as_key, refused_routes

TABLES = ("pay", "back", "fee")
HEAD = """#include <tallyhost/service.h>
#include <algorithm>
#include <map>
using namespace tallyhost;
using std::int64_t;
struct Item { int64_t amount; Time at; int64_t card, kind; TH_FIELDS(amount, at, card, kind) };
using Items = std::vector<Item>;
template <class In>
Items read(In& rows) {
  Items items;
  for (auto [c, a, t, k] : rows) items.push_back({a, t, c, k});
  return items;
}
bool smaller(const Item& a, const Item& b) { return a.amount < b.amount; }
bool later(const Item& a, const Item& b) { return a.at > b.at; }
Items first(Items items, int64_t k, auto before) {
  std::ranges::sort(items, before);
  items.resize(std::min(items.size(), exact_cast<size_t>(k)));
  return items;
}
bool any(const Items& items, auto test) { return std::ranges::any_of(items, test); }
struct Base {
  struct Args { int64_t k; TH_FIELDS(k) };
  struct Partial { List<Item> items; Tally<int64_t, Count> cards; Sum<> n; TH_FIELDS(items, cards, n) };
  static Plan handle(const Request&, const Args&) { return scan(); }
};
""" + "".join(
    f"""constexpr PartitionColumn<"{name}.card", int64_t> {name}_card;
constexpr Column<"{name}.amount", int64_t> {name}_amount;
constexpr Column<"{name}.ts", Time> {name}_ts;
constexpr Column<"{name}.kind", int64_t> {name}_kind;
"""
    for name in TABLES
)


def stage(tables: int, body: str, answer: str = "all.n") -> str:
    names = TABLES[:tables]
    inputs = ", ".join(f"Rows<{n}_card, {n}_amount, {n}_ts, {n}_kind> {n}_rows" for n in names)
    reads = " ".join(f"const Items {n} = read({n}_rows);" for n in names)
    return f"""static void partition([[maybe_unused]] const Args& args, {inputs}, Partial& out) {{ {reads} {body} }}
        static Response reduce([[maybe_unused]] const Args& args, const Partial& all) {{ return json({answer}); }}"""


def listing(tables: int, gather: str, order: str) -> str:
    body = f"Items items; {gather} for (const Item& item : first(items, args.k, {order})) out.items.push_back(item);"
    return stage(tables, body, f"std::tuple(first(all.items.value(), args.k, {order}), all.n.value())")


def everything(tables: int) -> str:
    return " ".join(f"for (const Item& item : {name}) items.push_back(item);" for name in TABLES[:tables])


def pairs(test: str, tables: int = 2) -> str:
    return stage(tables, f"for (const Item& a : pay) for (const Item& b : back) if ({test}) out.n += 1;")


def pairs_by(column: str, order: str) -> str:
    inputs = f"Rows<pay_card, pay_{column}> pay, Rows<back_card, back_{column}> back"
    return f"""static void partition({inputs}, Partial& out) {{
          std::multimap<decltype(Item::{"at" if column == "ts" else column}), int64_t> cards;
          for (auto [c, value] : pay) cards.emplace(value, c);
          for (auto [c, value] : back) {{
            for (auto [it, end] = cards.equal_range(value); it != end; ++it) out.n += it->second {order} c;
          }}
        }}
        static Response reduce(const Args&, const Partial& all) {{ return json(all.n); }}"""


def unmatched(test: str) -> str:
    return f"for (const Item& a : pay) if (!any(back, [&](const Item& b) {{ return {test}; }}))"


LISTS = {
    f"{order}_of_{tables}": listing(tables, everything(tables), order)
    for order in ("smaller", "later")
    for tables in (2, 3)
}
ORDERED = "a.amount == b.amount && a.card < b.card"
WRONG = {
    "amounts_lower": pairs_by("amount", "<"),
    "amounts_higher": pairs_by("amount", ">"),
    "times": pairs_by("ts", "<"),
    "of_a_kind": pairs(f"a.kind == 3 && {ORDERED}"),
    "three_in_a_row": pairs(
        f"{ORDERED} && any(fee, [&](const Item& c) {{ return c.amount == b.amount && c.card > b.card; }})", tables=3
    ),
    "counted_beside_a_list": listing(2, f"{everything(2)} {unmatched(ORDERED)} out.n += 1;", "later"),
    "list_of_unmatched": listing(2, f"{unmatched(ORDERED)} items.push_back(a);", "smaller"),
}
DROPPING = {
    "keys_of_unmatched": stage(2, f"{unmatched(f'a.kind == 3 && {ORDERED}')} ++out.cards[a.card];", "all.cards.keys()"),
    "within_a_list": listing(2, f"{everything(2)} {unmatched('a.kind == b.card')} items.push_back(a);", "smaller"),
}
TWICE = {
    "twice": """static void partition(const Args& args, Rows<pay_card, pay_amount, pay_ts, pay_kind> once,
                                      Rows<pay_card, pay_amount, pay_ts, pay_kind> again, Partial& out) {
          out.n += read(once).size();
          for (const Item& item : first(read(again), args.k, smaller)) out.items.push_back(item);
        }
        static Response reduce(const Args& args, const Partial& all) {
          return json(std::tuple(first(all.items.value(), args.k, smaller), all.n.value()));
        }"""
}


def source(stages: dict[str, str]) -> str:
    routes = (
        f'struct {name} : Base {{ {body} }};\nTH_ROUTE("POST /{name}", {name});\n' for name, body in stages.items()
    )
    return HEAD + "".join(routes)


@pytest.fixture(scope="module")
def served(cluster: Cluster, tmp_path_factory: pytest.TempPathFactory) -> Cluster:
    folder = tmp_path_factory.mktemp("ties")
    (folder / "service.cc").write_text(as_key(source(LISTS | TWICE)))
    tallyhost("build", folder, "--output", folder / "s.wasm")
    for start, name in enumerate(TABLES):
        cluster.create_table(name, table(["card"], card="int64", amount="int64", ts="timestamp", kind="int64"))
        rows = ({"card": n, "amount": n, "ts": f"{2200 - n}-01-01T00:00:00Z", "kind": 3} for n in range(start, 150, 3))
        cluster.insert(name, rows)
    cluster.deploy("s", folder / "s.wasm")
    return cluster


@pytest.mark.parametrize("route", LISTS)
def test_the_first_rows_of_several_tables_are_answered(served: Cluster, route: str) -> None:
    cards = [n for n in range(150) if n % 3 < int(route[-1])]
    for k in (*range(1, 41), 64, 100):
        assert [item["card"] for item in served.call(f"s/{route}", {"k": k}).ok()[0]] == cards[:k], k


def test_the_first_rows_of_a_table_that_is_read_twice_are_answered(served: Cluster) -> None:
    for k in range(1, 41):
        assert [item["card"] for item in served.call("s/twice", {"k": k}).ok()[0]] == list(range(0, 3 * k, 3)), k


@pytest.mark.parametrize("route", WRONG)
def test_a_wrong_join_of_rows_that_tie_is_refused(route: str) -> None:
    assert route in refused_routes(source(WRONG | DROPPING))


@pytest.mark.parametrize("route", DROPPING)
def test_a_wrong_join_that_only_drops_rows_is_refused(route: str) -> None:
    assert route in refused_routes(source(WRONG | DROPPING))
