"""A number that the library's templates convert for a service keeps its value, or gives no answer."""

import json
from pathlib import Path

import pytest
from harness import tallyhost
from test_right_services import stage, write_service

FEES = "const std::vector<double> fees{0.25, 0.5};"
CUTS = {
    "accumulate": "return json(std::accumulate(fees.begin(), fees.end(), 0));",
    "optional": "optional<int64_t> fee = fees[0] + fees[1]; return json(fee);",
    "literal": "const optional<int64_t> fee = 0.75; return json(fee);",
    "constant": "static const optional<int64_t> fee = 0.75; return json(fee);",
    "emplaced": "std::map<int, uint64_t> m; m.emplace(1, fees[0]); return json(m[1]);",
    "paired": "std::vector<std::pair<int, int>> m; m.push_back({1, fees[0]}); return json(m[0].second);",
    "copied": "return json(std::vector<int64_t>(fees.begin(), fees.end()));",
    "returned": "const std::function<int64_t()> first = [&] { return fees[0]; }; return json(first());",
    "bounded_default": "return json(Max<int>().value().value_or(Int<0>(5'000'000'000)));",
    "negative_default": "return json(optional<unsigned>().value_or(Int<-1>(-1)));",
    "float_default": "return json(optional<int>().value_or(2.5F));",
    "long_default": "return json(optional<int>().value_or(2.5L));",
}
KEPT = {
    "sum": ("return json(std::accumulate(fees.begin(), fees.end(), 0.0));", 0.75),
    "rounded": ("optional<int64_t> fee = std::round(fees[0] + fees[1]); return json(fee);", 1),
    "whole": ("return json(std::pair<int64_t, int64_t>{-1e6, 2}.first);", -1_000_000),
    "cast": ("optional<int64_t> fee = static_cast<int64_t>(fees[0] + 2); return json(fee);", 2),
    "cast_in_a_lambda": (
        "return json(std::accumulate(fees.begin(), fees.end(), 0, [](int n, double x) { return n + int(x + 1); }));",
        2,
    ),
    "duration": (
        "return json(duration_cast<std::chrono::seconds>(std::chrono::duration<double>(fees[0] + 2)).count());",
        2,
    ),
    "hashed": ("std::unordered_map<int, int> m; for (int i = 0; i < 99; ++i) m[i]; return json(m.size());", 99),
    "own_hash": ("return json(std::hash<Fee>()({fees[0] + 2}));", 2),
    "drawn": (
        """std::knuth_b bits; int64_t n = 0;
        for (int i = 0; i < 99; ++i) {
          n += std::poisson_distribution<>(30.5)(bits) + std::binomial_distribution<>(99, 0.3)(bits);
          n += std::geometric_distribution<>(0.01)(bits);
        }
        return json(n > 0);""",
        True,
    ),
    "fitting_default": ("return json(optional<int>().value_or(Int<INT_MIN>(INT_MIN)));", -(2**31)),
    "unused_default": ("return json(optional<int>(3).value_or(Int<0>(5'000'000'000)));", 3),
}
OWN_HASH = """#include <climits>
#include <functional>
#include <numeric>
#include <random>
#include <unordered_map>
struct Fee { double value; };
template <> struct std::hash<Fee> { size_t operator()(Fee fee) const { return static_cast<size_t>(fee.value); } };
"""


@pytest.fixture(scope="module")
def service(tmp_path_factory: pytest.TempPathFactory) -> Path:
    bodies = CUTS | {name: body for name, (body, _) in KEPT.items()}
    routes = {name: stage(FEES + body) for name, body in bodies.items()}
    folder = write_service(tmp_path_factory.mktemp("fees"), routes)
    (source,) = folder.glob("*.cc")
    source.write_text(OWN_HASH + source.read_text())
    return folder


FOLDED = pytest.mark.xfail(reason="the compiler converts it by itself", raises=AssertionError, strict=True)


@pytest.mark.parametrize("name", [pytest.param(name, marks=FOLDED if name == "constant" else ()) for name in CUTS])
def test_a_number_that_the_library_cuts_gives_no_answer(service: Path, name: str) -> None:
    done = tallyhost("test", service, name, "{}", check=False)
    assert done.returncode != 0, done.stdout
    assert "does not fit" in done.stderr


@pytest.mark.parametrize("name", KEPT)
def test_a_number_that_is_kept_or_cut_on_purpose_is_answered(service: Path, name: str) -> None:
    assert json.loads(tallyhost("test", service, name, "{}").stdout) == KEPT[name][1]


@pytest.mark.parametrize("narrower", ["int64_t", "float"])
def test_a_cut_in_a_loop_of_the_service_does_not_compile(tmp_path: Path, narrower: str) -> None:
    loop = stage(f"{FEES} {narrower} total = 0; for (double fee : fees) total += fee; return json(total);")
    done = tallyhost("build", write_service(tmp_path, {"loop": loop}), check=False)
    assert done.returncode != 0 and "float-conversion" in done.stderr


def test_a_file_without_the_sdk_is_checked_too(tmp_path: Path) -> None:
    folder = write_service(tmp_path, {"cut": stage("optional<int> cut(double); return json(cut(0.5));")})
    (folder / "cut.cc").write_text("#include <optional>\nstd::optional<int> cut(double x) { return x; }\n")
    assert "does not fit" in tallyhost("test", folder, "cut", "{}", check=False).stderr
