"""A number that the library's templates convert for a service keeps its value, or gives no answer."""

from pathlib import Path

import pytest
from harness import tallyhost
from test_right_services import stage, write_service

FEES = "const std::vector<double> fees{0.25, 0.5};"
CUTS = {
    "own_loop": f"{FEES} int64_t total = 0; for (double fee : fees) total += fee; return json(total);",
    "accumulate": f"{FEES} return json(std::accumulate(fees.begin(), fees.end(), 0));",
    "optional": f"{FEES} optional<int64_t> fee = fees[0] + fees[1]; return json(fee);",
    "bounded_default": "return json(Max<int>().value().value_or(Int<0>(5'000'000'000)));",
}
UNSEEN = pytest.mark.xfail(reason="nothing checks this conversion in the library", raises=AssertionError, strict=True)


@pytest.mark.parametrize("name", [pytest.param(name, marks=() if name == "own_loop" else UNSEEN) for name in CUTS])
def test_a_number_that_the_library_cuts_gives_no_answer(tmp_path: Path, name: str) -> None:
    done = tallyhost("test", write_service(tmp_path, {name: stage(CUTS[name])}), name, "{}", check=False)
    assert done.returncode != 0, done.stdout
    assert "float-conversion" in done.stderr or "does not fit" in done.stderr
