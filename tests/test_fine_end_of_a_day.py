"""A time between two microseconds is taken where both of its roundings give the exact answer."""

import json
from pathlib import Path

import pytest
from harness import tallyhost
from test_right_services import stage, write_service

NAMES = (
    "using namespace std::chrono; [[maybe_unused]] const Time from = args.from, to = args.to, next = from + days(1);"
)
EXACT = {
    "ceil": ("ceil<hours>(to - from).count()", 24),
    "ceil_of_a_time": ("ceil<days>(to) == next ? 1 : 0", 1),
    "floor": ("floor<hours>(from - to).count()", -24),
    "floor_that_differs": ("floor<days>(to) - floor<days>(from) > days(31) ? 0 : 1", 1),
    "min": ("round<hours>(std::min(next, to) - from).count()", 24),
    "max": ("round<hours>(std::max(to, next) - from).count()", 24),
    "clamp": ("round<hours>(std::clamp(next, from, to) - from).count()", 24),
}
# Each run is wrong by one in another term.
CANCELLING = {
    "two_floors": "floor<days>(to - next).count() + floor<days>(next - microseconds(1) - to).count()",
    "two_ceils": "ceil<days>(next - to).count() + ceil<days>(to - next + microseconds(1)).count()",
}
OTHERS = {
    "hours": "round<hours>(to - from).count()",
    "equal_ways": "to - from >= days(1) ? args.from : next - days(1)",
}


@pytest.fixture(scope="module")
def service(tmp_path_factory: pytest.TempPathFactory) -> Path:
    def route(answer: str) -> str:
        code = stage(f"{NAMES} return json({answer});")
        code = code.replace("using Args = Given;", "struct Args { Time from, to; TH_FIELDS(from, to) };")
        code = code.replace("const Args&) { return scan();", "const Args& a) { return scan(ts.between(a.from, a.to));")
        return 'static constexpr Column<"pay.ts", optional<Time>> ts{};' + code

    answers = {**{name: answer for name, (answer, _) in EXACT.items()}, **CANCELLING, **OTHERS}
    folder = write_service(tmp_path_factory.mktemp("hours"), {name: route(each) for name, each in answers.items()})
    schema = json.loads((folder / "tables" / "pay.json").read_text())
    schema["columns"].append({"name": "ts", "type": "timestamp", "nullable": True})
    (folder / "tables" / "pay.json").write_text(json.dumps(schema))
    return folder


def ask(service: Path, route: str, digits: str = "9999999") -> str:
    body = json.dumps({"from": "2026-02-01T00:00:00Z", "to": f"2026-02-01T23:59:59.{digits}Z"})
    return tallyhost("test", service, route, body, check=False).stdout.strip()


@pytest.mark.parametrize("digits", ["999999", "9999999"])
def test_the_rounded_length_of_a_window_with_a_fine_end_is_answered(service: Path, digits: str) -> None:
    assert ask(service, "hours", digits) == "24"


@pytest.mark.parametrize("route", EXACT)
def test_a_function_of_the_library_whose_result_is_exact_refuses_no_fine_time(service: Path, route: str) -> None:
    assert ask(service, route) == str(EXACT[route][1])


@pytest.mark.parametrize("route", CANCELLING)
def test_roundings_that_cancel_out_are_refused(service: Path, route: str) -> None:
    assert "at most six digits" in ask(service, route)


@pytest.mark.xfail(reason="it looks like a closed window whose edges cancel out", raises=AssertionError, strict=True)
def test_a_fine_end_that_chooses_between_equal_ways_is_answered(service: Path) -> None:
    assert ask(service, "equal_ways") == '"2026-02-01T00:00:00Z"'
