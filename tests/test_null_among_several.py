"""A null turns no filter off when the library's algorithms choose between it and an absent argument."""

from pathlib import Path

import pytest
from test_absent_arguments import BY_NUMBER, NULLS
from test_right_services import NULL_KEY, call, stage, write_service

CHOICES = {
    "two": "n = std::max(n, m);",
    "listed": "n = std::max({n, m});",
    "least_listed": "n = std::min({n, m});",
    "clamped": "n = std::clamp(n, m, m);",
    "both_ends": "n = std::minmax(m, n).second;",
    "sorted": "std::pair a(n, 1), b(m, 2); std::swap(a, b); n = a.first;",
}


@pytest.fixture(scope="module")
def service(tmp_path_factory: pytest.TempPathFactory) -> Path:
    stages = {name: stage(NULLS + choice + BY_NUMBER, **NULL_KEY) for name, choice in CHOICES.items()}
    return write_service(tmp_path_factory.mktemp("several"), stages)


@pytest.mark.parametrize("name", CHOICES)
def test_a_null_that_an_algorithm_passes_over_ends_the_call(service: Path, name: str) -> None:
    assert "empty optional" in call(service, name).stderr
