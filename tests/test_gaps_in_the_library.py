"""Parts of the standard library that cut a number unchecked, or do not link."""

import json

import pytest
from harness import Cluster, tallyhost
from test_right_services import stage, write_service

V = "std::vector<double> v{0.25, 0.75}; v[0] += all.n.value();"
ROUTES = {
    "control": V + "std::sort(v.begin(), v.end(), std::greater<double>()); return json(v[0]);",
    "sort": V + "std::sort(v.begin(), v.end(), std::greater<int64_t>()); return json(v[0]);",
    "lambda": V + "std::sort(v.begin(), v.end(), [](int64_t a, int64_t b) { return a > b; }); return json(v[0]);",
    "stable": V + "std::stable_sort(v.begin(), v.end(), std::greater<int64_t>()); return json(v[0]);",
    "largest": V + "return json(*std::max_element(v.begin(), v.end(), std::less<int64_t>()));",
}


@pytest.fixture(scope="module")
def served(cluster: Cluster, tmp_path_factory: pytest.TempPathFactory) -> Cluster:
    folder = write_service(tmp_path_factory.mktemp("s"), {name: stage(body) for name, body in ROUTES.items()})
    cluster.create_table("pay", json.loads((folder / "tables/pay.json").read_text()))
    tallyhost("build", folder, "--output", folder / "s.wasm")
    cluster.deploy("s", folder / "s.wasm")
    return cluster


UNTAGGED = pytest.mark.xfail(reason="the sorts lack the library's ABI tag", raises=AssertionError, strict=True)
NO_GUARD = pytest.mark.xfail(reason="nothing defines __stack_chk_guard", raises=AssertionError, strict=True)


@pytest.mark.parametrize(
    "route", ["control", "largest", *(pytest.param(name, marks=UNTAGGED) for name in ("sort", "lambda", "stable"))]
)
def test_the_largest_fee_is_right_or_refused(served: Cluster, route: str) -> None:
    answer = served.call(f"s/{route}", {})
    assert answer.json() == 0.75 if answer.status == 200 else answer.json()["reason"] == "overflow", answer


@pytest.mark.parametrize("sign", ["/", pytest.param("%", marks=NO_GUARD)])
def test_a_remainder_of_128_bits_builds(tmp_path, sign: str) -> None:
    body = f"const Int128 by = args.least.value_or(3); return json(int64_t(Int128(all.n.value()) {sign} by));"
    done = tallyhost("build", write_service(tmp_path, {"rest": stage(body)}), check=False)
    assert done.returncode == 0, done.stderr
