"""What the build, the deploy and each call check about a service, beyond what the SDK's own types can."""

import json
import subprocess
from pathlib import Path
from typing import Any

import pytest
from conftest import StartCluster
from earlier_services import start_unfinished
from harness import ROOT, Cluster, Response, eventually, tallyhost
from test_slips import build, deploy, refusal, table
from two_inputs import refused_routes

HEAD = "#include <tallyhost/service.h>\nusing namespace tallyhost;\n"
PAY = table(["account", "shop"], account="int64", shop="int64", amount="int64")


def route(name: str, answer: str, path: str | None = None) -> str:
    return (
        f"struct {name} {{ using Args = NoArgs;"
        f" static Response handle(const Request&, const Args&) {{ return json({answer}); }} }};\n"
        f'TH_ROUTE("POST /{path or name}", {name});\n'
    )


def put(cluster: Cluster, name: str, folder: Path, source: str) -> Response:
    built = build(folder, source)
    assert built.returncode == 0, built.stderr
    return cluster.retrying("PUT", f"/v1/services/{name}", (folder / "service.wasm").read_bytes())


def build_files(folder: Path, **files: str) -> subprocess.CompletedProcess[str]:
    for name, source in files.items():
        (folder / f"{name}.cc").write_text(HEAD + source)
    return tallyhost("build", folder, check=False)


@pytest.mark.parametrize(
    ("definition", "use"),
    [
        ("struct limit { int most = N; };", "limit().most"),
        ("inline int limit() { return N; }", "limit()"),
        ("inline int limit() { static int most = N; return most; }", "limit()"),
        ("inline int limit = N;", "limit"),
        ("template <class T> T limit() { return N; }", "limit<int>()"),
    ],
)
def test_two_definitions_of_one_name_fail_the_build(tmp_path: Path, definition: str, use: str) -> None:
    files = {name: definition.replace("N", most) + route(name, use) for name, most in (("a", "1"), ("b", "2"))}
    built = build_files(tmp_path, **files)
    assert built.returncode != 0
    assert all(part in built.stderr for part in ("limit", "is defined at both", "a.cc:3", "b.cc:3")), built.stderr


def test_files_may_share_a_header_and_have_private_names(tmp_path: Path) -> None:
    (tmp_path / "shared.h").write_text("struct Shared { int n = 1; TH_FIELDS(n) }; inline Shared one() { return {}; }")
    own = """#include "shared.h"
        constexpr Column<"t.c", std::int64_t> c;
        static int own() { return 1; }
        namespace { struct Stats { int n = own(); TH_FIELDS(n) }; }
    """
    built = build_files(tmp_path, **{name: own + route(name, "std::tuple(one(), Stats())") for name in "ab"})
    assert built.returncode == 0, built.stderr


def test_functions_of_two_files_may_have_local_statics_of_one_name(tmp_path: Path) -> None:
    def counting(name: str, numbers: str) -> str:
        return route(name, "names").replace("return", f"static constexpr std::array names{{{numbers}}}; return")

    built = build_files(tmp_path, a=counting("a", "1, 2"), b=counting("b", "3, 4, 5"))
    assert built.returncode == 0, built.stderr
    assert [json.loads(tallyhost("test", tmp_path, name).stdout) for name in "ab"] == [[1, 2], [3, 4, 5]]


@pytest.fixture(scope="module")
def checked(cluster: Cluster, tmp_path_factory: pytest.TempPathFactory) -> Cluster:
    deploy(cluster, "checked", tmp_path_factory.mktemp("checked"))
    return cluster


@pytest.mark.parametrize("how", ["long", "accumulate", "product", "lround", "cast", "vector", "array", "optional"])
def test_a_value_that_would_be_lost_ends_the_call(checked: Cluster, how: str) -> None:
    assert checked.call("checked/checked", {"how": how, "n": 1}).ok() == 1
    detail = checked.call("checked/checked", {"how": how, "n": 3_000_000_000}).json()["detail"]
    assert any(cause in detail for cause in ("does not fit", "32 bits", "out of range")), detail


def test_measures_compare_as_optionals_do(checked: Cluster) -> None:
    assert checked.call("checked/optionals", {}).ok() == [True] * 14


def test_a_loop_of_narrow_shifts_is_compiled_rightly(checked: Cluster) -> None:
    assert checked.call("checked/checked", {"how": "shifts", "n": 0xFF84}).ok() == 64 * (0x84 >> 4)


def test_a_partial_by_value_does_not_compile(tmp_path: Path) -> None:
    built = build(tmp_path, standard_join("shop").replace("Partial& out", "Partial out"))
    assert "takes its Partial by reference" in built.stderr


def test_bytes_may_change_their_sign(checked: Cluster) -> None:
    assert checked.call("checked/checked", {"how": "café", "n": 0}).ok() == "CAFé"


def test_a_literal_route_is_not_shadowed(checked: Cluster, tmp_path: Path) -> None:
    assert [checked.call(f"checked/shops/{name}", {}).ok() for name in ("top", "zoo")] == ["t", "n"]
    twins = put(checked, "twins", tmp_path, HEAD + route("A", "1", "{a}/x") + route("B", "2", "{b}/x"))
    assert "match the same requests" in twins.json()["detail"]


def test_of_two_routes_that_cross_the_first_serves(cluster: Cluster, tmp_path: Path) -> None:
    source = route("A", "1", "{a}/x") + route("B", "2", "y/{b}")
    source = source.replace("using Args = NoArgs;", "struct Args { std::optional<Slug> a, b; TH_FIELDS(a, b) };")
    put(cluster, "crossing", tmp_path, HEAD + source).ok()
    assert [cluster.call(f"crossing/{path}", {}).ok() for path in ("y/x", "z/x", "y/z")] == [1, 1, 2]


def standard_join(columns: str) -> str:
    return f"""{HEAD}#include <map>
        constexpr PartitionColumn<"pay.account", std::int64_t> account;
        constexpr Column<"pay.shop", std::int64_t> shop;
        constexpr PartitionColumn<"owners.id", std::int64_t> owner;
        struct Join {{
          using Args = NoArgs;
          struct Partial {{ Count n; TH_FIELDS(n) }};
          static Plan handle(const Request&, const Args&) {{ return scan(); }}
          static void partition(Rows<owner> owners, Rows<{columns}> rows, Partial& out) {{
            std::map<std::int64_t, bool> known;
            for (auto [id] : owners) known[id] = true;
            for (auto row : rows) if (known[std::get<0>(row)]) ++out.n;
          }}
          static Response reduce(const Args&, const Partial& all) {{ return json(all.n); }}
        }};
        TH_ROUTE("POST /join", Join);
    """


def test_a_stage_whose_inputs_cannot_meet_is_refused() -> None:
    assert refused_routes(standard_join("shop")) == {"join"}


def test_a_wrong_join_that_reads_both_partition_columns_is_refused() -> None:
    assert refused_routes(standard_join("shop, account")) == {"join"}


def test_keys_are_applied_only_to_the_columns_that_they_are_of(start_cluster: StartCluster, tmp_path: Path) -> None:
    cluster = start_cluster(nodes=1)
    cluster.create_table("pay", PAY)
    cluster.create_table("owners", table(["id"], id="int64"))
    cluster.insert("pay", [{"account": 1, "shop": 2, "amount": 10}, {"account": 2, "shop": 1, "amount": 7000}])
    cluster.insert("owners", [{"id": 1}, {"id": 2}])
    deploy(cluster, "keys", tmp_path)
    assert cluster.call("keys/total", {"keys": [1]}).ok() == 10
    assert cluster.call("keys/roomy", {}).ok() == 10
    assert "not of the type of pay.account" in refusal(cluster.call("keys/total", {"how": "decimals"}))
    assert "both pay.account and owners.id" in refusal(cluster.call("keys/both", {"keys": [1]}))
    assert cluster.call("keys/both", {"keys": [1], "how": "named"}).ok() == 11
    cluster.insert("pay", [{"account": 3, "shop": shop, "amount": 1} for shop in range(1000)])
    assert cluster.call("keys/scratch", {"keys": [3]}).ok() == 1000


@pytest.mark.parametrize("declared", [True, False])
def test_keys_are_refused_once_the_table_is_partitioned_differently(
    start_cluster: StartCluster, tmp_path: Path, declared: bool
) -> None:
    cluster = start_cluster(nodes=1)
    cluster.create_table("pay", PAY)
    source = f"""{HEAD}
        constexpr {"PartitionColumn" if declared else "Column"}<"pay.account", std::int64_t> account;
        constexpr Column<"pay.amount", std::int64_t> amount;
        struct One {{
          using Args = NoArgs;
          struct Partial {{ TH_FIELDS() }};
          static Plan handle(const Request&, const Args&) {{ return scan().keys(std::vector{{1}}); }}
          static void partition(Rows<amount>, Partial&) {{}}
          static Response reduce(const Args&, const Partial&) {{ return json(true); }}
        }};
        TH_ROUTE("POST /one", One);
    """
    put(cluster, "one", tmp_path, source).ok()

    def call_after_making(schema: dict[str, Any]) -> Response:
        cluster.retrying("DELETE", "/v1/tables/pay").ok()
        cluster.create_table("pay", schema)
        return cluster.call("one/one", {})

    assert "'account'" in refusal(call_after_making({**PAY, "partition_by": "shop"}))
    cluster.cli("backup", tmp_path / "saved")
    restored = start_cluster(nodes=1)
    restored.cli("restore", tmp_path / "saved")
    assert "'account'" in refusal(restored.call("one/one", {}))
    assert call_after_making(PAY).ok() is True


def test_the_exact_percentile_takes_its_rank_from_its_own_rows(tmp_path: Path) -> None:
    """The second round is run as if rows had arrived below a bracket that the first found for one row."""
    example = ROOT / "examples" / "payments"
    (tmp_path / "tables").symlink_to(example / "tables")
    (tmp_path / "service.cc").write_text(
        f"""#include "{example}/payments.cc"
        struct Late {{
          using Args = ExactPercentile::Args;
          static Plan handle(const Request&, const Args& args) {{ return scan().run<ExactPercentile>(args); }}
        }};
        TH_ROUTE("POST /late", Late);"""
    )

    def ask(route: str, **body: object) -> Any:
        return json.loads(tallyhost("test", tmp_path, route, json.dumps(body), check=False).stdout)

    median = ask("percentile", p=50, exact=True)
    assert ask("late", p=50, lowest=-1_000_000, highest=1_000_000) == median
    assert ask("late", p=100, lowest=median["amount"], highest=median["amount"])["reason"] == "rows_changed"


def test_the_test_command_takes_a_named_time_zone() -> None:
    assert tallyhost("test", ROOT / "examples" / "sensors", "sites", "--timezone=Europe/Paris").stdout.startswith("{")


def test_services_of_an_earlier_release_are_compiled_again_and_named(
    start_cluster: StartCluster, tmp_path: Path
) -> None:
    cluster = start_unfinished(start_cluster, tmp_path, "0.2.0")

    def is_named() -> bool:
        problems = cluster.retrying("GET", "/v1/cluster").ok()["problems"]
        return any("Service risk was built with an earlier SDK" in problem["what"] for problem in problems)

    eventually(is_named)
    compiles = cluster.log(1).count("compiled a service again")
    assert compiles > 0
    cluster.stop(1)
    cluster.start(1)
    eventually(is_named)
    assert cluster.log(1).count("compiled a service again") == compiles


def test_a_fine_time_is_right_in_the_reducer_too(tmp_path: Path) -> None:
    (tmp_path / "tables").symlink_to(ROOT / "examples" / "payments" / "tables")
    (tmp_path / "service.cc").write_text(
        HEAD
        + """constexpr Column<"payments.ts", Time> ts;
        struct Day {
          struct Args { Instant to; TH_FIELDS(to) };
          struct Partial { TH_FIELDS() };
          static Plan handle(const Request&, const Args& args) { return scan(ts < args.to); }
          static void partition(Rows<ts>, Partial&) {}
          static Response reduce(const Args& args, const Partial&) {
            return json(std::chrono::floor<std::chrono::days>(args.to.floor()));
          }
        };
        TH_ROUTE("POST /day", Day);"""
    )
    answer = json.loads(tallyhost("test", tmp_path, "day?to=2026-01-31T23:59:59.9999999Z", check=False).stdout)
    assert answer == "2026-01-31T00:00:00Z"
