"""Slips that the SDK's types cannot show: each is refused by name, and the right service beside it is answered."""

import json
from pathlib import Path

import pytest
from harness import tallyhost
from test_right_services import NULL_KEY, TWO, call, stage, write_service
from test_service_checks import HEAD
from test_slips import table

JOINS = "joins two inputs"
EMPTY = "empty optional"
SUMS = {"inputs": "Rows<shop, amount> pay, Rows<kind> shops", "members": "Sum<> n; Sum<double> m; TH_FIELDS(n, m)"}
LIST = """struct Next : Counting {
    struct Args { std::vector<optional<std::string>> lands; TH_FIELDS(lands) };
    static Plan reduce(const Args& args, const Partial&) { return scan(land == args.lands[0]).run<Counting>({}); }
};"""


def join(fill: str, search: str, container: str = "std::map<int64_t, int64_t> t;", members: str = "") -> str:
    body = f"{container} for (auto [id, k] : shops) {{ {fill}; }} for (auto [c, s, a] : pay) {{ {search}; }}"
    return stage(inputs=TWO, body=body, **({"members": members} if members else {}))


# No partition of the sample has rows of both tables.
REFUSED = {
    "map": (join("t[id] = k", "out.n += t[s] * a"), JOINS),
    "anti": (join("t[id] = k", "if (!t.count(s)) out.n += a"), JOINS),
    "pair": (join("t[{id, k}] = 1", "out.n += t[{s, a}]", "std::map<std::pair<int64_t, int64_t>, int> t;"), JOINS),
    "list": (join("t.push_back(id)", "out.n += std::ranges::count(t, s)", "std::vector<int64_t> t;"), JOINS),
    "array": (join("t[id % 999] = k == 7", "out.n += t[s % 999]", "std::array<bool, 999> t{};"), JOINS),
    "two_codes": (join("t[id] = k == 19", "if (a == 19) out.n += t[s]"), JOINS),
    "sample_only": (join('if (k != 7 || id > 2) fail("no such shop"); t[id] = k', "out.n += t[s]"), "in one partition"),
    "scalar": (join("rate = k", "out.n += a * rate", "int64_t rate = 1;"), JOINS),
    "subscript": (join("t[id] += k", "out.n += t[s].narrow()", "Tally<int64_t, Sum<>> t;"), JOINS),
    "two_tallies": (
        join("t[id] = k; ++out.m[k]", "++out.n[t[s]]", members="Tally<int64_t, Count> n, m; TH_FIELDS(n, m)"),
        JOINS,
    ),
    "literal": (
        stage(
            inputs="Rows<card, shop, land> pay, Rows<shop_id> shops",
            body="""std::map<int64_t, int> t; for (auto [c, s, l] : pay) if (l && l->str() == "toys") ++t[s];
                for (auto [id] : shops) out.n += t[id];""",
        ),
        JOINS,
    ),
    "carried": (
        stage(
            body="""std::map<int64_t, int> t; for (auto [s, a] : pay) if (a == 10) ++t[s];
                for (auto [k] : shops) if (k == 123456789) out.n += t[k];""",
            **SUMS,
        ),
        JOINS,
    ),
    "null_or_absent": (
        stage("return scan(within(args.where ? args.where : all.n.keys()[0])).run<Counting>({});", **NULL_KEY),
        EMPTY,
    ),
    "null_key_for_absent": (
        """struct Next : Counting { using Args = Given;
            static Plan reduce(const Args& args, const Partial&) { return scan(land == args.where).run<Counting>({}); }
        };"""
        + stage("return scan().run<Next>({args.least, all.n.keys()[0]});", **NULL_KEY),
        EMPTY,
    ),
    "narrower_null": (stage("return scan().run<Replaced>({Max<int>().value(), args.where});"), EMPTY),
    "null_beside_a_tested_one": (
        stage("if (Min<>().value()) return json(0); return scan().run<Replaced>({Max<>().value(), args.where});"),
        EMPTY,
    ),
    "null_after_a_comparison": (
        stage("auto m = Max<>().value(); if (m > 0) return json(0); return scan(at_least(m)).run<Counting>({});"),
        EMPTY,
    ),
    "null_in_list": (LIST + stage("return scan().run<Next>({all.n.keys()});", **NULL_KEY), EMPTY),
    "strtoul": (stage('return json(std::strtoul("5000000000", nullptr, 10));'), "32 bits"),
    "value_or": (stage("const int64_t n = 1LL << 40; optional<int> o; return json(o.value_or(n));"), "does not fit"),
}
RIGHT = {
    "by_partition_key": (join("t[id] = k", "out.n += a + t[c]"), 20),
    "rounded": (
        stage(
            inputs=TWO,
            members="Sum<double> n; TH_FIELDS(n)",
            body="""double total = 0; for (auto [c, s, a] : pay) total += a * 0.1;
                for (auto [id, k] : shops) total += id / 0.2; out.n += total;""",
        ),
        17,
    ),
    "traps_on_other_rows": (join('if (k != 7) fail("no such kind")', "out.n += a"), 20),
    "scratch_between_sums": (
        stage(
            "return json(std::tuple(all.n, all.m));",
            """{ std::vector<int64_t> t; for (auto [s, a] : pay) t.push_back(a); for (auto a : t) out.m += a; }
                for (auto [k] : shops) out.n += k;""",
            **SUMS,
        ),
        [14, 20],
    ),
    "absent_renamed": (
        stage("(void)Max<>().value(); return scan().run<Carried>({std::nullopt, args.least});"),
        2,
    ),
    "absent_after_a_search": (
        stage(
            """int64_t n = 0; for (const auto& key : all.n.keys()) n += all.n.find(key)->value();
                return scan(within(args.where), amount > n).run<Counting>({});""",
            **NULL_KEY,
        ),
        2,
    ),
    "absent_on_another_way": (
        stage("""if (Max<>().value()) return json(0);
            return scan(at_least(args.least)).run<Replaced>({args.least, args.where});"""),
        2,
    ),
    "small_longs": (
        stage("""return json(std::tuple(std::strtol("-2147483648", nullptr, 10), std::stoul("4294967295"),
            optional<long>().value_or(int64_t{-5}), optional<long>(1).value_or(1LL << 40)));"""),
        [-(2**31), 2**32 - 1, -5, 1],
    ),
}
MISSED = join("t[id] = k == 123456789", "if (t[s]) out.n += a")


@pytest.fixture(scope="module")
def service(tmp_path_factory: pytest.TempPathFactory) -> Path:
    cases = {name: body for name, (body, _) in {**RIGHT, **REFUSED}.items()}
    return write_service(tmp_path_factory.mktemp("unseen"), {**cases, "missed": MISSED})


@pytest.mark.parametrize("name", REFUSED)
def test_the_slip_is_refused(service: Path, name: str) -> None:
    done = call(service, name)
    assert done.returncode != 0
    assert REFUSED[name][1] in done.stderr


@pytest.mark.parametrize("name", RIGHT)
def test_the_right_service_is_answered(service: Path, name: str) -> None:
    done = call(service, name)
    assert done.returncode == 0, done.stderr
    assert json.loads(done.stdout) == RIGHT[name][1]


@pytest.mark.xfail(reason="no made-up row has the value that it asks for", raises=AssertionError, strict=True)
def test_a_wrong_join_of_only_rare_values_is_refused(service: Path) -> None:
    assert JOINS in call(service, "missed").stderr


TIMES = """constexpr Column<"payments.ts", Time> ts;
    struct Window {
      struct Args { Time from; bool strict; TH_FIELDS(from, strict) };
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
    TH_ROUTE("POST /closed", Closed);"""


def test_a_fine_time_is_exact_or_refused_in_every_function(tmp_path: Path) -> None:
    (tmp_path / "service.cc").write_text(HEAD + TIMES)
    (tmp_path / "tables").mkdir()
    schema = {
        "columns": [{"name": "id", "type": "int64"}, {"name": "ts", "type": "timestamp"}],
        "partition_by": "id",
        "primary_key": ["id"],
    }
    (tmp_path / "tables" / "payments.json").write_text(json.dumps(schema))
    rows = "".join(f"{n},2026-02-0{1 + n % 2}T00:00:00Z\n" for n in range(10_000))
    (tmp_path / "tables" / "payments.csv").write_text("id,ts\n" + rows)

    def ask(route: str, strict: bool, day: int = 31) -> str:
        body = json.dumps({"from": f"2026-01-{day}T23:59:59.9999999Z", "strict": strict})
        return tallyhost("test", tmp_path, route, body, "--partitions=2", check=False).stdout.strip()

    for route in ("window", "later"):
        assert ask(route, strict=False) == "10000"
        assert ask(route, strict=True, day=30) == "10000"
        assert "at most six digits" in ask(route, strict=True)
    assert "at most six digits" in ask("closed", strict=False)


IDS = """constexpr PartitionColumn<"users.id", std::int64_t> user;
    constexpr PartitionColumn<"shops.id", std::int64_t> shop;
    struct Both {
      struct Args { bool named; TH_FIELDS(named) };
      struct Partial { Count n; TH_FIELDS(n) };
      static Plan handle(const Request&, const Args& args) {
        return args.named ? scan().keys(std::vector{1}, user, shop) : scan().keys(std::vector{1});
      }
      static void partition(Rows<user> users, Rows<shop> shops, Partial& out) {
        for (auto [id] : users) out.n.add(id);
        for (auto [id] : shops) out.n.add(id);
      }
      static Response reduce(const Args&, const Partial& all) { return json(all.n); }
    };
    TH_ROUTE("POST /both", Both);"""


def test_keys_of_two_tables_that_are_keyed_id_must_be_named(tmp_path: Path) -> None:
    (tmp_path / "service.cc").write_text(HEAD + IDS)
    (tmp_path / "tables").mkdir()
    for name in ("users", "shops"):
        (tmp_path / "tables" / f"{name}.json").write_text(json.dumps(table(["id"], id="int64")))
        (tmp_path / "tables" / f"{name}.csv").write_text("id\n1\n2\n")
    assert "both users.id and shops.id" in call(tmp_path, "both?named=false").stderr
    assert call(tmp_path, "both?named=true").stdout.strip() == "2"
