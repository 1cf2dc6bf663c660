"""A file that an earlier release read otherwise is not stored a second time, and nothing is dropped or made up."""

import datetime
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from harness import Cluster
from small_tables import create, refusal, stored
from test_source_claims import OLD_RELEASE
from test_sources import items, post, schema, write


def check_old_parquet(cluster: Cluster, table: str, rows: int, file: Path, *flags: str) -> None:
    assert "--old-parquet" in refusal(cluster, table, file, *flags)
    assert f"0 inserted, {rows} already" in cluster.cli("load", table, file, "--old-parquet", *flags).stdout
    assert f"{rows} deleted" in cluster.cli("table", "delete", table, "--rows", file, "--old-parquet", *flags).stdout
    assert f"{rows} inserted" in cluster.cli("load", table, file, *flags).stdout
    assert f"0 inserted, {rows} already" in cluster.cli("load", table, file, *flags).stdout


def test_a_late_float_that_was_stored_in_its_short_spelling_doubles_nothing(cluster: Cluster, tmp_path: Path) -> None:
    table = create(cluster, schema())
    post(cluster, table, "k,item\n" + "1,0.5\n" * 2048 + "1,1e+05\n1,7\n", OLD_RELEASE).ok()
    pq.write_table(pa.table({"k": [1] * 2050, "item": [0.5] * 2048 + [100000.0, 7]}), tmp_path / "a.parquet")
    check_old_parquet(cluster, table, 2050, tmp_path / "a.parquet")


def test_sparks_times_that_were_stored_as_local_ones_double_nothing(cluster: Cluster, tmp_path: Path) -> None:
    table = create(cluster, {**schema(), "columns": [*schema()["columns"], {"name": "at", "type": "timestamp"}]})
    text = "k,item,at\n1,tea,2026-01-01 10:00:00\n1,tea,2026-07-01 10:00:00\n"
    post(cluster, table, text, f"{OLD_RELEASE}&timezone=Europe/London").ok()
    times = [datetime.datetime.fromisoformat(f"2026-{month}-01T10:00") for month in ("01", "07")]
    rows = pa.table({"k": [1, 1], "item": ["tea", "tea"], "at": times}, metadata={"org.apache.spark.version": "3.5.0"})
    pq.write_table(rows, tmp_path / "a.parquet", use_deprecated_int96_timestamps=True)
    check_old_parquet(cluster, table, 2, tmp_path / "a.parquet", "--timezone=Europe/London")


def test_a_nan_is_no_text_unasked_and_its_option_doubles_nothing(cluster: Cluster, tmp_path: Path) -> None:
    table, file = create(cluster, schema("note")), tmp_path / "a.parquet"
    pq.write_table(pa.table({"k": [1, 1], "item": ["tea"] * 2, "note": [float("nan"), 4711.0]}), file)
    assert "--null=nan" in refusal(cluster, table, file)
    cluster.cli("load", table, file, "--null", "")
    assert {row["note"] for row in stored(cluster, table)} == {"nan", "4711"}
    assert "an earlier release read" in refusal(cluster, table, file, "--null=nan")
    cluster.cli("table", "delete", table, "--rows", file, "--null", "")
    cluster.cli("load", table, file, "--null=nan")
    assert {row["note"] for row in stored(cluster, table)} == {None, "4711"}


def test_a_file_with_spaces_before_its_quoted_names_is_not_doubled(cluster: Cluster, tmp_path: Path) -> None:
    table, file = create(cluster, schema()), write(tmp_path / "a.csv", '"k", "item"\n1, tea\n1, bun\n')
    post(cluster, table, "k,item\n1, tea\n1, bun\n", OLD_RELEASE).ok()
    assert "--spaces=untrimmed" in refusal(cluster, table, file)
    assert "0 inserted, 2 already" in cluster.cli("load", table, file, "--spaces=untrimmed").stdout
    assert "2 deleted" in cluster.cli("table", "delete", table, "--rows", file, "--spaces=untrimmed").stdout
    cluster.cli("load", table, file)
    assert items(cluster, table) == ["bun", "tea"]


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


@pytest.mark.parametrize("rule", ["reject", "skip"])
@pytest.mark.parametrize("numbers", [["_row"], ["_digest"], ["_row", "_digest"]], ids="".join)
def test_the_look_for_an_old_reading_stores_no_row_that_has_its_own_numbers(
    cluster: Cluster, tmp_path: Path, numbers: list[str], rule: str
) -> None:
    table, file = create(cluster, schema()), tmp_path / "a.parquet"
    pq.write_table(pa.table({"k": [1, 1], "item": [100000.0, 7], **{name: [1, 2] for name in numbers}}), file)
    cluster.cli("load", table, file, f"--on-conflict={rule}")
    assert items(cluster, table) == ["100000", "7"]


@pytest.mark.parametrize("rows", [" , \n1,a\n1,b\n", "1,a\n , \n1,b\n"], ids=["first", "second"])
def test_keeping_a_row_of_spaces_doubles_nothing(cluster: Cluster, tmp_path: Path, rows: str) -> None:
    texts = {**schema(), "columns": [{"name": "k", "type": "string"}, *schema()["columns"][1:]]}
    table, file = create(cluster, texts), write(tmp_path / "a.csv", "k,item\n" + rows)
    cluster.cli("load", table, file, "--space-rows=skip")  # As earlier releases read it unasked.
    assert "--space-rows=skip" in refusal(cluster, table, file, "--space-rows=keep")
    assert items(cluster, table) == ["a", "b"]
    other = create(cluster, texts)
    for counts in ("3 inserted", "0 inserted"):
        assert counts in cluster.cli("load", other, file, "--space-rows=keep").stdout


@pytest.mark.parametrize("kind", ["csv", "parquet"])
@pytest.mark.parametrize(("gone", "loaded", "rows"), [(1, 3, 3), (1500, 2400, 2600)], ids=["same", "grown"])
def test_an_old_reading_is_seen_after_its_first_rows_have_gone(
    cluster: Cluster, tmp_path: Path, kind: str, gone: int, loaded: int, rows: int
) -> None:
    def export(count: int) -> Path:
        keys, file = [2] * gone + [1] * (count - gone), tmp_path / f"a.{kind}"
        if kind == "csv":
            return write(file, '"k", "item"\n' + "".join(f"{key}, tea\n" for key in keys))
        pq.write_table(pa.table({"k": keys, "item": [100000.0] + [7.0] * (count - 1)}), file)
        return file

    table, as_before = create(cluster, schema()), "--spaces=untrimmed" if kind == "csv" else "--old-parquet"
    cluster.cli("load", table, export(loaded), as_before)
    cluster.retrying("DELETE", f"/v1/tables/{table}/rows?key=2").ok()
    assert as_before in refusal(cluster, table, export(rows))
    assert len(stored(cluster, table)) == loaded - gone


def test_an_old_reading_is_seen_after_its_whole_first_piece_has_gone(cluster: Cluster, tmp_path: Path) -> None:
    lines = (f"{2 if row < 2150 else 1}, {'x' * 3996}\n" for row in range(2200))
    table, file = create(cluster, schema()), write(tmp_path / "a.csv", '"k", "item"\n' + "".join(lines))
    cluster.cli("load", table, file, "--spaces=untrimmed")
    cluster.retrying("DELETE", f"/v1/tables/{table}/rows?key=2").ok()
    cluster.cli("load", table, file, check=False)
    assert len(stored(cluster, table)) == 50


@pytest.mark.parametrize("notes", [["nan", "a"], ["a", "nan"]], ids=["first", "later"])
def test_a_text_nan_that_was_stored_as_no_value_doubles_nothing(
    cluster: Cluster, tmp_path: Path, notes: list[str]
) -> None:
    table, file = create(cluster, schema("note")), tmp_path / "a.parquet"
    body = "k,item,note\n" + "".join(f"1,tea,{note.replace('nan', '')}\n" for note in notes)
    post(cluster, table, body, OLD_RELEASE).ok()  # What b4b186c stored of the file.
    pq.write_table(pa.table({"k": [1, 1], "item": ["tea"] * 2, "note": notes}), file)
    check_old_parquet(cluster, table, 2, file, "--null=nan")


def test_a_float_that_only_the_old_reading_takes_is_read_with_null_nan(cluster: Cluster, tmp_path: Path) -> None:
    table, file = create(cluster, schema("note")), tmp_path / "a.parquet"
    notes = pa.array([123456792.0, float("nan")], pa.float32())
    pq.write_table(pa.table({"k": [1, 1], "item": ["tea"] * 2, "note": notes}), file)
    assert "2 inserted" in cluster.cli("load", table, file, "--old-parquet", "--null=nan").stdout


@pytest.mark.parametrize(("gone", "rows", "width"), [(1, 2, 9), (700, 1000, 9), (2150, 2200, 3990)])
def test_a_new_column_is_seen_after_the_first_rows_have_gone(
    cluster: Cluster, tmp_path: Path, gone: int, rows: int, width: int
) -> None:
    lines = (f"{2 if row < gone else 1},{'x' * width},hot,a\n" for row in range(rows))
    table, file = create(cluster, schema("till")), write(tmp_path / "a.csv", "k,item,note,till\n" + "".join(lines))
    cluster.cli("load", table, file, "--unknown-columns=ignore")
    cluster.retrying("DELETE", f"/v1/tables/{table}/rows?key=2").ok()
    cluster.create_table(table, schema("till", "note"))
    assert "--numbered-through=till" in refusal(cluster, table, file, "--unknown-columns=ignore")
    assert len(stored(cluster, table)) == rows - gone
