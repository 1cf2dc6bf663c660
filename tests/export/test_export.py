"""`tallyhost export` against DuckDB's reading of its files, and `load` of folders."""

import csv
import json
import random
from pathlib import Path
from typing import Any

import duckdb
import pyarrow.dataset
import pytest
from exports import EVERY_TYPE, as_exact, draw_row, example, read, run_line, table_rows, without_times
from harness import Cluster
from object_server import ObjectServer
from small_tables import create, create_with, refusal, values
from tills import TILL_A, load, long_file, schema

Filled = tuple[str, list[dict[str, Any]]]


@pytest.fixture(scope="module")
def filled(cluster: Cluster) -> Filled:
    """Its rows lie in whole blocks, in blocks with dead rows and in memory, and some are older than two columns."""
    draw = random.Random(1)
    table = create(cluster, {**EVERY_TYPE, "columns": EVERY_TYPE["columns"][:-2]})
    rows = {number: draw_row(draw, number) for number in range(12_000)}
    for number in range(5000):
        del rows[number]["price"], rows[number]["fee"]
    cluster.insert(table, list(rows.values())[:5000])
    cluster.cli("table", "purge", table)  # Which puts the rows into blocks.
    cluster.create_table(table, EVERY_TYPE)
    cluster.insert(table, list(rows.values())[5000:])
    cluster.cli("table", "purge", table)
    changed = [draw_row(draw, number) for number in [*draw.sample(range(12_000), 10), *range(12_000, 12_050)]]
    cluster.retrying("POST", f"/v1/tables/{table}/rows?on_conflict=replace", changed).ok()
    rows |= {row["id"]: row for row in changed}
    gone = [rows.pop(number) for number in (3, 7000, 12_001, 12_002)]
    cluster.retrying("POST", f"/v1/tables/{table}/deletions", gone).ok()
    return table, list(rows.values())


@pytest.fixture(scope="module")
def whole(cluster: Cluster, filled: Filled, tmp_path_factory: pytest.TempPathFactory) -> Path:
    folder = tmp_path_factory.mktemp("whole")
    cluster.cli("export", filled[0], folder)
    return folder


@pytest.mark.smoke
@pytest.mark.parametrize("flags", ["--format=parquet", "--format=csv", "--format=csv --verbatim", "--format=ndjson"])
def test_an_export_loads_back_equal(cluster: Cluster, filled: Filled, tmp_path: Path, flags: str) -> None:
    table, rows = filled
    assert f"{len(rows)} rows in" in cluster.cli("export", table, tmp_path / "new/out", *flags.split()).stdout
    copy = create(cluster, EVERY_TYPE)
    assert f"{len(rows)} inserted" in cluster.cli("load", copy, tmp_path / "new").stdout
    assert table_rows(cluster, copy) == as_exact(EVERY_TYPE, rows)
    assert " 0 inserted" in cluster.cli("load", table, *(tmp_path / "new/out").iterdir()).stdout


def test_duckdb_reads_every_type_exactly(filled: Filled, whole: Path) -> None:
    assert read(whole) == as_exact(EVERY_TYPE, filled[1])
    time = "TIMESTAMP WITH TIME ZONE"
    types = ["BIGINT", time, "INTEGER", "BIGINT", "DOUBLE", "BOOLEAN", "VARCHAR", time, "DECIMAL(18,4)", "DECIMAL(3,3)"]
    assert [str(kind) for kind in duckdb.sql(f"from '{whole}/*.parquet'").types] == types
    assert pyarrow.dataset.dataset(whole).count_rows() == len(filled[1])


def test_other_readers_get_the_text_formats_exactly(cluster: Cluster, filled: Filled, tmp_path: Path) -> None:
    table, rows = filled
    cluster.cli("export", table, tmp_path / "csv", "--format=csv", "--verbatim")
    assert read(tmp_path / "csv") == as_exact(EVERY_TYPE, rows)
    cluster.cli("export", table, tmp_path / "json", "--format=ndjson")
    lines = [line for file in tmp_path.glob("json/*.ndjson") for line in file.read_bytes().splitlines()]
    found = [{**json.loads(line, parse_float=str), "ratio": json.loads(line)["ratio"]} for line in lines]
    assert as_exact(EVERY_TYPE, found) == as_exact(EVERY_TYPE, rows)


def test_no_text_of_csv_is_a_formula(cluster: Cluster, tmp_path: Path) -> None:
    texts = ["=SUM(A1)", "+1", "-1", "@a", "\t=1", "\r=1", "  =1", "'", "a=1", "12"]
    table = create_with(cluster, **{"=v": "string", "n": "int64"})
    cluster.insert(table, [{"k": 1, "id": number, "=v": text, "n": -1} for number, text in enumerate(texts)])
    cluster.cli("export", table, tmp_path, "--format=csv")
    with next(tmp_path.glob("*.csv")).open(newline="") as file:
        rows = sorted(csv.DictReader(file), key=lambda row: row["id"])
    assert [row["'=v"] for row in rows] == ["'" + text for text in texts[:-2]] + texts[-2:]
    assert {row["n"] for row in rows} == {"-1"}
    assert "0 inserted, 10 already" in cluster.cli("load", table, tmp_path).stdout


TESTS = [
    *("small = -5", "small <> 0", "-5 < small", "small between -2147483648 and 0", "small not in (0, 7)"),
    *("big = 9007199254740993", "big <= -1", "id in (1, 3, 5000, 12003)", "ratio = 0", "ratio > 1.234", "ratio < 1e16"),
    *("flag", "flag = false", "note = ''", "note >= 'N'", "note in ('007', '''', 'naïve ☃')", "note is null"),
    *("ts >= '2026-03-05'", "ts < date '2026-03-02'", "ts not between '2026-03-02' and '2026-03-08T01:00:00+01:00'"),
    *("seen < '1970-01-01'", "price > -0.0001", "price = 1.234", "fee is not null", "fee is null", "FEE <> 0.25"),
]


def draw_condition(draw: random.Random, depth: int) -> str:
    if depth == 0:
        return draw.choice(TESTS)
    joined = draw.choice([" and ", " or "]).join(draw_condition(draw, draw.randrange(depth)) for _ in range(3))
    return f"{draw.choice(['', 'not '])}({joined})"


def test_conditions_select_what_duckdb_selects(cluster: Cluster, filled: Filled, whole: Path, tmp_path: Path) -> None:
    draw = random.Random(2)
    database = duckdb.connect(config={"threads": 1}).execute("set TimeZone = 'UTC'")
    for number, where in enumerate(TESTS + [draw_condition(draw, 3) for _ in range(25)]):
        cluster.cli("export", filled[0], tmp_path / str(number), f"--where={where}", "--jobs=1")
        found, expected = (
            database.execute(f"select id, hash(t) from {source} order by id").fetchall()
            for source in (f"'{tmp_path}/{number}/*.parquet' t", f"'{whole}/*.parquet' t where {where}")
        )
        assert found == expected, where


def test_a_condition_tells_long_names_apart(cluster: Cluster, tmp_path: Path) -> None:
    short = "How satisfied were you with the delivery of your latest order?"
    table = create_with(cluster, **{short: "int32", f"{short} (speed)": "int32"})
    cluster.insert(table, [{"k": 1, "id": number, short: 1, f"{short} (speed)": number} for number in range(10)])
    cluster.cli("export", table, tmp_path / "out", f'--where="{short} (speed)" = 5')
    assert duckdb.sql(f"select id from '{tmp_path}/out/*.parquet'").fetchall() == [(5,)]


@pytest.mark.parametrize(
    ("where", "cause"),
    [
        ("note like 'a%'", "LIKE is not supported"),
        ("lower(note) = 'a'", "a function"),
        ("small + 1 = 2", "arithmetic"),
        ("small = big", "a column in that place"),
        ("small = 1.5", "for small, '1.5'"),
        ("small = null", "use IS NULL"),
        ("note = 7", "single quotes"),
        ("nope = 1", "no column 'nope'"),
        ("ts > '2026-03-01 10:00'", "--timezone="),
        ("small = 1 limit 3", "after the condition"),
        ("small = 1; select 2", "nothing after its semicolon"),
        ("small =", "syntax error"),
        pytest.param("small = " + "1+" * 11_000 + "1", "too long", id="chain"),
        pytest.param("flag" + " isnull" * 14_000, "too long", id="chain of words"),
        pytest.param("flag" + " isnull" * 1000, "64 deep", id="shorter chain"),
        pytest.param(" or ".join(["flag"] * 200), "up to 128", id="many"),
    ],
)
def test_a_bad_condition_writes_nothing(
    cluster: Cluster, filled: Filled, tmp_path: Path, where: str, cause: str
) -> None:
    done = cluster.cli("export", filled[0], tmp_path / "out", "--where", where, check=False)
    assert (done.returncode, cause in done.stderr) == (1, True), done.stderr
    assert not (tmp_path / "out").exists()


def test_it_needs_the_right_to_read_and_an_empty_folder(cluster: Cluster, filled: Filled, tmp_path: Path) -> None:
    table, rows = filled
    cluster.cli("principal", "put", "analyst", "--write", table)
    token = cluster.cli("token", "create", "analyst").stdout.split()[0]
    assert "right" in cluster.cli("export", table, tmp_path / "out", "--token", token, check=False).stderr
    assert not (tmp_path / "out").exists()
    cluster.cli("principal", "put", "analyst", "--read", table)
    assert f"{len(rows)} rows" in cluster.cli("export", table, tmp_path / "out", "--token", token).stdout
    assert "is not empty" in cluster.cli("export", table, tmp_path / "out", check=False).stderr
    assert len(read(tmp_path / "out")) == len(rows)
    assert 400 <= cluster.request("POST", f"/v1/tables/{table}/pages", b"\xff" * 40).status < 500


@pytest.mark.parametrize("kind", ["parquet", "csv", "ndjson"])
def test_an_empty_table_loads_back(cluster: Cluster, tmp_path: Path, kind: str) -> None:
    table = create(cluster, EVERY_TYPE)
    assert "0 rows in 1 file" in cluster.cli("export", table, tmp_path, f"--format={kind}").stdout
    assert read(tmp_path) == []
    assert "0 inserted" in cluster.cli("load", table, tmp_path).stdout


def test_load_refuses_an_export_that_lacks_a_file(cluster: Cluster, filled: Filled, tmp_path: Path) -> None:
    cluster.cli("export", filled[0], tmp_path)
    lost = min(tmp_path.glob("*.parquet"))
    lost.unlink()
    assert f"lacks {lost.name}" in cluster.cli("load", filled[0], tmp_path, check=False).stderr


def test_load_takes_the_files_of_a_folder_in_their_order(cluster: Cluster, tmp_path: Path) -> None:
    table = create_with(cluster, v="string")
    (tmp_path / "b/_temporary").mkdir(parents=True)
    (tmp_path / "b/up").symlink_to(tmp_path)
    (tmp_path / "a.csv").write_text("k,id,v\n1,1,old\n1,2,kept\n")
    (tmp_path / "b/later.ndjson").write_text('{"k": 1, "id": 1, "v": "new"}\n')
    for hidden in (".a.csv", "_SUCCESS", "b/_temporary/c.csv", "notes.txt"):
        (tmp_path / hidden).write_text("k,id,v\n1,3,hidden\n")
    assert "notes.txt" in cluster.cli("load", table, tmp_path, "--on-conflict=replace").stderr
    assert values(cluster, table) == ["new", "kept"]
    (tmp_path / "none").mkdir()
    assert "has no file of" in cluster.cli("load", table, tmp_path / "none", check=False).stderr


def test_an_export_to_s3_loads_back(cluster: Cluster, filled: Filled, s3: ObjectServer) -> None:
    (table, rows), place, copy = filled, s3.place(), create(cluster, EVERY_TYPE)
    cluster.cli("export", table, place)
    assert pyarrow.dataset.dataset(place.removeprefix("s3://"), filesystem=s3.files()).count_rows() == len(rows)
    assert "is not empty" in cluster.cli("export", table, place, check=False).stderr
    cluster.cli("load", copy, f"{place}/")
    assert table_rows(cluster, copy) == as_exact(EVERY_TYPE, rows)


def put_objects(s3: ObjectServer, place: str, objects: dict[str, bytes]) -> None:
    for name, content in objects.items():
        with s3.files().open_output_stream(f"{place.removeprefix('s3://')}/{name}") as stream:
            stream.write(content)


def test_an_object_in_s3_is_a_source(cluster: Cluster, s3: ObjectServer, whole: Path, tmp_path: Path) -> None:
    table, place = create(cluster, schema()), s3.place()
    objects = {
        "tills/a b+c.csv": TILL_A.strip().encode(),
        "tills/2026/long.csv": long_file(tmp_path / "long.csv", 4500).read_bytes(),
        "tills-of-others/a.csv": b"bad",
        "lake/_delta_log/0.json": b"{}",
        "lake/a.parquet": next(whole.glob("*.parquet")).read_bytes(),
    }
    put_objects(s3, place, objects)
    assert load(cluster, table, f"{place}/tills/a b+c.csv") == (3, 0)
    assert load(cluster, table, f"{place}/tills") == (4500, 3)
    assert "none.csv" in cluster.cli("load", table, f"{place}/none.csv", check=False).stderr
    assert "Delta table" in refusal(cluster, table, f"{place}/lake/a.parquet", "--live-files")


def test_the_manuals_example(cluster: Cluster, tmp_path: Path) -> None:
    types = {"account_id": "int64", "ts": "timestamp", "amount": "decimal(12,2)"}
    columns = [{"name": name, "type": kind} for name, kind in types.items()]
    cluster.create_table("payments", {"columns": columns, "partition_by": "account_id", "primary_key": [*types][:2]})
    payments = {"2026-02-28": "500", "2026-03-01": "100", "2026-03-09": "99.99", "2026-03-31": "1249.99"}
    cluster.insert("payments", [{"account_id": 7, "ts": ts, "amount": amount} for ts, amount in payments.items()])
    steps = example("exporting.md")
    assert len(steps) == 4
    for line, printed in steps:
        assert without_times(printed) in without_times(run_line(cluster, line, tmp_path))
