"""A reducer may take a Max for granted once the Min of the same values has one."""

from pathlib import Path

import pytest
from test_right_services import call, stage, write_service

NEXT = "return scan().run<Replaced>({args.least, args.where});"
REDUCERS = {
    "both": "if (all.low.value() && all.high.value()) return json(*all.high.value() - *all.low.value());" + NEXT,
    "one": "if (all.low.value()) return json(*all.high.value() - *all.low.value());" + NEXT,
}


@pytest.fixture(scope="module")
def service(tmp_path_factory: pytest.TempPathFactory) -> Path:
    body = "for (auto [paid] : rows) if (paid < 0) { out.low.add(paid); out.high.add(paid); }"
    members = "Min<> low; Max<> high; TH_FIELDS(low, high)"
    stages = {name: stage(reduce, body, "Rows<amount> rows", members) for name, reduce in REDUCERS.items()}
    stages["kept"] = stage(
        "auto low = all.low.value(), high = all.high.value(); if (low) return json(*high - *low);" + NEXT,
        body,
        "Rows<amount> rows",
        members,
    )
    return write_service(tmp_path_factory.mktemp("spread"), stages)


@pytest.mark.parametrize("name", ["both", "one", "kept"])
def test_a_reducer_that_tests_only_one_of_a_min_and_a_max_is_answered(service: Path, name: str) -> None:
    done = call(service, name)
    assert done.stdout.strip() == "2", done.stderr
