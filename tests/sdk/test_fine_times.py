"""An Instant between two microseconds gives the exact answer in every function, and a Time refuses it."""

import json
import re
from pathlib import Path
from typing import Any

import pytest
from harness import ROOT, tallyhost
from test_right_services import write_service
from test_service_checks import HEAD
from test_slips import table

WINDOW = """
    static constexpr Column<"pay.ts", optional<Time>> ts{};
    struct Args { Instant from, to; optional<Instant> also; TH_FIELDS(from, to, also) };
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
    "counted": (route("floor<microseconds>(a.to - a.from).count() >= 604'800'000'000"), False),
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

ROWS_BEFORE = BEFORE.replace("Rows<amount>", "Rows<amount> rows").replace(
    "out.n.add(1)", "for (auto [x] : rows) out.n.add(x)"
)
NAMES = "[[maybe_unused]] const Instant from = a.from, to = a.to, next = from + days(1);"
EXACT = {
    "ceil": ("ceil<hours>(to - from).count()", 24),
    "ceil_of_a_time": ("ceil<days>(to.ceil()) == next ? 1 : 0", 1),
    "floor": ("floor<hours>(from - to).count()", -24),
    "floor_that_differs": ("floor<days>(to.floor()) - floor<days>(from.floor()) > days(31) ? 0 : 1", 1),
    "min": ("round<hours>(std::min(next, to) - from).count()", 24),
    "max": ("round<hours>(std::max(to, next) - from).count()", 24),
    "clamp": ("round<hours>(std::clamp(next, from, to) - from).count()", 24),
}
# Each rounding of `to` would be wrong by one, in another term.
CANCELLING = {
    "two_floors": "floor<days>(to - next).count() + floor<days>(next - microseconds(1) - to).count()",
    "two_ceils": "ceil<days>(next - to).count() + ceil<days>(to - next + microseconds(1)).count()",
}
OTHERS = {
    "hours": "round<hours>(to - from).count()",
    "equal_ways": "to - from >= days(1) ? a.from : next - days(1)",
}


@pytest.fixture(scope="module")
def service(tmp_path_factory: pytest.TempPathFactory) -> Path:
    routes = {name: code for name, (code, _) in (SPANS | UNTOUCHED).items()}
    answers = {name: answer for name, (answer, _) in EXACT.items()} | CANCELLING | OTHERS
    routes |= {name: route(reduce=f"{NAMES} return json({answer});") for name, answer in answers.items()}
    folder = write_service(tmp_path_factory.mktemp("week"), routes | {"before": BEFORE, "rows_before": ROWS_BEFORE})
    schema = json.loads((folder / "tables" / "pay.json").read_text())
    schema["columns"].append({"name": "ts", "type": "timestamp", "nullable": True})
    (folder / "tables" / "pay.json").write_text(json.dumps(schema))
    rows = ({"card": day, "shop": 1, "amount": 1, "ts": f"2026-02-0{day}T00:00:00Z"} for day in (1, 2))
    (folder / "tables" / "pay.ndjson").write_text("".join(json.dumps(row) + "\n" for row in rows))
    return folder


def ask(service: Path, name: str, body: dict[str, Any], partitions: int = 1) -> Any:
    return json.loads(tallyhost("test", service, name, json.dumps(body), f"--partitions={partitions}").stdout)


def ask_week(service: Path, name: str, start: int, end: int, also: int | None = None) -> Any:
    """The numbers are the digits after the second."""
    week = {"from": f"2026-02-01T09:00:00.{start}Z", "to": f"2026-02-08T09:00:00.{end}Z"}
    return ask(service, name, week | ({"also": f"2026-01-01T00:00:00.{also}Z"} if also else {}))


def ask_day(service: Path, name: str, digits: str = "9999999") -> Any:
    return ask(service, name, {"from": "2026-02-01T00:00:00Z", "to": f"2026-02-01T23:59:59.{digits}Z"})


@pytest.mark.parametrize("name", SPANS)
def test_the_span_between_two_fine_times_is_exact(service: Path, name: str) -> None:
    for digits in ((123456, 123455), (123456789, 123456788), (123456789, 123450788)):
        assert ask_week(service, name, *digits) == SPANS[name][1]


@pytest.mark.parametrize("also", [1234561, 1234569])
def test_a_third_fine_time_hides_no_span(service: Path, also: int) -> None:
    assert ask_week(service, "days", 123456789, 123456788, also) == 6


@pytest.mark.parametrize("name", UNTOUCHED)
def test_an_answer_that_does_not_hang_on_a_microsecond_is_given(service: Path, name: str) -> None:
    for end in (123456788, 123456790):
        assert ask_week(service, name, 123456789, end) == pytest.approx(UNTOUCHED[name][1], rel=1e-9, abs=0)


def test_a_bound_that_holds_a_fine_span_is_exact(service: Path) -> None:
    assert ask_week(service, "before", 123456789, 123456100) == 1
    assert ask_week(service, "before", 123456789, 123456789) == 1
    for end, rows in (("000000002", 1), ("000000001", 0)):
        assert (
            ask(service, "rows_before", {"from": "2026-02-03T00:00:00.000000001Z", "to": f"2026-02-04T00:00:00.{end}Z"})
            == rows
        )


def test_a_rate_over_a_fine_span_is_exact(service: Path) -> None:
    assert ask_week(service, "rate", 123456789, 123456288) == 604_800 / 604_799.999_999_499


@pytest.mark.parametrize("digits", ["999999", "9999999"])
def test_the_rounded_length_of_a_window_with_a_fine_end_is_answered(service: Path, digits: str) -> None:
    assert ask_day(service, "hours", digits) == 24


@pytest.mark.parametrize("name", EXACT)
def test_a_function_of_the_library_whose_result_is_exact_refuses_no_fine_time(service: Path, name: str) -> None:
    assert ask_day(service, name) == EXACT[name][1]


def test_terms_whose_roundings_would_cancel_out_are_exact(service: Path) -> None:
    assert [ask_day(service, name) for name in CANCELLING] == [-2, 2]


def test_a_fine_end_that_chooses_between_equal_ways_is_answered(service: Path) -> None:
    assert ask_day(service, "equal_ways") == "2026-02-01T00:00:00Z"


@pytest.mark.parametrize(
    "answer",
    ["(a.to - a.from).count()", "a.to - a.from", "((a.to - a.from) / 2).count()", "a.to - a.from + seconds(1)"],
)
def test_a_span_without_a_unit_does_not_compile(tmp_path: Path, answer: str) -> None:
    done = tallyhost("build", write_service(tmp_path, {"span": route(answer)}), check=False)
    assert done.returncode != 0 and "name the unit" in done.stderr


TIMES = """constexpr Column<"payments.ts", Time> ts;
    struct Window {
      struct Args { Instant from; bool strict; TH_FIELDS(from, strict) };
      struct Partial { Count n; TH_FIELDS(n) };
      static Plan handle(const Request&, const Args& args) { return scan(ts >= args.from); }
      static void partition(const Args& args, Rows<ts> rows, Partial& out) {
        for (auto [at] : rows) if (args.strict ? at > args.from : at >= args.from) ++out.n;
      }
      static Response reduce(const Args&, const Partial& all) { return json(all.n); }
    };
    TH_ROUTE("POST /window", Window);
    struct Later : Window {
      static void partition(Rows<ts>, Partial&) {}
      static Plan reduce(const Args& args, const Partial&) { return scan(ts >= args.from).run<Window>(args); }
    };
    TH_ROUTE("POST /later", Later);
    struct Closed : Later {
      static Plan reduce(const Args& args, const Partial&) { return scan(ts > args.from).run<Window>(args); }
    };
    TH_ROUTE("POST /closed", Closed);
    struct First : Window {
      static void partition(const Args&, Rows<ts> rows, Partial& out) {
        static bool seen;
        for (auto [at] : rows) if (!std::exchange(seen, true)) out.n.add(at);
      }
    };
    TH_ROUTE("POST /first", First);
    struct Between : Window {
      struct Args { Instant from, to; TH_FIELDS(from, to) };
      static Plan handle(const Request&, const Args& args) {
        return scan(ts.between(args.from - std::chrono::days(7), args.to + std::chrono::days(7)));
      }
      static void partition(const Args& args, Rows<ts> rows, Partial& out) {
        for (auto [at] : rows) if (at >= args.from && at <= args.to) ++out.n;
      }
      static Response reduce(const Args&, const Partial& all) { return json(all.n); }
    };
    TH_ROUTE("POST /between", Between);
    struct Day : Window {
      static Plan handle(const Request&, const Args& args) { return scan(ts >= args.from - std::chrono::days(7)); }
      static void partition(const Args& args, Rows<ts> rows, Partial& out) {
        constexpr auto kLength = std::chrono::days(1) - std::chrono::microseconds(1);
        for (auto [at] : rows) if (at >= args.from && at - args.from <= kLength) ++out.n;
      }
    };
    TH_ROUTE("POST /day", Day);
    struct Reduced : Between {
      struct Partial { Tally<Time, Count> n; TH_FIELDS(n) };
      static void partition(Rows<ts> rows, Partial& out) { for (auto [at] : rows) ++out.n[at]; }
      static Response reduce(const Args& args, const Partial& all) {
        std::int64_t n = 0;
        for (const auto& [at, count] : all.n) if (at >= args.from && at <= args.to) n += count.value();
        return json(n);
      }
    };
    TH_ROUTE("POST /reduced", Reduced);
    struct Counted : Between {
      static void partition(const Args& args, Rows<ts> rows, Partial& out) {
        using Ns = std::chrono::nanoseconds;
        for (auto [at] : rows) if (Ns(at - args.from).count() >= 0 && Ns(at - args.to).count() <= 0) ++out.n;
      }
    };
    TH_ROUTE("POST /counted", Counted);
    struct ByRow {
      using Args = Between::Args;
      using Partial = Between::Partial;
      static Plan handle(const Request&, const Args&) { return scan(); }
      static Args row_args(const Args& args) { return args; }
      static void row(const Args& args, Row<ts> row, Partial& out) {
        auto [at] = row;
        if (at >= args.from && (at - args.from) % std::chrono::days(7) <= args.to - args.from) ++out.n;
      }
      static Response reduce(const Args&, const Partial& all) { return json(all.n); }
    };
    TH_ROUTE("POST /by_row", ByRow);
    struct Kept : Window {
      static Plan handle(const Request&, const Args& args) { return scan(ts >= args.from + std::chrono::hours(1)); }
      static void partition(const Args& args, Rows<ts> rows, Partial& out) {
        static const Instant last = args.from + std::chrono::days(1);
        for (auto [at] : rows) if (at <= last) ++out.n;
      }
    };
    TH_ROUTE("POST /kept", Kept);
    Time launch() { static const Time at = *parse_time("2026-02-02T00:00:00Z"); return at; }
    struct Launched : Window {
      static Decision handle(const Request&, const Args& args) {
        return args.from > launch() ? Decision(bad_request("too late")) : scan(ts >= args.from);
      }
      static void partition(const Args&, Rows<ts> rows, Partial& out) {
        for (auto [at] : rows) if (at >= launch()) ++out.n;
      }
      static Response reduce(const Args&, const Partial& all) { return json(launch() > Time() ? all.n.value() : 0); }
    };
    TH_ROUTE("POST /launched", Launched);
    struct Filtered : Window {
      struct Args { Instant at; std::size_t how; TH_FIELDS(at, how) };
      static Plan handle(const Request&, const Args& args) {
        const Instant t = args.at;
        return scan(std::array{ts < t, ts <= t, ts == t, ts != t, ts >= t, ts > t, ts.in(std::vector{t})}[args.how]);
      }
      static void partition(Rows<ts> rows, Partial& out) { for (auto [at] : rows) out.n.add(at); }
      static Response reduce(const Args&, const Partial& all) { return json(all.n); }
    };
    TH_ROUTE("POST /filtered", Filtered);
    struct Coarse {
      struct Args { Time at; TH_FIELDS(at) };
      static Response handle(const Request&, const Args& args) { return json(args.at); }
    };
    TH_ROUTE("POST /coarse", Coarse);"""


@pytest.fixture(scope="module")
def times(tmp_path_factory: pytest.TempPathFactory) -> Path:
    tmp_path = tmp_path_factory.mktemp("times")
    (tmp_path / "service.cc").write_text(HEAD + TIMES)
    (tmp_path / "tables").mkdir()
    schema = {
        "columns": [{"name": "id", "type": "int64"}, {"name": "ts", "type": "timestamp"}],
        "partition_by": "id",
        "primary_key": ["id"],
        "order_by": "ts",
    }
    (tmp_path / "tables" / "payments.json").write_text(json.dumps(schema))
    rows = "".join(f"{n},2026-02-0{1 + n % 2}T00:00:00Z\n" for n in range(10_000))
    (tmp_path / "tables" / "payments.csv").write_text("id,ts\n" + rows)
    return tmp_path


def since(times: Path, name: str, start: str, strict: bool = False, partitions: int = 2) -> Any:
    return ask(times, name, {"from": start, "strict": strict}, partitions)


@pytest.mark.parametrize("name", ["window", "later", "closed"])
@pytest.mark.parametrize(("day", "strict"), [(31, False), (30, True), (31, True)])
def test_a_fine_time_is_exact_in_every_function(times: Path, name: str, day: int, strict: bool) -> None:
    assert since(times, name, f"2026-01-{day}T23:59:59.9999999Z", strict) == 10000


def test_a_fine_time_is_taken_by_functions_with_a_constant_static_time(times: Path) -> None:
    assert since(times, "launched", "2026-01-01T00:00:00.1234567Z") == 5000


def test_a_fine_time_is_taken_by_a_function_with_a_static(times: Path) -> None:
    assert since(times, "first", "2026-01-01T00:00:00.1234567Z") == 2


def test_a_fine_time_that_a_static_keeps_counts_no_row_after_it(times: Path) -> None:
    assert since(times, "kept", "2026-01-31T23:59:59.9999999Z", partitions=1) == 0


@pytest.mark.parametrize("name", ["between", "reduced", "counted", "by_row"])
def test_two_fine_times_count_no_row_outside_them(times: Path, name: str) -> None:
    assert ask(times, name, {"from": "2026-02-01T00:00:00.0000001Z", "to": "2026-02-01T23:59:59.9999999Z"}) == 0
    assert ask(times, name, {"from": "2026-01-31T23:59:59.9999999Z", "to": "2026-02-01T00:00:00.0000001Z"}) == 5000


def test_fine_times_that_end_alike_and_are_compared_as_numbers_count_no_row_outside_them(times: Path) -> None:
    assert ask(times, "counted", {"from": "2026-02-01T00:00:00.0000005Z", "to": "2026-02-01T23:59:59.9999995Z"}) == 0


def test_one_fine_time_counts_no_row_outside_a_window_that_it_starts(times: Path) -> None:
    assert since(times, "day", "2026-02-01T00:00:00.0000001Z", partitions=1) == 0


@pytest.mark.parametrize(
    ("at", "days"),
    [
        ("2026-01-31T23:59:59.999999999Z", [0, 0, 0, 2, 2, 2, 0]),
        ("2026-02-01T00:00:00.000000000Z", [0, 1, 1, 1, 2, 1, 1]),
        ("2026-02-01T00:00:00.000000001Z", [1, 1, 0, 2, 1, 1, 0]),
    ],
)
def test_every_filter_by_a_fine_time_is_exact(times: Path, at: str, days: list[int]) -> None:
    assert [ask(times, "filtered", {"at": at, "how": how}) for how in range(7)] == [5000 * n for n in days]


def test_a_time_refuses_a_seventh_digit_and_names_instant(times: Path) -> None:
    assert ask(times, "coarse", {"at": "2026-01-31T23:59:59.9999990Z"}) == "2026-01-31T23:59:59.999999Z"
    refused = json.loads(tallyhost("test", times, "coarse?at=2026-01-31T23:59:59.9999999Z", check=False).stdout)
    assert refused["status"] == 400
    assert "at most six digits" in refused["detail"] and "Instant" in refused["detail"]


def test_the_manuals_example_answers(tmp_path: Path) -> None:
    (example,) = re.findall(r"```cpp\n(.*?)```", (ROOT / "docs/arguments.md").read_text(), re.DOTALL)
    (tmp_path / "service.cc").write_text(HEAD + example)
    (tmp_path / "tables").mkdir()
    (tmp_path / "tables/pay.json").write_text(
        json.dumps(table(["amount"], amount="int64", country="string", ts="timestamp"))
    )
    rows = [(100, "US", 1), (50, "DE", 1), (30, "DE", 1), (25, "DE", 1), (999, "DE", 2)]
    lines = (f"{amount},{country},2026-02-0{day}T00:00:00Z\n" for amount, country, day in rows)
    (tmp_path / "tables/pay.csv").write_text("amount,country,ts\n" + "".join(lines))
    first_day = "large?from=2026-02-01T00:00:00Z&to=2026-02-01T23:59:59.9999999Z"
    answers = [tallyhost("test", tmp_path, first_day + only).stdout for only in ("", "&only=DE", "&only=FR")]
    assert list(map(int, answers)) == [2, 3, 0]
