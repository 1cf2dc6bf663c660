"""In a reducer, an absent argument turns a filter off however it was copied, and a null never does."""

from pathlib import Path

import pytest
from test_right_services import NULL_KEY, call, stage, write_service

NULLS = "auto m = Max<>().value(); auto key = all.n.keys()[0]; auto n = args.least; auto s = args.where;"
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
OTHERS = {
    "member_swap": "n.swap(m);" + BY_NUMBER,
    "guard": GUARD + BY_NUMBER,
    "guard_and_carry": GUARD + CARRIED,
    "chosen_by_value": "if (m > n) n = *m;" + BY_NUMBER,
}


@pytest.fixture(scope="module")
def service(tmp_path_factory: pytest.TempPathFactory) -> Path:
    reducers = {**ABSENT, **NULL, **OTHERS}
    stages = {name: stage(NULLS + reduce, **NULL_KEY) for name, reduce in reducers.items()}
    return write_service(tmp_path_factory.mktemp("absent"), stages)


@pytest.mark.parametrize("name", ABSENT)
def test_a_copy_of_an_absent_argument_turns_its_filter_off(service: Path, name: str) -> None:
    done = call(service, name)
    assert done.stdout.strip() == "2", done.stderr


@pytest.mark.parametrize("name", NULL)
def test_a_null_in_the_place_of_an_absent_argument_ends_the_call(service: Path, name: str) -> None:
    assert "empty optional" in call(service, name).stderr


def test_a_null_that_is_swapped_in_by_the_member_function_ends_the_call(service: Path) -> None:
    assert "empty optional" in call(service, "member_swap").stderr


def test_an_absent_argument_that_was_only_tested_against_a_null_turns_its_filter_off(service: Path) -> None:
    assert call(service, "guard").stdout.strip() == "2"


def test_a_choice_that_reads_the_null_ends_the_call(service: Path) -> None:
    assert "an empty optional" in call(service, "chosen_by_value").stderr


@pytest.mark.xfail(reason="only a call that would end anyway is run again", raises=AssertionError, strict=True)
def test_an_absent_argument_that_was_tested_against_a_null_is_still_absent_in_the_next_round(service: Path) -> None:
    assert call(service, "guard_and_carry").stdout.strip() == "2"
