"""Slips that the SDK's types cannot show: each is refused by name, and the right service beside it is answered."""

import json
from pathlib import Path

import pytest
from test_right_services import NULL_KEY, TWO, call, stage, write_service
from test_service_checks import HEAD
from test_slips import table
from two_inputs import check_wrong_join

EMPTY = "empty optional"
LIST = """struct Next : Counting {
    struct Args { std::vector<optional<std::string>> lands; TH_FIELDS(lands) };
    static Plan reduce(const Args& args, const Partial&) { return scan(land == args.lands[0]).run<Counting>({}); }
};"""
CHECKED = "auto m = Max<>().value(); if (m && *m < 5) return json(0); "
EITHER = "(args.least ? args.least : m)"


def join(fill: str, search: str, container: str = "std::map<int64_t, int64_t> t;", members: str = "") -> str:
    body = f"{container} for (auto [id, k] : shops) {{ {fill}; }} for (auto [c, s, a] : pay) {{ {search}; }}"
    return stage(inputs=TWO, body=body, **({"members": members} if members else {}))


def least(first: str, second: str) -> str:
    """The row with the least value. A tie goes to the earlier loop, or else to the lower id."""
    keep = "if (!best || v < best->v) best = Row{v, id};"
    return "struct Row { int64_t v, id; TH_FIELDS(v, id) };" + stage(
        "const Row row = all.n.value()[0]; return row.v == 7 ? json(7) : json(row);",
        f"""optional<Row> best; for (auto [id, v] : {first}) {keep} for (auto [id, v] : {second}) {keep}
            if (best) out.n.push_back(*best);""",
        "Rows<card, amount> pay, Rows<shop_id, kind> shops",
        "List<Row> n; TH_FIELDS(n)",
    )


# No partition of the sample has rows of both tables.
WRONG_JOINS = {
    "map": join("t[id] = k", "out.n += t[s] * a"),
    "anti": join("t[id] = k", "if (!t.count(s)) out.n += a"),
    "pair": join("t[{id, k}] = 1", "out.n += t[{s, a}]", "std::map<std::pair<int64_t, int64_t>, int> t;"),
    "list": join("t.push_back(id)", "out.n += std::ranges::count(t, s)", "std::vector<int64_t> t;"),
    "array": join("t[id % 999] = k == 7", "out.n += t[s % 999]", "std::array<bool, 999> t{};"),
    "two_codes": join("t[id] = k == 19", "if (a == 19) out.n += t[s]"),
    "sample_only": join('if (k != 7 || id > 2) fail("no such shop"); t[id] = k', "out.n += t[s]"),
    "scalar": join("rate = k", "out.n += a * rate", "int64_t rate = 1;"),
    "subscript": join("t[id] += k", "out.n += t[s].narrow()", "Tally<int64_t, Sum<>> t;"),
    "two_tallies": join(
        "t[id] = k; ++out.m[k]", "++out.n[t[s]]", members="Tally<int64_t, Count> n, m; TH_FIELDS(n, m)"
    ),
    "literal": stage(
        inputs="Rows<card, shop, land> pay, Rows<shop_id> shops",
        body="""std::map<int64_t, int> t; for (auto [c, s, l] : pay) if (l && l->str() == "toys") ++t[s];
                for (auto [id] : shops) out.n += t[id];""",
    ),
}
REFUSED = {
    "null_or_absent": (
        stage("return scan(within(args.where ? args.where : all.n.keys()[0])).run<Counting>({});", **NULL_KEY),
        EMPTY,
    ),
    "null_key_for_absent": (
        """struct Next : Counting { using Args = Given;
            static Plan reduce(const Args& args, const Partial&) { return scan(land == args.where).run<Counting>({}); }
        };"""
        + stage("return scan().run<Next>({args.least, all.n.keys()[0]});", **NULL_KEY),
        EMPTY,
    ),
    "narrower_null": (stage("return scan().run<Replaced>({Max<int>().value(), args.where});"), EMPTY),
    "null_beside_a_tested_one": (
        stage("if (Min<>().value()) return json(0); return scan().run<Replaced>({Max<>().value(), args.where});"),
        EMPTY,
    ),
    "null_after_a_comparison": (
        stage("auto m = Max<>().value(); if (m > 0) return json(0); return scan(at_least(m)).run<Counting>({});"),
        EMPTY,
    ),
    "checked_null": (stage(CHECKED + "return scan(amount >= m).run<Counting>({});"), EMPTY),
    "checked_null_or_absent": (stage(CHECKED + f"return scan(amount >= {EITHER}).run<Counting>({{}});"), EMPTY),
    "checked_null_carried": (stage(CHECKED + "return scan().run<Replaced>({m, args.where});"), EMPTY),
    "checked_null_renamed": (stage(CHECKED + f"return scan().run<Carried>({{0, {EITHER}}});"), EMPTY),
    "null_or_absent_beside_a_tested_one": (
        stage(f"""Min<> low; Max<> high; auto m = high.value(); if (low.value()) return json(0);
            return scan().run<Replaced>({{{EITHER}, args.where}});"""),
        EMPTY,
    ),
    "checked_null_key": (
        stage(
            """const auto top = all.n.keys()[0]; if (top && top->size() != 2) return bad_request("no country");
                return scan(land == top).run<Counting>({});""",
            **NULL_KEY,
        ),
        EMPTY,
    ),
    "null_in_list": (LIST + stage("return scan().run<Next>({all.n.keys()});", **NULL_KEY), EMPTY),
    "atoi": (stage('return json(std::atoi("3200000000"));'), "32 bits"),
}
RIGHT = {
    "by_partition_key": (join("t[id] = k", "out.n += a + t[c]"), 20),
    "rounded": (
        stage(
            inputs=TWO,
            members="Sum<double> n; TH_FIELDS(n)",
            body="""double total = 0; for (auto [c, s, a] : pay) total += a * 0.1;
                for (auto [id, k] : shops) total += id / 0.2; out.n += total;""",
        ),
        17,
    ),
    "traps_on_other_rows": (join('if (k != 7) fail("no such kind")', "out.n += a"), 20),
    "absent_renamed": (
        """struct Next : Carried { static Plan reduce(const Args& args, const Partial&) {
            return scan(amount >= if_given(args.high)).run<Counting>({}); } };"""
        + stage("(void)Max<>().value(); return scan().run<Next>({std::nullopt, args.least});"),
        2,
    ),
    "absent_after_a_search": (
        stage(
            """int64_t n = 0; for (const auto& key : all.n.keys()) n += all.n.find(key)->value();
                return scan(within(if_given(args.where)), amount > n).run<Counting>({});""",
            **NULL_KEY,
        ),
        2,
    ),
    "absent_on_another_way": (
        stage("""if (Max<>().value()) return json(0);
            return scan(amount >= if_given(args.least)).run<Passed>({args.least, args.where});"""),
        2,
    ),
    "measure_read_twice": (
        stage("""Max<> high; if (high.value()) return json(*high.value());
            return scan().run<Passed>({args.least, args.where});"""),
        2,
    ),
    "many_tested_nulls": (
        stage("""std::array<Max<>, 40> highs; for (const auto& high : highs) if (high.value()) return json(0);
            return scan().run<Passed>({args.least, args.where});"""),
        2,
    ),
    "least_of_payments_first": (least("pay", "shops"), 7),
    "least_of_shops_first": (least("shops", "pay"), 7),
    "small_ints": (
        stage("""return json(std::tuple(std::atoi("-2147483648"), optional<short>().value_or(-7),
            optional<int64_t>().value_or(1e9), optional<std::size_t>().value_or(-1)));"""),
        [-(2**31), -7, 10**9, 2**32 - 1],
    ),
    "small_longs": (
        stage("""return json(std::tuple(std::strtol("-2147483648", nullptr, 10), std::stoul("4294967295"),
            optional<long>().value_or(int64_t{-5}), optional<long>(1).value_or(1LL << 40)));"""),
        [-(2**31), 2**32 - 1, -5, 1],
    ),
}
MISSED = join("t[id] = k == 123456789", "if (t[s]) out.n += a")
OTHERS = {
    "missed": MISSED,
    "by_argument": stage(
        inputs="const Args& args, Rows<card, shop, land> pay, Rows<shop_id> shops",
        body="""std::map<int64_t, int> t; for (auto [c, s, l] : pay) if (l && l->str() == args.where) ++t[s];
            for (auto [id] : shops) out.n += t[id];""",
    ),
    "with_itself": stage(
        inputs="Rows<card> parents, Rows<card, shop> children",
        body="""std::map<int64_t, int> t; for (auto [c] : parents) t[c] = 1;
            for (auto [c, s] : children) out.n += t[s];""",
    ),
    "checked_default": stage(CHECKED + f"return scan().run<Replaced>({{{EITHER}, args.where}});"),
    "mean": stage("""const int64_t mean = Max<>().value() ? 100 / all.n.narrow() : 0;
        return scan(amount > mean).run<Passed>({args.least, args.where});"""),
}


@pytest.fixture(scope="module")
def service(tmp_path_factory: pytest.TempPathFactory) -> Path:
    cases = {name: body for name, (body, _) in {**RIGHT, **REFUSED}.items()}
    return write_service(tmp_path_factory.mktemp("unseen"), {**cases, **WRONG_JOINS, **OTHERS})


@pytest.mark.parametrize("name", REFUSED)
def test_the_slip_is_refused(service: Path, name: str) -> None:
    done = call(service, name)
    assert done.returncode != 0
    assert REFUSED[name][1] in done.stderr


@pytest.mark.parametrize("name", WRONG_JOINS)
def test_the_wrong_join_is_refused(service: Path, name: str) -> None:
    check_wrong_join(service, name)


@pytest.mark.parametrize("name", RIGHT)
def test_the_right_service_is_answered(service: Path, name: str) -> None:
    done = call(service, name)
    assert done.returncode == 0, done.stderr
    assert json.loads(done.stdout) == RIGHT[name][1]


def test_a_wrong_join_of_only_rare_values_is_refused(service: Path) -> None:
    check_wrong_join(service, "missed")


def test_a_wrong_join_of_the_rows_that_an_argument_names_is_refused(service: Path) -> None:
    check_wrong_join(service, "by_argument?where=Utopia")


def test_a_join_of_unlike_tables_through_a_variable_is_refused(tmp_path: Path) -> None:
    rate = stage(
        inputs="Rows<kind> shops, Rows<amount> pay",
        members="Sum<> n; Count m; TH_FIELDS(n, m)",
        body="""int64_t rate = 0; for (auto [k] : shops) if (k == 5411) rate = k;
            for (auto [a] : pay) out.n += a * rate;""",
    )
    check_wrong_join(write_service(tmp_path, {"rate": rate}), "rate")


def test_a_header_before_the_sdk_may_use_value_or(tmp_path: Path) -> None:
    early = "#include <optional>\ninline int first(std::optional<int> n) { return n.value_or(1LL); }\n"
    source = write_service(tmp_path, {"zero": stage()}) / "service.cc"
    source.write_text(early + source.read_text())
    assert call(tmp_path, "zero").stdout.strip() == "0"


def test_a_wrong_join_of_a_table_with_itself_is_refused(service: Path) -> None:
    check_wrong_join(service, "with_itself")


def test_a_checked_null_as_the_default_of_an_argument_turns_no_filter_off(service: Path) -> None:
    assert EMPTY in call(service, "checked_default").stderr


def test_a_reducer_that_divides_only_if_a_measure_has_values_is_answered(service: Path) -> None:
    assert call(service, "mean").stdout.strip() == "2"


IDS = """constexpr PartitionColumn<"users.id", std::int64_t> user;
    constexpr PartitionColumn<"shops.id", std::int64_t> shop;
    struct Both {
      struct Args { bool named; TH_FIELDS(named) };
      struct Partial { Count n; TH_FIELDS(n) };
      static Plan handle(const Request&, const Args& args) {
        return args.named ? scan().keys(std::vector{1}, user, shop) : scan().keys(std::vector{1});
      }
      using Inputs = std::tuple<Row<user>, Row<shop>>;
      static void row(Row<user>, Partial& out) { ++out.n; }
      static void row(Row<shop>, Partial& out) { ++out.n; }
      static Response reduce(const Args&, const Partial& all) { return json(all.n); }
    };
    TH_ROUTE("POST /both", Both);"""


def test_keys_of_two_tables_that_are_keyed_id_must_be_named(tmp_path: Path) -> None:
    (tmp_path / "service.cc").write_text(HEAD + IDS)
    (tmp_path / "tables").mkdir()
    for name in ("users", "shops"):
        (tmp_path / "tables" / f"{name}.json").write_text(json.dumps(table(["id"], id="int64")))
        (tmp_path / "tables" / f"{name}.csv").write_text("id\n1\n2\n")
    assert "both users.id and shops.id" in call(tmp_path, "both?named=false").stderr
    assert call(tmp_path, "both?named=true").stdout.strip() == "2"
