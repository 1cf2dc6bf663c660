"""A wrong join is refused whichever values of its code or its arguments it asks of its rows."""

import json
from pathlib import Path

import pytest
from test_right_services import TWO, call, stage, write_service
from test_unseen_slips import join
from two_inputs import check_wrong_join

ARGUMENTS = """struct Args { double rate; int64_t code; std::string where; TH_FIELDS(rate, code, where) };"""
GIVEN = {"rate": 7777.25, "code": 987654321987, "where": "0b0e8f9c-6f1e-4c57-9a53-2d1f6e0a7b44"}
TWICE = "Rows<card, shop, amount> first, Rows<card, shop, amount> second"


def under(test: str) -> str:
    body = f"""std::map<int64_t, int> t; for (auto [id] : shops) t[id] = 1;
        for (auto [c, s, a, l] : pay) if ({test}) out.n += t[s] * a;"""
    inputs = "[[maybe_unused]] const Args& args, Rows<card, shop, amount, land> pay, Rows<shop_id> shops"
    return stage(inputs=inputs, body=body).replace("using Args = Given;", ARGUMENTS)


def twice(first: str, second: str) -> str:
    body = f"""std::map<int64_t, int64_t> t; for (auto [c, s, a] : first) {{ {first}; }}
        for (auto [c, s, a] : second) {{ {second}; }}"""
    return stage(inputs=TWICE, body=body)


def beside_doubles(code: int) -> str:
    body = f"""std::map<int64_t, int> t; double total = 0; for (auto [id, k] : shops) if (k == {code}) t[id] = 1;
        for (auto [c, s, a] : pay) total += a * (t.count(s) ? 0.97 : 0.99); out.n += total;"""
    return stage(inputs=TWO, body=body, members="Sum<double> n; TH_FIELDS(n)")


def within_limits(condition: str) -> str:
    body = f"""std::map<int64_t, int64_t> limits;
        for (auto [id, limit] : shops) limits[id] = limit;
        for (auto [c, s, a, l] : pay) if (auto at = limits.find(s); at != limits.end() && {condition}) out.n += 1;"""
    return stage(inputs="Rows<card, shop, amount, land> pay, Rows<shop_id, kind> shops", body=body)


WRONG = {
    "code_beside_doubles": beside_doubles(5411),
    "code": join("t[id] = k == 5411", "out.n += t[s] * a"),
    "range": join("t[id] = k >= 5400 && k < 5500", "out.n += t[s]"),
    "cases": join("switch (k) { case 5411: case 5412: case 5422: t[id] = 1; }", "out.n += t[s]"),
    "large": join("t[id] = 1", "if (a > 25000000) out.n += t[s]"),
    "refunds_by_two_plain_columns": join("t[k] = 1", "if (a < 0) out.n += t[s] * a"),
    "negative_kind": join("t[id] = k < 0", "out.n += t[s]"),
    "refunds": join("t[id] = 1", "if (a < 0) out.n += t[s] * a"),
    "code_beside_a_check": join('if (k < 0) fail("no kind"); t[id] = k == 5411', "out.n += t[s]"),
    "one_table_by_shop": twice("++t[s]", "out.n += t[s]"),
    "one_table_with_a_code": twice("t[c] = a == 5411", "out.n += t[s]"),
}
BY_ARGUMENTS = {
    "number": under("a == args.code"),
    "real": under("a > args.rate && a < args.rate + 2"),
    "long_text": under("l && l->str() == args.where"),
    "text_and_number": under("l && l->str() == args.where && a == args.code"),
    "text_and_refunds": under("l && l->str() == args.where && a < 0"),
}
RIGHT = {
    "one_table_by_its_key": (twice("t[c] += a", "out.n += t.at(c)"), 20),
    "one_table_unjoined": (twice("out.n += a", "out.n += 1"), 22),
    "one_table_for_its_highest": (
        "struct Row { int64_t a, c; TH_FIELDS(a, c) };"
        + stage(
            "return json(all.n.value().back().a);",
            """int64_t top = INT64_MIN; for (auto [c, s, a] : first) top = std::max(top, a);
                for (auto [c, s, a] : second) if (a == top) { out.n.push_back({a, c}); break; }""",
            TWICE,
            "List<Row> n; TH_FIELDS(n)",
        ).replace("back().a)", "back().c > 1000)"),
        True,
    ),
    "one_table_by_a_packed_key": (twice("t[c << 32 | s] += a", "out.n += t[c << 32 | s]"), 20),
    "codes_by_partition_key": (join("t[id] = k == 5411", "out.n += a < 0 ? 0 : a + t[c]"), 20),
}
SLOW_ON_CODE = """if (k == 5411) { std::uint64_t hash = id;
    for (int n = 0; n < 1 << 30; ++n) hash = (hash ^ hash >> 7) * 31 + 1; t[id] = hash % 2 + 1; }"""
RARE = {
    "two_codes": join("t[id] = k == 5411", "if (a == 99999) out.n += t[s]"),
    "large_code_beside_doubles": beside_doubles(54110000),
    "slow": join(SLOW_ON_CODE, "out.n += t[s]"),
}
ORDERED = {
    "any": join("t[k] = id", "out.n += t.count(s)"),
    "lower": join("t[k] = id", "if (t.count(s) && t[s] < c) out.n += 1"),
    "higher": join("t[k] = id", "if (t.count(s) && t[s] > c) out.n += 1"),
    "coded": join("if (k == 5411) t[id] = 1", "if (t.count(s) && s < c) out.n += 1"),
    "coded_higher": join("if (k == 5411) t[id] = 1", "if (t.count(s) && s > c) out.n += 1"),
    "next": join("t[id] = k", "out.n += t.count(c + 1)"),
}
CONDITIONS = {"all": "true", "not_null": "l", "null": "!l", "over_half": "a < at->second && 2 * a > at->second"}


@pytest.fixture(scope="module")
def service(tmp_path_factory: pytest.TempPathFactory) -> Path:
    right = {name: body for name, (body, _) in RIGHT.items()}
    shares = {name: within_limits(condition) for name, condition in CONDITIONS.items()}
    return write_service(
        tmp_path_factory.mktemp("values"), {**WRONG, **BY_ARGUMENTS, **right, **RARE, **ORDERED, **shares}
    )


@pytest.mark.parametrize("name", WRONG)
def test_a_wrong_join_of_the_rows_that_its_code_names_is_refused(service: Path, name: str) -> None:
    check_wrong_join(service, name)


@pytest.mark.parametrize("name", BY_ARGUMENTS)
def test_a_wrong_join_of_the_rows_that_its_arguments_name_is_refused(service: Path, name: str) -> None:
    check_wrong_join(service, name, json.dumps(GIVEN))


@pytest.mark.parametrize("name", RIGHT)
def test_a_right_stage_is_answered(service: Path, name: str) -> None:
    done = call(service, name)
    assert done.returncode == 0, done.stderr
    assert json.loads(done.stdout) == RIGHT[name][1]


def test_a_wrong_join_that_needs_two_rare_numbers_is_refused(service: Path) -> None:
    check_wrong_join(service, "two_codes")


def test_a_wrong_join_by_a_large_code_beside_a_sum_of_doubles_is_refused(service: Path) -> None:
    check_wrong_join(service, "large_code_beside_doubles")


def test_a_wrong_join_that_is_slow_on_its_code_is_refused(service: Path) -> None:
    check_wrong_join(service, "slow")


@pytest.mark.parametrize("route", ORDERED)
def test_a_wrong_join_that_compares_the_keys_of_both_sides_is_refused(service: Path, route: str) -> None:
    check_wrong_join(service, route)


@pytest.mark.parametrize("route", CONDITIONS)
def test_a_wrong_join_of_nulls_or_shares_is_refused(service: Path, route: str) -> None:
    check_wrong_join(service, route)
