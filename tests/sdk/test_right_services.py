"""The SDK's checks let right services through, and catch the slips that look most like them."""

import json
import re
import subprocess
from pathlib import Path

import pytest
from harness import tallyhost
from test_slips import table
from two_inputs import AS_WRITTEN, as_key, check_wrong_join, refused_routes

HEAD = """#include <tallyhost/service.h>
#include <map>
using namespace tallyhost;
using std::int64_t, std::optional;
constexpr PartitionColumn<"pay.card", int64_t> card;
constexpr Column<"pay.shop", int64_t> shop;
constexpr Column<"pay.amount", int64_t> amount;
constexpr Column<"pay.land", optional<std::string>> land;
constexpr PartitionColumn<"shops.id", int64_t> shop_id;
constexpr Column<"shops.kind", int64_t> kind;
struct Given { optional<int64_t> least; optional<std::string> where; TH_FIELDS(least, where) };
struct Counting {
  using Args = NoArgs;
  struct Partial { Count n; TH_FIELDS(n) };
  static void partition(Rows<amount> rows, Partial& out) { for (auto [each] : rows) out.n.add(each); }
  static Response reduce(const Args&, const Partial& all) { return json(all.n); }
};
struct Carried : Counting {
  struct Args { optional<int64_t> least, high; TH_FIELDS(least, high) };
  static Plan reduce(const Args& args, const Partial&) {
    return (args.high == 0 ? scan(amount >= if_given(args.least)) : scan(amount >= args.high)).run<Counting>({});
  }
};
struct Replaced : Counting {
  using Args = Given;
  static Plan reduce(const Args& args, const Partial&) { return scan(amount >= args.least).run<Counting>({}); }
};
struct Passed : Replaced {
  static Plan reduce(const Args& args, const Partial&) {
    return scan(amount >= if_given(args.least)).run<Counting>({});
  }
};
inline Filter at_least(auto least) { return amount >= least; }
inline Filter within(auto where) { return land == where; }
"""
TWO = "Rows<card, shop, amount> pay, Rows<shop_id, kind> shops"
NULL_KEY = {
    "members": "Tally<optional<std::string>, Count> n; TH_FIELDS(n)",
    "inputs": "Rows<land> rows",
    "body": "for (auto [each] : rows) ++out.n[each];",
}
FILL = "for (auto [c, s, a] : pay) spent[s] += a; for (auto [id, k] : shops) kinds[id] = k;"


def stage(
    reduce: str = "return json(all.n);",
    body: str = "",
    inputs: str = "Rows<amount>",
    members: str = "Sum<> n; TH_FIELDS(n)",
) -> str:
    return f"""
        using Args = Given;
        struct Partial {{ {members} }};
        static constexpr Budget budget{{.cpu_ms = 10000}};
        static Plan handle(const Request&, const Args&) {{ return scan(); }}
        static void partition({inputs}, [[maybe_unused]] Partial& out) {{ {body} }}
        static Decision reduce([[maybe_unused]] const Args& args, [[maybe_unused]] const Partial& all) {{ {reduce} }}"""


RIGHT = {
    "measured_bool": (
        stage("""Max<bool> no, none; no.add(false);
            std::map<int, optional<bool>> r; r.emplace(0, no.value()); r.emplace(1, none.value());
            return json(std::tuple(r[0], r[1], optional<bool>{no.value()}));"""),
        [False, None, False],
    ),
    "deduced_optional": (
        stage("""Max<int64_t> m; m.add(4); optional<int64_t> best;
            const auto pick = [&](bool b) { if (b) return m.value(); return best; };
            return json(std::tuple(std::max(best, m.value()), pick(true)));"""),
        [4, 4],
    ),
    "empty_measure": (
        stage("auto m = Max<int64_t>().value(); return scan(m ? amount >= *m : amount.in({})).run<Counting>({});"),
        0,
    ),
    "absent_by_value": (
        stage("(void)all.n.keys(); return scan(at_least(if_given(args.least))).run<Counting>({});", **NULL_KEY),
        2,
    ),
    "absent_carried": (stage("return scan().run<Carried>({args.least, Max<int64_t>().value().value_or(0)});"), 2),
    "flushed_map": (
        stage(
            inputs=TWO,
            body="""Map<int64_t, int64_t> n;
                auto flush = [&] { if (n.empty()) return; for (const auto& [k, v] : n) out.n += v; n.clear(); };
                for (auto [c, s, a] : pay) ++n[a];
                flush();
                for (auto [id, k] : shops) ++n[k];
                flush();""",
        ),
        4,
    ),
    "tally_of_both": (
        stage(
            inputs=TWO,
            body="""Tally<int64_t, Count> n;
                for (auto [c, s, a] : pay) ++n[a];
                for (auto [id, k] : shops) ++n[k];
                for (auto k : n.keys()) out.n += n.find(k)->value();""",
        ),
        4,
    ),
    "tallies_and_a_count": (
        stage(
            inputs="Rows<shop> pay, Rows<kind> shops",
            members="Tally<int64_t, Count> a, b; Count n; TH_FIELDS(a, b, n)",
            body="for (auto [s] : pay) { ++out.a[s]; ++out.n; } for (auto [k] : shops) ++out.b[k];",
        ),
        2,
    ),
    "peek": (
        stage(
            inputs="Groups<card, amount> cards",
            body="""for (auto [c, rows] : cards) {
                auto [first] = *rows.begin(); for (auto [a] : rows) out.n += a + first; }""",
        ),
        40,
    ),
    "long_double": (stage("return json(1.0L / 3);"), 1 / 3),
    "small_maps": (
        stage("""Map<int64_t, Map<int64_t, int64_t>> t; int64_t n = 0;
            for (int64_t i = 0; i < 350000; ++i) ++t[i][i % 7];
            for (const auto& [k, v] : t) for (const auto& [a, b] : v) n += b;
            return json(n);"""),
        350000,
    ),
}
REFUSED = {
    "bare_empty_measure": (stage("return scan(amount >= Max<int64_t>().value()).run<Counting>({});"), "empty optional"),
    "empty_carried": (stage("return scan().run<Carried>({args.least, Max<int64_t>().value()});"), "empty optional"),
    "cut_by_atol": (stage("return json(std::atol(std::to_string(all.n.narrow() + 3200000000).c_str()));"), "32 bits"),
}
WRONG_JOINS = {
    "join_by_keys": stage(
        inputs=TWO,
        body=f"""Map<int64_t, int64_t> spent, kinds; {FILL}
                for (auto s : spent.keys()) if (kinds.find(s)) out.n += spent[s];""",
    ),
    "join_from_tally": stage(
        inputs=TWO,
        body=f"""Tally<int64_t, Sum<>> spent; Map<int64_t, int64_t> kinds; {FILL}
                for (const auto& [s, a] : spent) if (kinds.find(s)) out.n += a.narrow();""",
    ),
}
JOIN_INTO_TALLY = stage(
    inputs=TWO,
    body="""Tally<int64_t, Sum<>> spent;
        for (auto [cs, ss, as] : pay.chunks()) spent.add(ss, as);
        for (auto [id, k] : shops) if (auto* a = spent.find(id)) out.n += a->narrow();""",
)
ONCE_WRONG = {
    "null_for_absent": (
        stage("return scan().run<Replaced>({Max<int64_t>().value(), args.where});"),
        0,
    ),
    "absent_like_null": (
        stage("(void)all.n.keys(); return scan(within(if_given(args.where))).run<Counting>({});", **NULL_KEY),
        2,
    ),
}


def write_service(folder: Path, stages: dict[str, str], payments: int = 2) -> Path:
    routes = (f'struct r_{name} {{ {body} }};\nTH_ROUTE("POST /{name}", r_{name});\n' for name, body in stages.items())
    source = HEAD + "".join(routes)
    (folder / AS_WRITTEN).write_text(source)
    (folder / "service.cc").write_text(as_key(source))
    (folder / "tables").mkdir()
    pay = table(["card"], card="int64", shop="int64", amount="int64")
    pay["columns"].append({"name": "land", "type": "string", "nullable": True})
    for name, schema, rows in (
        ("pay", pay, [{"card": 1001 + n, "shop": 1 + n % 20, "amount": 10} for n in range(payments)]),
        ("shops", table(["id"], id="int64", kind="int64"), [{"id": 1, "kind": 7}, {"id": 2, "kind": 7}]),
    ):
        (folder / "tables" / f"{name}.json").write_text(json.dumps(schema))
        (folder / "tables" / f"{name}.ndjson").write_text("".join(json.dumps(row) + "\n" for row in rows))
    return folder


@pytest.fixture(scope="module")
def service(tmp_path_factory: pytest.TempPathFactory) -> Path:
    cases = {**RIGHT, **REFUSED, **ONCE_WRONG}
    return write_service(
        tmp_path_factory.mktemp("right"), {name: body for name, (body, _) in cases.items()} | WRONG_JOINS
    )


def call(service: Path, name: str) -> subprocess.CompletedProcess[str]:
    return tallyhost("test", service, name, check=False)


@pytest.mark.parametrize("name", RIGHT)
def test_a_right_service_is_answered(service: Path, name: str) -> None:
    done = call(service, name)
    assert done.returncode == 0, done.stdout + done.stderr
    assert json.loads(done.stdout) == RIGHT[name][1]


@pytest.mark.parametrize("name", REFUSED)
def test_a_slip_is_refused_by_the_sdk(service: Path, name: str) -> None:
    done = call(service, name)
    assert done.returncode != 0
    assert REFUSED[name][1] in done.stdout + done.stderr


@pytest.mark.parametrize("name", WRONG_JOINS)
def test_a_join_after_the_loops_is_refused(service: Path, name: str) -> None:
    check_wrong_join(service, name)


def test_a_join_that_searches_a_tally_is_refused(tmp_path: Path) -> None:
    assert refused_routes((write_service(tmp_path, {"join": JOIN_INTO_TALLY}) / AS_WRITTEN).read_text()) == {"join"}


def test_a_copy_of_an_absent_argument_is_told_from_a_null_key(service: Path) -> None:
    assert call(service, "absent_like_null").stdout.strip() == "2"


def test_a_null_in_the_place_of_an_absent_argument_is_refused(service: Path) -> None:
    done = call(service, "null_for_absent")
    assert done.returncode != 0 or json.loads(done.stdout) == 0


def test_two_sums_over_unlike_tables_are_answered(tmp_path: Path) -> None:
    sums = stage(
        inputs="Rows<amount> pay, Rows<kind> shops",
        members="Sum<> n, m; TH_FIELDS(n, m)",
        body="for (auto [a] : pay) out.n += a; for (auto [k] : shops) out.m += k;",
    )
    rows = """using Inputs = std::tuple<Row<amount>, Row<kind>>;
        static void row(Row<amount> row, Partial& out) { out.n += std::get<0>(row); }
        static void row(Row<kind> row, Partial& out) { out.m += std::get<0>(row); }"""
    service = write_service(tmp_path, {"by_key": sums, "by_row": re.sub("static void partition.*", rows, sums)})
    assert [call(service, route).stdout.strip() for route in ("by_key", "by_row")] == ["20", "20"]


def test_a_list_that_names_a_member_of_the_base_misses_no_other(tmp_path: Path) -> None:
    structs = "struct A { int64_t x = 1; TH_FIELDS(x) }; struct B : A { int y = 2; bool z = true; TH_FIELDS(x, y) };"
    done = call(write_service(tmp_path, {"missed": structs + stage("return json(B{});")}), "missed")
    assert "TH_FIELDS misses a member" in done.stderr


def test_a_struct_with_a_reference_and_a_base_misses_no_member(tmp_path: Path) -> None:
    def printing(names: str) -> str:
        structs = f"""struct A {{ const std::string& name; }};
            struct B : A {{ short y; bool z; TH_FIELDS({names}) }};"""
        return structs + stage('const std::string name = "a"; return json(B{{name}, 2, true});')

    service = write_service(tmp_path, {"missed": printing("name, y"), "whole": printing("name, y, z")})
    assert "TH_FIELDS misses a member" in call(service, "missed").stderr
    assert json.loads(call(service, "whole").stdout) == {"name": "a", "y": 2, "z": True}
