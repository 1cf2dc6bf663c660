"""In a reducer, if_given() turns a filter off, and any other empty optional ends the call."""

import re
from pathlib import Path

import pytest
from test_right_services import NULL_KEY, call, stage, write_service


def wrapped(reduce: str) -> str:
    """The same reducer, whose filter by `n` or `s`, in this round or the next, says if_given()."""
    return re.sub(r"= ([ns])\)\.run", r"= if_given(\1)).run", reduce).replace("Replaced", "Passed")


NULLS = """[[maybe_unused]] auto m = Max<>().value(); [[maybe_unused]] auto key = all.n.keys()[0];
    [[maybe_unused]] auto n = args.least; [[maybe_unused]] auto s = args.where;"""
BY_NUMBER = "return scan(amount >= n).run<Counting>({});"
BY_STRING = "return scan(land == s).run<Counting>({});"
CARRIED = "return scan().run<Replaced>({n, s});"
GUARD = "if (n > m) return json(0);"
ABSENT = {
    "number": BY_NUMBER,
    "string": BY_STRING,
    "carried": CARRIED,
    "moved": "auto other = std::move(s); s = key; s = std::move(other);" + BY_STRING,
    "converted": "optional<int> narrow = n; n = m; n = narrow;" + BY_NUMBER,
    "viewed": "optional<std::string_view> view = s; s = optional<std::string>(view);" + BY_STRING,
    "listed": "std::vector all_of{key, s}; all_of.resize(99); s = all_of[1];" + BY_STRING,
    "default_of_a_null": "n = m ? m : n;" + BY_NUMBER,
    "greater_of_two": "n = std::max(n, std::min(n, args.least));" + BY_NUMBER,
    "swapped_back": "std::swap(s, key); std::swap(s, key);" + BY_STRING,
    "tested": "return scan(m ? amount >= *m : Filter{}).run<Counting>({});",
    "equal_to_a_null": "if (n != m || s != key) return json(0);" + BY_NUMBER,
    "ordered_with_others": "if (n < args.least || n > optional(5) || n > 5) return json(0);" + BY_NUMBER,
    "another_was_ordered": "if (s > key) return json(0);" + BY_NUMBER,
    "ordered_once_tested": "if (n && n > m) return json(0);" + BY_NUMBER,
    "beside_its_greater": "if (std::max(n, m)) return json(0);" + BY_NUMBER,
    "swapped_back_by_the_member": "n.swap(m); m.swap(n);" + BY_NUMBER,
    "swapped_with_a_value": "optional<int64_t> other = 99; n.swap(other); n = other;" + BY_NUMBER,
    "guarded_twice": GUARD + 'if (!(m <= n) || s < key) return bad_request("no");' + BY_NUMBER,
    "guarded_by_the_other_outcome": "if (n >= m) {" + BY_NUMBER + "} return json(0);",
    "unused_filter": "const Filter unused = amount >= m;" + BY_NUMBER,
}
NULL = {
    "assigned_number": "if (!n) n = m;" + BY_NUMBER,
    "assigned_string": "if (!s) s = key;" + BY_STRING,
    "assigned_narrower": "n = Max<int>().value();" + BY_NUMBER,
    "assigned_and_carried": "if (!n) n = m;" + CARRIED,
    "made_from_a_null": "n = m ? optional<int64_t>(*m + 1) : std::nullopt;" + BY_NUMBER,
    "greater": "n = std::max(n, m);" + BY_NUMBER,
    "lesser": "n = std::min(n, m);" + BY_NUMBER,
    "chosen": "n = n < m ? m : n;" + BY_NUMBER,
    "chosen_the_other_way": "n = m <= n ? n : m;" + BY_NUMBER,
    "chosen_for_a_copy": "if (args.least > m) n = m;" + BY_NUMBER,
    "chosen_from_narrower": "auto narrow = Max<int>().value(); if (!(n >= narrow)) n = narrow;" + BY_NUMBER,
    "chosen_in_a_pair": "n = std::max(std::pair(n, 1), std::pair(m, 1)).first;" + BY_NUMBER,
    "chosen_and_carried": "n = std::ranges::max(n, m);" + CARRIED,
    "swapped": "std::swap(s, key);" + BY_STRING,
    "swapped_text_by_the_member": "key.swap(s);" + BY_STRING,
    "guarded_and_chosen": GUARD + "if (m > n) n = m;" + BY_NUMBER,
    "chosen_and_guarded": "if (m > n) n = m;" + "if (args.least > m) return json(0);" + BY_NUMBER,
    "chosen_by_three_ways": "if ((m <=> n) > 0) n = m;" + BY_NUMBER,
    "guarded_and_assigned": GUARD + "if (!n) n = m;" + BY_NUMBER,
    "emptied": "if (m) n = *m; else n.reset();" + BY_NUMBER,
    "checked_quantile": """auto q = ApproxQuantiles<>().quantile(0.5); if (q && *q < 5) return json(0);
        if (!n) n = q;"""
    + CARRIED,
}
CHOICES = {
    "two": "n = std::max(n, m);",
    "listed": "n = std::max({n, m});",
    "least_listed": "n = std::min({n, m});",
    "clamped": "n = std::clamp(n, m, m);",
    "both_ends": "n = std::minmax(m, n).second;",
    "sorted": "std::pair a(n, 1), b(m, 2); std::swap(a, b); n = a.first;",
}
OTHERS = {
    "member_swap": "n.swap(m);" + BY_NUMBER,
    "guard": GUARD + wrapped(BY_NUMBER),
    "guard_and_carry": GUARD + wrapped(CARRIED),
    "chosen_by_value": "if (m > n) n = *m;" + wrapped(BY_NUMBER),
    "bare_number": BY_NUMBER,
    "bare_string": BY_STRING,
    "bare_carried": CARRIED,
}

READ = "const bool home_only = all.n.keys().size() > 5;"
CHOICE = "(home_only ? args.where : std::nullopt)"
TESTED = "if (Max<>().value() > args.least) return json(-1);"
CONDITIONAL = {
    "no_null_read": f"const bool home_only = all.n.size() > 5; return scan(land == if_given{CHOICE})",
    "in_a_variable": f"{READ} auto where = {CHOICE}; return scan(land == if_given(where))",
    "after_a_null_key": f"{READ} return scan(land == if_given{CHOICE})",
    "after_an_empty_measure": "return scan(amount >= if_given(Max<>().value() ? args.least : std::nullopt))",
    "tested_and_chosen": f"{TESTED} return scan(amount >= if_given(args.where ? std::nullopt : args.least))",
    "tested_and_moved": f"{TESTED} return scan(amount >= if_given(std::move(args.least)))",
}

NO_REFUNDS = {
    "members": "Min<> low; Max<> high; TH_FIELDS(low, high)",
    "inputs": "Rows<amount> rows",
    "body": "for (auto [paid] : rows) if (paid < 0) { out.low.add(paid); out.high.add(paid); }",
}
NEXT = "return scan().run<Passed>({args.least, args.where});"
SPREADS = {
    "both": "if (all.low.value() && all.high.value()) return json(*all.high.value() - *all.low.value());" + NEXT,
    "one": "if (all.low.value()) return json(*all.high.value() - *all.low.value());" + NEXT,
    "kept": "auto low = all.low.value(), high = all.high.value(); if (low) return json(*high - *low);" + NEXT,
}
TESTS_A_NULL = "if (all.low.value()) return json(-1);"
LOOKS_UP = """static const std::map<std::string, int64_t> floors{{"DE", 5}, {"US", 6}};
    const int64_t floor = args.where ? floors.at(*args.where) : 0;
    return scan(amount > floor).run<Passed>({args.least, args.where});"""
CHECKS = """if (args.where && args.where->size() != 2) return bad_request("no country");
    return scan().run<Passed>({args.least, args.where});"""
USES = {
    "only_looks_up": "(void)all.low.value();" + LOOKS_UP,
    "looks_up": TESTS_A_NULL + LOOKS_UP,
    "checks": TESTS_A_NULL + CHECKS,
}


@pytest.fixture(scope="module")
def service(tmp_path_factory: pytest.TempPathFactory) -> Path:
    reducers = {name: wrapped(reduce) for name, reduce in ABSENT.items()} | NULL | OTHERS
    reducers |= {f"among_{name}": choice + BY_NUMBER for name, choice in CHOICES.items()}
    stages = {name: stage(NULLS + reduce, **NULL_KEY) for name, reduce in reducers.items()}
    stages |= {name: stage(f"{plan}.run<Counting>({{}});", **NULL_KEY) for name, plan in CONDITIONAL.items()}
    stages |= {name: stage(reduce, **NO_REFUNDS) for name, reduce in (SPREADS | USES).items()}
    return write_service(tmp_path_factory.mktemp("absent"), stages)


def rows_passed(service: Path, route: str) -> int:
    done = call(service, route)
    assert done.returncode == 0, done.stderr
    return int(done.stdout)


def refusal(service: Path, route: str) -> str:
    done = call(service, route)
    assert done.returncode != 0, done.stdout
    return done.stderr


@pytest.mark.parametrize("name", ABSENT)
def test_a_copy_of_an_absent_argument_turns_its_filter_off(service: Path, name: str) -> None:
    assert rows_passed(service, name) == 2


@pytest.mark.parametrize("name", ["number", "carried", "bare_number", "bare_carried"])
def test_an_argument_that_is_given_filters(service: Path, name: str) -> None:
    assert [rows_passed(service, f"{name}?least={least}") for least in (10, 11)] == [2, 0]


@pytest.mark.parametrize(("name", "column"), [("number", "amount"), ("string", "land"), ("carried", "amount")])
def test_an_absent_argument_without_if_given_is_told_what_to_write(service: Path, name: str, column: str) -> None:
    assert re.search(f"pay.{column} by an empty optional.*if_given", refusal(service, f"bare_{name}"))


@pytest.mark.parametrize("name", NULL)
def test_a_null_in_the_place_of_an_absent_argument_ends_the_call(service: Path, name: str) -> None:
    assert "by an empty optional" in refusal(service, name)


@pytest.mark.parametrize("name", CHOICES)
def test_a_null_that_an_algorithm_passes_over_ends_the_call(service: Path, name: str) -> None:
    assert "by an empty optional" in refusal(service, f"among_{name}")


def test_a_null_that_is_swapped_in_by_the_member_function_ends_the_call(service: Path) -> None:
    assert "by an empty optional" in refusal(service, "member_swap")


def test_an_absent_argument_that_was_only_tested_against_a_null_turns_its_filter_off(service: Path) -> None:
    assert rows_passed(service, "guard") == 2


def test_a_choice_that_would_read_the_null_on_its_other_branch_is_answered(service: Path) -> None:
    assert rows_passed(service, "chosen_by_value") == 2


def test_an_absent_argument_that_was_tested_against_a_null_is_still_absent_in_the_next_round(service: Path) -> None:
    assert rows_passed(service, "guard_and_carry") == 2


@pytest.mark.parametrize("name", CONDITIONAL)
def test_a_filter_that_a_condition_turns_off_passes_every_row(service: Path, name: str) -> None:
    assert rows_passed(service, name) == 2


@pytest.mark.parametrize("name", SPREADS)
def test_a_reducer_that_tests_only_one_of_a_min_and_a_max_is_answered(service: Path, name: str) -> None:
    assert rows_passed(service, name) == 2


@pytest.mark.parametrize("name", USES)
def test_a_reducer_that_uses_an_argument_only_if_it_is_given_is_answered(service: Path, name: str) -> None:
    assert rows_passed(service, name) == 2
