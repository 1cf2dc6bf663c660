"""A time between two microseconds is taken where both of its roundings give the exact answer."""

import json
from pathlib import Path

import pytest
from harness import tallyhost
from test_right_services import stage, write_service

NOTED = pytest.mark.xfail(reason="the comparisons within round() are noted", raises=AssertionError, strict=True)


@pytest.fixture(scope="module")
def service(tmp_path_factory: pytest.TempPathFactory) -> Path:
    hours = stage("return json(std::chrono::round<std::chrono::hours>(args.to - args.from).count());")
    hours = hours.replace("using Args = Given;", "struct Args { Time from, to; TH_FIELDS(from, to) };")
    hours = hours.replace("const Args&) { return scan();", "const Args& a) { return scan(ts.between(a.from, a.to));")
    hours = 'static constexpr Column<"pay.ts", optional<Time>> ts{};' + hours
    folder = write_service(tmp_path_factory.mktemp("hours"), {"hours": hours})
    schema = json.loads((folder / "tables" / "pay.json").read_text())
    schema["columns"].append({"name": "ts", "type": "timestamp", "nullable": True})
    (folder / "tables" / "pay.json").write_text(json.dumps(schema))
    return folder


@pytest.mark.parametrize("digits", ["999999", pytest.param("9999999", marks=NOTED)])
def test_the_rounded_length_of_a_window_with_a_fine_end_is_answered(service: Path, digits: str) -> None:
    body = json.dumps({"from": "2026-02-01T00:00:00Z", "to": f"2026-02-01T23:59:59.{digits}Z"})
    assert tallyhost("test", service, "hours", body, check=False).stdout.strip() == "24"
