"""A right reducer never sees a value for an argument which the caller left out."""

from pathlib import Path

import pytest
from test_right_services import call, stage, write_service

TESTS_A_NULL = "if (all.refund.value()) return json(-1);"
LOOKS_UP = """static const std::map<std::string, int64_t> floors{{"DE", 5}, {"US", 6}};
    const int64_t floor = args.where ? floors.at(*args.where) : 0;
    return scan(amount > floor).run<Replaced>({args.least, args.where});"""
CHECKS = """if (args.where && args.where->size() != 2) return bad_request("no country");
    return scan().run<Replaced>({args.least, args.where});"""
REDUCERS = {
    "only_looks_up": "(void)all.refund.value();" + LOOKS_UP,
    "looks_up": TESTS_A_NULL + LOOKS_UP,
    "checks": TESTS_A_NULL + CHECKS,
}


@pytest.fixture(scope="module")
def service(tmp_path_factory: pytest.TempPathFactory) -> Path:
    body = "for (auto [paid] : rows) if (paid < 0) out.refund.add(paid);"
    members = "Min<> refund; TH_FIELDS(refund)"
    stages = {name: stage(reduce, body, "Rows<amount> rows", members) for name, reduce in REDUCERS.items()}
    return write_service(tmp_path_factory.mktemp("made_up"), stages)


@pytest.mark.parametrize("name", REDUCERS)
def test_a_reducer_that_uses_an_argument_only_if_it_is_given_is_answered(service: Path, name: str) -> None:
    done = call(service, name)
    assert done.stdout.strip() == "2", done.stderr
