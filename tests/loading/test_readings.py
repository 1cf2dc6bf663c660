"""A file that is read under other options, or into more columns, is not stored a second time."""

import datetime
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from harness import Cluster, tallyhost
from relay import relay
from small_tables import create, refusal, stored
from tills import (
    RENAME,
    TIMED,
    correct,
    delete,
    erase,
    items,
    load,
    post,
    refused_deletion,
    schema,
    unload,
    write,
)

CASES = {
    # Dates alone, and a time of refund that is filled in for the first time.
    "--timezone=Europe/Paris": (
        "k,day,refunded,amount\n1,2026-03-01,,10.50\n1,2026-03-02,,20.50\n",
        "1,2026-03-03,2026-03-03 10:00:00,5.25\n",
    ),
    # A writer that knows no quoting.
    "--quotes=text": ('k\titem\n1\t"Heroes"\n1\tLow\n', '1\t"Blue" vinyl\n'),
    "--decimal-mark=comma": ("k\tkg\n1\t1.250\n1\t900\n", "1\t12,5\n"),
}
TYPES = {
    "k": "int64",
    "day": "timestamp",
    "refunded": "timestamp",
    "amount": "decimal(18,2)",
    "item": "string",
    "kg": "float64",
}


def table_for(cluster: Cluster, text: str, key: list[str]) -> str:
    names = text.split("\n")[0].replace("\t", ",").split(",")
    columns = [{"name": name, "type": TYPES[name], "nullable": name == "refunded"} for name in names]
    columns += [{"name": name, "type": "int64"} for name in key if name.startswith("_")]
    return create(cluster, {"columns": columns, "partition_by": "k", "primary_key": ["k", *key]})


NUMBERED = [(option, ["_row", "_digest"]) for option in CASES]
DATE_IN_KEY = ("--timezone=Europe/Paris", ["day"])
KEYED = {"columns": schema()["columns"][:2], "partition_by": "k", "primary_key": ["k", "item"]}
PADDED = '"k", "item"\n1, tea\n1, bun\n'


@pytest.mark.parametrize(("option", "key"), [*NUMBERED, pytest.param(*DATE_IN_KEY, id="date_in_key")])
def test_the_option_that_a_grown_file_needs_doubles_no_row(
    cluster: Cluster, tmp_path: Path, option: str, key: list[str]
) -> None:
    start, more = CASES[option]
    table, path = table_for(cluster, start, key), tmp_path / "sales.csv"
    path.write_text(start)
    cluster.cli("load", table, path)
    path.write_text(start + more)
    assert option in refusal(cluster, table, path)
    said = refusal(cluster, table, path, option)
    assert "under other options" in said and f"--source={path}" in said
    assert len(stored(cluster, table)) == 2

    assert unload(cluster, table, write(tmp_path / "old.csv", start), f"--source={path}") == 2
    cluster.cli("load", table, path, option)
    assert len(stored(cluster, table)) == 3


@pytest.mark.parametrize(("option", "key"), [*NUMBERED, DATE_IN_KEY])
def test_a_file_that_had_the_option_from_the_start_grows(
    cluster: Cluster, tmp_path: Path, option: str, key: list[str]
) -> None:
    start, more = CASES[option]
    table, path = table_for(cluster, start, key), tmp_path / "sales.csv"
    for text in (start, start + more):
        path.write_text(text)
        cluster.cli("load", table, path, option)
    assert len(stored(cluster, table)) == 3


def test_an_option_that_changes_no_key_may_correct_a_file(cluster: Cluster, tmp_path: Path) -> None:
    start, more = CASES["--timezone=Europe/Paris"]
    table, file = table_for(cluster, start, ["amount"]), write(tmp_path / "a.csv", start)
    load(cluster, table, file)
    flags = ("--timezone=Europe/Paris", "--on-conflict=replace")
    assert "2 replaced" in cluster.cli("load", table, write(file, start + more), *flags).stdout


def test_an_option_that_changes_no_stored_row_may_come_late(cluster: Cluster, tmp_path: Path) -> None:
    table, file = create(cluster, schema("note")), write(tmp_path / "a.csv", "k,item,note\n1,tea,hot\n")
    load(cluster, table, file)
    assert load(cluster, table, write(file, file.read_text() + "1,bun,NULL\n"), "--null=NULL") == (1, 1)


@pytest.mark.parametrize(
    ("name", "text", "first", "second"),
    [
        ("till=a/a.csv", "k,item\n1,tea\n1,bun\n", "--folders=ignore", "--folders=columns"),
        ("a.tsv", "k\titem\n1\ttea\n1\tC:\\\\tmp\n", "--backslashes=text", "--backslashes=escape"),
        (
            "till=a/a.tsv",
            "k\titem\n1\ta\\\\b\n1\tbun\n",
            "--backslashes=text --folders=columns",
            "--backslashes=escape --folders=columns",
        ),
        (
            "till=a/a.tsv",
            "k\titem\n1\ta\\\\b\n1\tbun\n",
            "--backslashes=text --folders=ignore",
            "--backslashes=escape --folders=columns",
        ),
        ("a.csv", PADDED, "--spaces=untrimmed", ""),
        ("a.csv", "k,item\n , \n1,a\n1,b\n", "--space-rows=skip", "--space-rows=keep"),
        ("a.csv", "k,item\n1,a\n , \n1,b\n", "--space-rows=skip", "--space-rows=keep"),
        ("a.csv", '"k", "item", "note"\n1, tea, hot\n1, bun, old\n', "--spaces=untrimmed --unknown-columns=ignore", ""),
    ],
)
def test_a_file_is_not_doubled_by_another_option(
    cluster: Cluster, tmp_path: Path, name: str, text: str, first: str, second: str
) -> None:
    def with_texts(*more: str) -> dict[str, object]:
        return {**schema(), "columns": [{"name": "k", "type": "string"}, *schema(*more)["columns"][1:]]}

    table, file = create(cluster, with_texts("till")), write(tmp_path / name, text)
    load(cluster, table, file, *first.split())
    cluster.create_table(table, with_texts("till", "note"))
    assert f"under other options ({first})" in refusal(cluster, table, file, *second.split())
    assert "Nothing was deleted" in refused_deletion(cluster, table, file, *second.split())
    assert load(cluster, table, file, *first.split()) == (0, 2)
    assert unload(cluster, table, file, *first.split()) == 2
    rows = 2 + ("keep" in second)
    assert [load(cluster, table, file, *second.split()) for _ in range(2)] == [(rows, 0), (0, rows)]
    assert correct(cluster, table, file, *first.split()) == (2, 0) and len(stored(cluster, table)) == 2


@pytest.mark.parametrize(
    ("gone", "loaded", "rows", "width"), [(1, 3, 3, 3), (1500, 2400, 2600, 3), (2150, 2200, 2200, 3996)]
)
def test_another_reading_is_seen_after_the_first_rows_have_gone(
    cluster: Cluster, tmp_path: Path, gone: int, loaded: int, rows: int, width: int
) -> None:
    def export(count: int) -> Path:
        lines = (f"{2 if row < gone else 1}, {'x' * width}\n" for row in range(count))
        return write(tmp_path / "till=a" / "a.csv", '"k", "item"\n' + "".join(lines))

    table, flags = create(cluster, schema("till")), ("--folders=columns", "--spaces=untrimmed")
    load(cluster, table, export(loaded), *flags)
    erase(cluster, table, 2)
    assert "--spaces=untrimmed" in refusal(cluster, table, export(rows), "--folders=columns")
    assert len(stored(cluster, table)) == loaded - gone
    assert load(cluster, table, export(rows), *flags) == (rows - loaded, loaded)


@pytest.mark.parametrize("loaded", [10, 4300])
def test_a_long_file_that_meets_untrimmed_keys_stores_nothing(cluster: Cluster, tmp_path: Path, loaded: int) -> None:
    table, lines = create(cluster, KEYED), ['"k", "item"\n', *(f"1, {row:x<3996}\n" for row in range(4300))]
    file = write(tmp_path / "a.csv", "".join(lines[: loaded + 1]))
    load(cluster, table, file, "--spaces=untrimmed")
    assert "--spaces=untrimmed" in refusal(cluster, table, write(file, "".join(lines)))
    assert "--spaces=untrimmed" in refusal(cluster, table, file, "--on-conflict=update")
    assert "--spaces=untrimmed" in refused_deletion(cluster, table, file)
    assert len(stored(cluster, table)) == loaded
    cluster.cli("source", "forget", table, file)
    assert load(cluster, table, file) == (4300, 0)


@pytest.mark.parametrize("partition_by", ["k", "item"])
def test_the_keys_of_a_body_are_as_its_options_read_them(cluster: Cluster, partition_by: str) -> None:
    table = create(cluster, {**KEYED, "partition_by": partition_by})
    queries = ("?spaces=untrimmed", "?spaces=trim", "")
    assert [post(cluster, table, PADDED, query).ok()["inserted"] for query in queries] == [2, 2, 0]
    assert [delete(cluster, table, PADDED, query).ok()["deleted"] for query in queries] == [2, 2, 0]


@pytest.mark.parametrize(
    ("gone", "rows", "width"), [(0, 2, 9), (1, 2, 9), (700, 1000, 9), (2150, 2200, 3990), (2150, 4250, 3990)]
)
def test_a_grown_file_is_seen_without_a_new_column(
    cluster: Cluster, tmp_path: Path, gone: int, rows: int, width: int
) -> None:
    def export(count: int) -> Path:
        lines = (f"{2 if row < gone else 1},{'x' * width},hot,a\n" for row in range(count))
        return write(tmp_path / "a.csv", "k,item,note,till\n" + "".join(lines))

    table = create(cluster, schema("till"))
    load(cluster, table, export(rows), "--unknown-columns=ignore")
    erase(cluster, table, 2)
    cluster.create_table(table, schema("till", "note", "unused"))
    assert RENAME in refusal(cluster, table, write(tmp_path / "copy.csv", export(rows).read_text()))
    assert [load(cluster, table, export(rows + more)) for more in (10, 20)] == [(10, rows), (10, rows + 10)]
    notes = [row["note"] for row in sorted(stored(cluster, table), key=lambda row: row["_row"])]
    assert notes == [None] * (rows - gone) + ["hot"] * 20 and not stored(cluster, table, 2)


def test_a_table_that_was_never_altered_takes_a_file_with_one_more_column(cluster: Cluster, tmp_path: Path) -> None:
    table, text = create(cluster, schema("till", "note")), "k,item,note,till\n" + f"1,{'x' * 3991},hot,a\n" * 2200
    load(cluster, table, write(tmp_path / "b.csv", text.replace(",hot,", ",,")))
    assert load(cluster, table, write(tmp_path / "a.csv", text)) == (2200, 0)


def test_a_column_that_the_table_gains_during_a_load_doubles_no_row(cluster: Cluster, tmp_path: Path) -> None:
    def add_column(_method: str, path: str, _body: bytes) -> bool:
        if "/rows" in path and "skipped_lines=0" not in path:
            cluster.create_table(table, schema("till"))
        return True

    table = create(cluster, schema())
    file = write(tmp_path / "a.csv", "k,item,till\n" + f"1,{'x' * 3995},a\n" * 3000)  # Two pieces.
    with relay(cluster, add_column) as url:
        tallyhost("load", table, file, "--unknown-columns=ignore", "--url", url, "--token", cluster.token)
    assert load(cluster, table, file) == (0, 3000)
    assert load(cluster, table, file, "--on-conflict=replace", "--resend")[0] == 0
    assert [row["till"] for row in stored(cluster, table)] == ["a"] * 3000


def test_a_nan_is_no_text_unasked_and_its_option_doubles_nothing(cluster: Cluster, tmp_path: Path) -> None:
    table, file = create(cluster, schema("note")), tmp_path / "a.parquet"
    pq.write_table(pa.table({"k": [1, 1], "item": ["tea"] * 2, "note": [float("nan"), 4711.0]}), file)
    assert "--null=nan" in refusal(cluster, table, file)
    cluster.cli("load", table, file, "--null", "")
    assert {row["note"] for row in stored(cluster, table)} == {"nan", "4711"}
    assert "under other options (--null '')" in refusal(cluster, table, file, "--null=nan")
    cluster.cli("table", "delete", table, "--rows", file, "--null", "")
    cluster.cli("load", table, file, "--null=nan")
    assert {row["note"] for row in stored(cluster, table)} == {None, "4711"}


def test_a_row_of_spaces_is_not_dropped_unasked(cluster: Cluster, tmp_path: Path) -> None:
    columns = [{"name": name, "type": "string"} for name in ("code", "note")]
    table = create(cluster, {"columns": columns, "partition_by": "code", "primary_key": ["code"]})
    assert "1 inserted" in cluster.cli("load", table, write(tmp_path / "a.csv", "code,note\n  \n,\na,1\n")).stdout
    file = write(tmp_path / "a.csv", "code,note\n , \n")
    assert "--space-rows=keep" in refusal(cluster, table, file)
    assert "0 inserted" in cluster.cli("load", table, file, "--space-rows=skip").stdout
    assert "1 inserted" in cluster.cli("load", table, file, "--space-rows=keep").stdout
    keys = write(tmp_path / "keys.csv", "code\n \n")
    assert cluster.cli("table", "delete", table, "--rows", keys, check=False).returncode == 1
    assert "1 deleted" in cluster.cli("table", "delete", table, "--rows", keys, "--space-rows=keep").stdout


@pytest.mark.parametrize("names", [("2025", "2026"), pytest.param(("y2025", "y2026"), id="control")])
def test_a_second_header_with_years_is_refused(cluster: Cluster, tmp_path: Path, names: tuple[str, str]) -> None:
    columns = [{"name": "region", "type": "string"}, *({"name": name, "type": "decimal(18,2)"} for name in names)]
    table = create(cluster, {"columns": columns, "partition_by": "region", "primary_key": ["region"]})
    header = f"region,{','.join(names)}\n"
    (tmp_path / "a.csv").write_text(f"{header}north,10.50,20.50\n{header}south,1.50,2.50\n")
    assert "line 3" in refusal(cluster, table, tmp_path / "a.csv")
    assert stored(cluster, table, "region") == []


def test_a_row_that_has_the_names_in_another_order_is_stored_on_request(cluster: Cluster, tmp_path: Path) -> None:
    """Two exports that were joined have the same bytes, if the second has its columns in another order."""
    columns = [{"name": "r", "type": "string"}, *({"name": name, "type": "int64"} for name in "12")]
    table = create(cluster, {"columns": columns, "partition_by": "r", "primary_key": ["r"]})
    file = write(tmp_path / "a.csv", "r,1,2\nR,2,1\n")
    assert "if it is a row like the others, set --headers=keep" in refusal(cluster, table, file)
    assert load(cluster, table, file, "--headers=keep") == (1, 0)


def test_parquet_floats_and_texts_are_stored_once_and_as_they_are(cluster: Cluster, tmp_path: Path) -> None:
    table, file = create(cluster, schema("note")), tmp_path / "a.parquet"
    pq.write_table(pa.table({"k": [1] * 2050, "item": [0.5] * 2048 + [100000.0, 7], "note": ["nan", "a"] * 1025}), file)
    assert [load(cluster, table, file, "--null=nan") for _ in range(2)] == [(2050, 0), (0, 2050)]
    assert {(row["item"], row["note"]) for row in stored(cluster, table)} == {
        ("0.5", "nan"),
        ("0.5", "a"),
        ("100000", "nan"),
        ("7", "a"),
    }
    assert unload(cluster, table, file, "--null=nan") == 2050
    pq.write_table(pa.table({"k": [1], "item": pa.array([123456792.0], pa.float32())}), file)
    assert "row 1" in refusal(cluster, table, file, "--null=nan")


@pytest.mark.parametrize("own", [["_row"], ["_digest"], ["_row", "_digest"]], ids="".join)
def test_a_file_with_numbers_of_its_own_is_stored_once(cluster: Cluster, tmp_path: Path, own: list[str]) -> None:
    table, file = create(cluster, schema()), tmp_path / "a.parquet"
    pq.write_table(pa.table({"k": [1, 1], "item": [100000.0, 7], **{name: [5, 2] for name in own}}), file)
    assert [load(cluster, table, file, f"--on-conflict={rule}") for rule in ("reject", "skip")] == [(2, 0), (0, 2)]
    assert items(cluster, table) == ["100000", "7"]
    assert cluster.cli("table", "delete", table, "--source", file, check=False).returncode != 0
    assert unload(cluster, table, file) == 2


def from_spark(file: Path, hours: list[int], **columns: list[object]) -> Path:
    times = [datetime.datetime.fromisoformat("2026-01-01T00:00") + datetime.timedelta(hours=hour) for hour in hours]
    rows = pa.table({"k": [1] * len(times), "at": times, **columns}, metadata={"org.apache.spark.version": "3.5.0"})
    file.parent.mkdir(exist_ok=True)
    pq.write_table(rows, file, use_deprecated_int96_timestamps=True)
    return file


@pytest.mark.parametrize("rule", ["reject", "skip", "replace", "update"])
@pytest.mark.parametrize(
    "files",
    [
        pytest.param([[10], [11]], id="the_hour_before"),
        pytest.param([range(24), range(24, 48)], id="the_next_day"),
        pytest.param([[10, 15], [5, 10, 15]], id="some_gone"),
        pytest.param([range(5), range(5, 20), range(5, 21)], id="grown_by_an_hour"),
        pytest.param([range(0, 168, 7)] * 2, id="again"),
    ],
)
def test_sparks_times_in_a_key_are_the_same_instants_in_any_zone(
    cluster: Cluster, tmp_path: Path, files: list[range], rule: str
) -> None:
    columns = [{"name": name, "type": "timestamp" if name == "at" else "int64"} for name in ("k", "at", "v")]
    table = create(cluster, {"columns": columns, "partition_by": "k", "primary_key": ["k", "at"]})
    for hours in files:
        file = from_spark(tmp_path / "a.parquet", list(hours), v=[0] * len(hours))
        for zone in ("Europe/Berlin", "America/New_York"):
            load(cluster, table, file, f"--timezone={zone}", f"--on-conflict={rule}")
    assert len(stored(cluster, table)) == len({hour for hours in files for hour in hours})


def test_sparks_times_in_a_named_folder_double_nothing(cluster: Cluster, tmp_path: Path) -> None:
    table = create(cluster, {**TIMED, "columns": [*TIMED["columns"], schema("country")["columns"][-1]]})
    file = from_spark(tmp_path / "country=DE" / "part-0.parquet", [10, 4354], item=["tea", "bun"])
    load(cluster, table, file, "--timezone=Europe/Berlin", "--folders=ignore")
    assert "--folders=ignore" in refusal(cluster, table, file, "--timezone=Europe/Berlin", "--folders=columns")
    assert len(stored(cluster, table)) == 2
