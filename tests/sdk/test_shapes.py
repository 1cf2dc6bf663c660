"""`row`, `key` and `partition` as a service's author meets them: in a cluster, in `test` and in `build`."""

from __future__ import annotations

import json
import random
import re
import shutil
from collections import defaultdict
from pathlib import Path
from typing import Any

import pytest
from harness import ROOT, Cluster, tallyhost


def schema(key: str, primary_key: list[str], **columns: str) -> dict[str, Any]:
    listed = [{"name": name, "type": kind} for name, kind in columns.items()]
    return {"columns": listed, "partition_by": key, "primary_key": primary_key}


NOISE = random.Random(1)
# The first card's rows fill several chunks.
SALES: list[dict[str, Any]] = [
    {"card": f"c{n % 300 * (n > 5000)}", "n": n, "shop": f"c{NOISE.randrange(400)}", "amount": NOISE.randint(-999, 999)}
    for n in range(7000)
]
RATES = {f"c{n}": n % 7 + 1 for n in range(0, 350, 2)}
TABLES = {
    "sales": (schema("card", ["card", "n"], card="string", n="int64", shop="string", amount="int64"), SALES),
    "cards": (
        schema("name", ["name"], name="string", rate="int32"),
        [{"name": k, "rate": v} for k, v in RATES.items()],
    ),
}


@pytest.fixture(scope="module")
def source(cluster: Cluster, tmp_path_factory: pytest.TempPathFactory) -> Path:
    """The service's folder. It is also deployed, over the same rows."""
    folder = tmp_path_factory.mktemp("service") / "shapes"
    (folder / "tables").mkdir(parents=True)
    shutil.copy(ROOT / "tests" / "services" / "shapes.cc", folder)
    for table, (definition, rows) in TABLES.items():
        (folder / "tables" / f"{table}.json").write_text(json.dumps(definition))
        (folder / "tables" / f"{table}.ndjson").write_text("".join(json.dumps(row) + "\n" for row in rows))
        cluster.create_table(table, definition)
        cluster.insert(table, rows)
    tallyhost("build", folder)
    cluster.deploy("shapes", folder / "shapes.wasm")
    return folder


@pytest.mark.parametrize("shape", ["row", "key"])
@pytest.mark.parametrize(
    "how",
    [
        *("text", "global map", "function", "shared", "hash map", "stable sort", "aligned", "own tally", "many"),
        *("found in a Map", "loop over a Map", "global tally"),
    ],
)
def test_ordinary_code_is_answered(cluster: Cluster, source: Path, shape: str, how: str) -> None:
    sums: defaultdict[str, int] = defaultdict(int)
    for sale in SALES:
        sums[sale["shop"]] += sale["amount"]
    assert cluster.call(f"shapes/{shape}", {"how": how}).ok() == sums


@pytest.mark.parametrize(("shape", "stage"), [("row", "ByRow"), ("key", "ByKey")])
@pytest.mark.parametrize(
    ("how", "advice"),
    [
        ("global", "state"),
        ("static set", "state"),
        ("static const", "namespace scope"),
        ("read", "can only add to it"),
        ("reset", "can only add to it"),
        ("keep", "static void rank("),
        ("keys", "use a std::vector"),
    ],
)
def test_a_mistake_names_its_function(
    cluster: Cluster, source: Path, shape: str, stage: str, how: str, advice: str
) -> None:
    reply = cluster.call(f"shapes/{shape}", {"how": how})
    assert (reply.status, reply.json()["reason"]) == (500, "function_trapped")
    assert stage in reply.json()["detail"]
    assert advice in reply.json()["detail"]


@pytest.mark.parametrize("shape", ["row", "key"])
@pytest.mark.parametrize(("how", "reason"), [("overflow", "overflow"), ("hoard", "memory")])
def test_the_budgets_hold(cluster: Cluster, source: Path, shape: str, how: str, reason: str) -> None:
    reply = cluster.call(f"shapes/{shape}", {"how": how})
    assert (reply.status, reply.json()["reason"]) == (422, reason)


@pytest.mark.parametrize("way", ["key", "lookup", "reduce"])
@pytest.mark.parametrize("cards", [None, ["c0", "c1", "c2", "c340", "nobody"]])
def test_a_join_gives_one_answer_in_a_cluster_and_in_the_test_command(
    cluster: Cluster, source: Path, way: str, cards: list[str] | None
) -> None:
    sums: defaultdict[str, int] = defaultdict(int)
    for sale in SALES:
        if sale["card"] in RATES and (cards is None or sale["card"] in cards):
            sums[sale["card"]] += sale["amount"] * RATES[sale["card"]]
    question = {"how": "", "cards": cards}
    assert cluster.call(f"shapes/join/{way}", question).ok() == sums
    assert json.loads(tallyhost("test", source, f"join/{way}", json.dumps(question)).stdout) == sums


def test_a_lookup_of_another_partitions_key_ends_the_call(cluster: Cluster, source: Path) -> None:
    complaint = "JoinByLookup::partition() is wrong: Lookup::find() got a key that belongs to another partition"
    assert complaint in cluster.call("shapes/join/lookup", {"how": "by shop"}).json()["detail"]
    assert complaint in tallyhost("test", source, "join/lookup", '{"how": "by shop"}', check=False).stderr


PRELUDE = """#include <tallyhost/service.h>
using namespace tallyhost;
constexpr PartitionColumn<"a.id", std::int64_t> id;
constexpr Column<"a.x", std::int64_t> x;
constexpr PartitionColumn<"b.name", std::string> name;
struct Base {
  struct Args { Int<1> k; TH_FIELDS(k) };
  struct Partial { Top<std::int64_t> top; TH_FIELDS(top) };
  static Plan handle(const Request&, const Args&) { return scan(); }
  static Response reduce(const Args&, const auto&) { return json(1); }
};
"""
ROW = "static void row(Row<x>, Partial&) {}"
TWO_ROWS = ROW + "static void row(const Args&, Row<name>, Partial&) {}"
PARTITION = "static void partition(Rows<x>, Partial&) {}"
MISTAKES = {
    "static void partition(Rows<id>, Rows<name>, Partial&) {}": "write key(Group<...>, Group<...>, Partial&)",
    "static void partition(Groups<id>, Rows<x>, Partial&) {}": "write a row(Row<...>, Partial&) for each input",
    "static void partition(Row<x>, Partial&) {}": "A function of a Row is called row()",
    "static void row(Rows<x>, Partial&) {}": "row() takes a Row<columns...>",
    "static void row(Row<x>, Row<name>, Partial&) {}": "Write a row() for each table",
    "static void row(Row<x>, Partial) {}": "takes its Partial by reference",
    "static void row(Row<x>, const Args&, Partial&) {}": "takes the Args if it needs them",
    "void row(Row<x>, Partial&) {}": "It is static",
    "static void rows(Row<x>, Partial&) {}": "a stage needs `static void row(",
    "static void row(std::int64_t, Partial&) {}": "a stage needs `static void row(",
    "static int partition_args(const Args&); static void row(int, Row<x>, Partial&) {}": "row_args(const Args&)",
    "static Args partition_args(const Args&); static void key(Args, Group<id>, Partial&) {}": "key_args(const Args&)",
    "static void key(Groups<id>, Partial&) {}": "key() takes a Group<partition column",
    "static void key(Group<id>, Group<name>, Partial&) {}": "partition columns differ in type",
    "struct Partial { LocalTop<id> top; TH_FIELDS(top) };" + ROW: "add that column to its input, or use Top",
    ROW + "static void key(Group<id>, Partial&) {}": "only one of row(), key() and partition()",
    ROW + "static void rank(Partial&) {}": "`static void rank(const Args& args, Partial& out)`",
    PARTITION + "static void rank(Partial&) {}": "write rank() as",
    PARTITION + "void rank(const Args&, Partial&) {}": "write rank() as",
    PARTITION + "static int rank(const Args&, Partial&);": "write rank() as",
    PARTITION + "static void rank(auto&) {}": "write rank() as",
    TWO_ROWS: "using Inputs = std::tuple<",
    TWO_ROWS + "using Inputs = std::tuple<Row<x>>;": "using Inputs = std::tuple<",
    ROW + "using Inputs = std::tuple<Row<x>, Row<name>>;": "each of the Inputs needs",
}


@pytest.mark.parametrize("final", ["", "final"])
def test_a_wrong_signature_is_one_error_that_names_its_stage_and_says_what_to_write(tmp_path: Path, final: str) -> None:
    mistakes = list(MISTAKES.items())
    for some in (mistakes[:10], mistakes[10:]):  # The compiler stops at 20 errors.
        stages = (
            f'struct S{n} {final} : Base {{ {code} }}; TH_ROUTE("GET /{n}", S{n});\n'
            for n, (code, _) in enumerate(some)
        )
        (tmp_path / "service.cc").write_text(PRELUDE + "".join(stages))
        errors = re.findall(r":\d+: error: (.*)", tallyhost("build", tmp_path, check=False).stderr)
        assert len(errors) == len(some), errors
        for n, (code, advice) in enumerate(some):
            assert f"<S{n}>" in errors[n], code
            assert advice in errors[n], code


@pytest.mark.parametrize("function", [ROW, PARTITION], ids=["row", "partition"])
@pytest.mark.parametrize(("base", "member"), [("Sum<>", "Tally<int, Own>"), ("Max<>", "Own"), ("Top<int>", "Own")])
def test_a_struct_adds_only_functions_to_a_measure(tmp_path: Path, function: str, base: str, member: str) -> None:
    def errors(added: str) -> str:
        partial = f"struct Own : {base} {{ {added} }}; struct Partial {{ {member} own; TH_FIELDS(own) }};"
        stage = f'struct S : Base {{ {partial} {function} }}; TH_ROUTE("GET /s", S);'
        (tmp_path / "service.cc").write_text(PRELUDE + stage)
        return tallyhost("build", tmp_path, check=False).stderr

    assert errors("int unit() const { return 100; }") == ""
    assert "make its base a member" in errors("Count count; TH_FIELDS(count)")


def test_a_stage_of_partition_may_use_the_other_names_for_its_own(tmp_path: Path) -> None:
    own = "static int row(int); static constexpr int key = 1; static int rank(int); using Inputs = int;"
    stage = f'struct S : Base {{ {own} static void partition(Rows<x>, Partial&) {{}} }}; TH_ROUTE("GET /s", S);'
    (tmp_path / "service.cc").write_text(PRELUDE + stage)
    assert tallyhost("build", tmp_path).stderr == ""


def test_the_test_command_answers_though_a_partial_is_too_large_to_show(tmp_path: Path) -> None:
    stage = """struct S : Base {
      static constexpr Budget budget{.cpu_ms = 10'000, .memory_bytes = 4 << 20};
      static void rank(const Args& args, Partial& out) { out.top.keep(args.k); }
      static void row(Row<id> row, Partial& out) { out.top[std::get<0>(row)] += std::get<0>(row); }
      static Response reduce(const Args&, const Partial& all) { return json(all.top); }
    };
    TH_ROUTE("GET /s", S);"""
    (tmp_path / "service.cc").write_text(PRELUDE + stage)
    (tmp_path / "tables").mkdir()
    (tmp_path / "tables" / "a.json").write_text(json.dumps(schema("id", ["id"], id="int64")))
    (tmp_path / "tables" / "a.csv").write_text("id\n" + "".join(f"{4 * n}\n" for n in range(58_001)))
    done = tallyhost("test", tmp_path, "s?k=1", "--partitions=1")
    assert done.stdout == '{"232000":232000}\n'
    assert "too large to show" in done.stderr
