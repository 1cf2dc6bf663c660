"""A function that subtracts two times which are finer than a microsecond is exact, or its call is refused."""

import json
from pathlib import Path

import pytest
from harness import tallyhost
from test_right_services import stage, write_service

ALIKE = pytest.mark.xfail(reason="both times are rounded the same way", raises=AssertionError, strict=True)


@pytest.fixture(scope="module")
def service(tmp_path_factory: pytest.TempPathFactory) -> Path:
    week = stage("return json(args.to - args.from >= std::chrono::days(7));")
    week = week.replace("using Args = Given;", "struct Args { Time from, to; TH_FIELDS(from, to) };")
    week = week.replace("const Args&) { return scan();", "const Args& a) { return scan(ts.between(a.from, a.to));")
    week = 'static constexpr Column<"pay.ts", optional<Time>> ts{};' + week
    folder = write_service(tmp_path_factory.mktemp("week"), {"week": week})
    schema = json.loads((folder / "tables" / "pay.json").read_text())
    schema["columns"].append({"name": "ts", "type": "timestamp", "nullable": True})
    (folder / "tables" / "pay.json").write_text(json.dumps(schema))
    return folder


@pytest.mark.parametrize("fraction", [123456, pytest.param(123456789, marks=ALIKE)])
def test_the_span_between_two_fine_times_is_exact_or_refused(service: Path, fraction: int) -> None:
    body = json.dumps({"from": f"2026-02-01T09:00:00.{fraction}Z", "to": f"2026-02-08T09:00:00.{fraction - 1}Z"})
    answer = tallyhost("test", service, "week", body, check=False).stdout.strip()
    assert answer == "false" or "six digits" in answer, answer
