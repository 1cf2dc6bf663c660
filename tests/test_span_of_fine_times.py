"""A function that subtracts two times which are finer than a microsecond is exact, or its call is refused."""

import json
from pathlib import Path

import pytest
from harness import tallyhost
from test_right_services import write_service

WINDOW = """
    static constexpr Column<"pay.ts", optional<Time>> ts{};
    struct Args { Time from, to; optional<Time> also; TH_FIELDS(from, to, also) };
    struct Partial { Sum<> n; TH_FIELDS(n) };
    static constexpr Budget budget{.cpu_ms = 10000};
    static Filter window(const Args& a) { return ts.between(a.from, a.to) && ts >= a.also; }
"""


def route(
    answer: str = "all.n", row: str = "1", handle: str = "return scan(window(a));", reduce: str | None = None
) -> str:
    return f"""{WINDOW}
        static Decision handle(const Request&, const Args& a) {{ using namespace std::chrono; {handle} }}
        static void partition([[maybe_unused]] const Args& a, Rows<amount>, Partial& out) {{
          using namespace std::chrono; out.n.add({row});
        }}
        static Decision reduce([[maybe_unused]] const Args& a, [[maybe_unused]] const Partial& all) {{
          using namespace std::chrono; {reduce or f"return json({answer});"}
        }}"""


# With their answers for a span of just under a week.
SPANS = {
    "week": (route("a.to - a.from >= days(7)"), False),
    "shifted": (route("a.from + days(7) <= a.to"), False),
    "days": (route("(a.to - a.from) / days(1)"), 6),
    "counted": (route("(a.to - a.from).count() >= 604'800'000'000"), False),
    "halves": (route("duration_cast<days>(a.to - a.from).count() / 2.0"), 3),
    "handled": (route(handle="return json((a.to - a.from) / days(1));"), 6),
    "partitioned": (route(row="(a.to - a.from) / days(1)"), 6),
    "passed_on": (route(reduce="return scan().run<r_days>({a.from, a.to, a.also});"), 6),
}
# With their answers for any span that is within a microsecond of a week.
UNTOUCHED = {
    "rate": (route("604'800 / duration<double>(a.to - a.from).count()"), 1),
    "tiny_rate": (route("1e-9 / duration<double>(a.to - a.from).count()"), 1e-9 / 604_800),
    "bounded": (route("a.to - a.from <= days(31)", row="a.from < a.to ? 1 : 0"), True),
    "rounded": (route(row="round<days>(a.to - a.from).count()"), 7),
}
BEFORE = route(handle="return scan(ts.between(a.from - (a.to - a.from), a.from));")


@pytest.fixture(scope="module")
def service(tmp_path_factory: pytest.TempPathFactory) -> Path:
    routes = {name: code for name, (code, _) in (SPANS | UNTOUCHED).items()}
    folder = write_service(tmp_path_factory.mktemp("week"), routes | {"before": BEFORE})
    schema = json.loads((folder / "tables" / "pay.json").read_text())
    schema["columns"].append({"name": "ts", "type": "timestamp", "nullable": True})
    (folder / "tables" / "pay.json").write_text(json.dumps(schema))
    rows = ({"card": day, "shop": 1, "amount": 1, "ts": f"2026-02-0{day}T00:00:00Z"} for day in (1, 2))
    (folder / "tables" / "pay.ndjson").write_text("".join(json.dumps(row) + "\n" for row in rows))
    return folder


def ask(service: Path, name: str, start: int, end: int, also: int | None = None) -> object:
    """The numbers are the digits after the second."""
    times = {"from": f"2026-02-01T09:00:00.{start}Z", "to": f"2026-02-08T09:00:00.{end}Z"}
    body = json.dumps(times | ({"also": f"2026-01-01T00:00:00.{also}Z"} if also else {}))
    answer = tallyhost("test", service, name, body, "--partitions=1", check=False).stdout
    return "refused" if "six digits" in answer else json.loads(answer)


@pytest.mark.parametrize("name", SPANS)
def test_the_span_between_two_fine_times_is_exact_or_refused(service: Path, name: str) -> None:
    exact = SPANS[name][1]
    assert ask(service, name, 123456, 123455) == exact
    assert ask(service, name, 123456789, 123456788) in (exact, "refused")
    assert ask(service, name, 123456789, 123450788) == exact


@pytest.mark.parametrize("also", [1234561, 1234569])
def test_a_third_fine_time_hides_no_span(service: Path, also: int) -> None:
    assert ask(service, "days", 123456789, 123456788, also) in (6, "refused")


@pytest.mark.parametrize("name", UNTOUCHED)
def test_an_answer_that_does_not_hang_on_a_microsecond_is_given(service: Path, name: str) -> None:
    for end in (123456788, 123456790):
        assert ask(service, name, 123456789, end) == pytest.approx(UNTOUCHED[name][1], rel=1e-9, abs=0)


def test_a_bound_that_holds_an_inexact_span_is_refused(service: Path) -> None:
    assert ask(service, "before", 123456789, 123456100) == "refused"
    assert ask(service, "before", 123456789, 123456789) == 1


@pytest.mark.xfail(reason="an answer may move by a millionth", raises=AssertionError, strict=True)
def test_a_rate_over_a_fine_span_is_exact_or_refused(service: Path) -> None:
    assert ask(service, "rate", 123456789, 123456288) in (604_800 / 604_799.999_999_499, "refused")
