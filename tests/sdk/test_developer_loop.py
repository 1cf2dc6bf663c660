"""`new`, `build` and `test`, and the code and commands that the documentation shows."""

import os
import re
import subprocess
from pathlib import Path

import pytest
from harness import PATIENCE_S, ROOT, TALLYHOST, Ports, tallyhost


def code_blocks(page):
    return re.findall(r"^```(\w+)\n(.*?)^```", (ROOT / "docs" / page).read_text(), re.MULTILINE | re.DOTALL)


@pytest.fixture
def shop(tmp_path):
    tallyhost("new", tmp_path / "shop")
    return tmp_path / "shop"


def edit(file, old, new):
    text = file.read_text()
    assert old in text
    file.write_text(text.replace(old, new))


def refusal(*arguments):
    done = tallyhost(*arguments, check=False)
    assert done.returncode == 1
    return done.stderr


@pytest.mark.smoke
def test_the_tutorial_works_as_written(tmp_path):
    ports = Ports()
    environment = {**os.environ, "PATH": f"{TALLYHOST.parent}:{os.environ['PATH']}"}
    printed = ""
    try:
        for language, code in code_blocks("tutorial.md"):
            if language == "cpp":
                with (tmp_path / "shop" / "service.cc").open("a") as source:
                    source.write(code)
            elif language == "json":
                assert printed.endswith(code)
            else:
                script = code.replace("cluster up", f"cluster up --base-port {ports.first}")
                options = {"cwd": tmp_path, "env": environment, "timeout": 4 * PATIENCE_S, "text": True}
                printed = subprocess.check_output(["bash", "-ec", script], **options)
    finally:
        tallyhost("cluster", "down", "--dir", tmp_path / "cluster", check=False)
        ports.close()


def test_a_build_is_reused_until_a_header_outside_its_folder_changes(shop, tmp_path, monkeypatch):
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path))
    (tmp_path / "route.h").write_text('#define ROUTE "GET /first"')
    edit(shop / "service.cc", 'TH_ROUTE("POST /revenue"', '#include "../route.h"\nTH_ROUTE(ROUTE')
    assert tallyhost("test", shop).stdout == "GET /first\n"
    [kept] = (tmp_path / "tallyhost/test-builds").iterdir()
    written = kept.stat().st_mtime_ns
    assert tallyhost("test", shop).stdout == "GET /first\n"
    assert kept.stat().st_mtime_ns == written
    edit(tmp_path / "route.h", "first", "second")
    assert tallyhost("test", shop).stdout == "GET /second\n"


@pytest.mark.parametrize("page", ["sdk.md", "recipes.md"])
def test_the_reference_quotes_examples_that_are_built(page):
    examples = [" ".join(source.read_text().split()) for source in ROOT.glob("examples/*/**/*.cc")]
    snippets = [" ".join(code.split()) for language, code in code_blocks(page) if language == "cpp"]
    assert snippets
    for snippet in snippets:
        assert any(snippet in example for example in examples), snippet


@pytest.mark.parametrize(
    ("example", "call", "shown", "answer"),
    [
        (
            "risk",
            ["top-merchants", '{"from": "2026-01-01T00:00:00Z", "to": "2026-02-01T00:00:00Z", "k": 1}'],
            'merged: {"spend":[[9,34000]]}',
            '{"top":[{"merchant_id":9,"sum":34000}]}',
        ),
        (
            "payments",
            ["percentile?p=50&exact=true"],
            "ExactPercentile runs on 4",
            '{"amount":9.99,"approximate":false}',
        ),
        (
            "sensors",
            ["/devices/probe-2/days"],
            "Days runs on 1 of 4 partitions",
            '[{"day":"2026-02-01T00:00:00Z","count":2,"sum":-7.5,"min":-4,"max":-3.5}]',
        ),
    ],
)
def test_examples_run_on_their_samples(example, call, shown, answer):
    done = tallyhost("test", ROOT / "examples" / example, *call)
    assert done.stdout == answer + "\n"
    assert shown in done.stderr


def test_new_leaves_an_existing_folder_alone(shop):
    (shop / "service.cc").write_text("mine")
    assert "exists already" in refusal("new", shop)
    assert (shop / "service.cc").read_text() == "mine"


def test_build_joins_source_files_and_shows_compiler_errors(shop):
    (shop / "more.cc").write_text("#include <tallyhost/service.h>\nint broken = ;\n")
    assert "more.cc:2" in refusal("build", shop)
    edit(shop / "more.cc", "int broken = ;", "")
    assert tallyhost("build", cwd=shop).stderr == ""
    assert (shop / "shop.wasm").read_bytes().startswith(b"\0asm")


def test_a_forgotten_field_does_not_compile(shop):
    edit(shop / "service.cc", "TH_FIELDS(orders, revenue)", "TH_FIELDS(orders)")
    assert "TH_FIELDS misses a member" in refusal("build", shop)


def test_columns_are_checked_against_the_schema(shop):
    edit(shop / "tables" / "orders.json", "decimal(12,2)", "decimal(12,3)")
    assert "total" in refusal("test", shop).splitlines()[-1]


def test_a_bad_sample_row_is_named(shop, tmp_path):
    rows = tmp_path / "mine.csv"
    rows.write_text("order_id,customer_id,placed_at,product,total\n1,2,2026-01-01T00:00:00Z,mug,cheap\n")
    assert re.search(r"mine\.csv: line 2.*total", refusal("test", shop, "revenue", "--rows", f"orders={rows}"))


def test_a_failure_names_its_partition_after_the_log(shop):
    edit(shop / "service.cc", "++sales.orders;", 'if (total.units < 0) { log_line("odd: ", total); fail("a refund"); }')
    complaint = refusal("test", shop, "revenue")
    assert "odd: -39.90" in complaint
    assert re.search(r"partition \d+: .*a refund", complaint)


def test_a_function_that_cannot_combine_is_caught(shop: Path) -> None:
    edit(shop / "service.cc", "++sales.orders;", "if (sales.orders.value() == 0) ++sales.orders;")
    assert "Revenue::row() reads its Partial" in refusal("test", shop, "revenue")


@pytest.mark.parametrize("mark", ["additive", "combine"])
def test_a_marked_function_that_is_not_additive_gets_a_warning_and_runs_plainly(shop: Path, mark: str) -> None:
    source = shop / "service.cc"
    edit(source, "static void row(Row<", f"static constexpr bool {mark} = true; static void partition(Rows<")
    edit(source, "auto [product, total] = row;", '++out.by_product["all"].orders; for (auto [product, total] : row) {')
    edit(source, "sales.revenue += total;", "sales.revenue += total; }")
    assert re.search(
        r"(?s)warning: .*no longer read.*static void row\(Row<.*Revenue\);", tallyhost("build", shop).stderr
    )
    done = tallyhost("test", shop, "revenue")
    assert done.stdout.startswith('{"all":{"orders":4,"revenue":0.00},"kettle":{"orders":3,"revenue":39.90}')


def test_build_says_when_a_time_range_keeps_a_row_stage_from_reuse(shop: Path) -> None:
    edit(shop / "service.cc", "void row(", "void row(const Args&, ")
    assert "Args that hold a Time" in tallyhost("build", shop).stderr
    edit(
        shop / "service.cc", "void row(const Args&, ", "bool row_args(const Args&) { return 1; } static void row(bool, "
    )
    assert tallyhost("build", shop).stderr == ""
