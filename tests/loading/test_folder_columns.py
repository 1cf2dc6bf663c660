"""Folders such as country=DE/ give the columns that a file lacks."""

from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from harness import Cluster, tallyhost
from small_tables import create, create_with, propose, refusal, stored, values
from tills import (
    schema,
    write,
)

FLAGS = ("--folders=columns", "--null=NULL")


@pytest.mark.parametrize("kind", ["string", "int64"])
def test_a_folder_with_the_null_text_gives_no_value(cluster: Cluster, tmp_path: Path, kind: str) -> None:
    table, file = create_with(cluster, v=kind), write(tmp_path / "v=NULL" / "a.csv", "k,id\n1,1\n")
    cluster.cli("load", table, file, *FLAGS)
    assert values(cluster, table) == [None]


def test_a_proposed_column_is_nullable_for_such_a_folder(tmp_path: Path) -> None:
    files = [write(tmp_path / f"v={v}" / "a.csv", f"k,id\n1,{n}\n") for n, v in enumerate(["7", "NULL"])]
    column = propose(*files, *FLAGS)["columns"][2]
    assert (column["name"], column["type"], column.get("nullable")) == ("v", "int64", True)


def test_a_file_whose_folder_was_stored_as_text_is_not_doubled(cluster: Cluster, tmp_path: Path) -> None:
    table, file = create(cluster, schema("country")), write(tmp_path / "country=NULL" / "a.csv", "k,item\n1,tea\n")
    cluster.cli("load", table, file, *FLAGS, "--null-folders=keep")
    assert "--null-folders=keep" in refusal(cluster, table, file, *FLAGS)
    assert [row["country"] for row in stored(cluster, table)] == ["NULL"]


@pytest.mark.parametrize("kind", ["string", "int64"])
@pytest.mark.parametrize(("name", "null"), [("a.csv", "nan"), ("a.parquet", "NULL"), ("a.parquet", "nan")])
def test_a_folder_with_the_null_text_gives_a_parquet_file_no_value(
    cluster: Cluster, tmp_path: Path, kind: str, name: str, null: str
) -> None:
    table, file = create_with(cluster, v=kind), tmp_path / f"v={null}" / name
    file.parent.mkdir()
    if name.endswith(".csv"):
        file.write_text("k,id\n1,1\n")
    else:
        pq.write_table(pa.table({"k": [1], "id": [1]}), file)
    cluster.cli("load", table, file, "--folders=columns", f"--null={null}")
    assert values(cluster, table) == [None]


def test_a_file_whose_folder_was_stored_as_nan_is_not_doubled(cluster: Cluster, tmp_path: Path) -> None:
    table, file = create(cluster, schema("v")), tmp_path / "v=nan" / "a.parquet"
    file.parent.mkdir()
    pq.write_table(pa.table({"k": [1, 1], "item": ["tea", "nan"]}), file)
    flags = ("--folders=columns", "--null=nan")
    cluster.cli("load", table, file, *flags, "--null-folders=keep")
    assert "--null-folders=keep" in refusal(cluster, table, file, *flags)
    assert "2 deleted" in cluster.cli("table", "delete", table, "--rows", file, *flags, "--null-folders=keep").stdout
    for counts in ("2 inserted", "0 inserted"):
        assert counts in cluster.cli("load", table, file, *flags).stdout
    assert sorted((row["item"], row["v"]) for row in stored(cluster, table)) == [("nan", None), ("tea", None)]


@pytest.mark.parametrize("inside", [True, pytest.param(False, id="control")])
def test_a_folders_column_is_stored_or_refused_from_within_it(cluster: Cluster, tmp_path: Path, inside: bool) -> None:
    table = create_with(cluster, country="string")
    (tmp_path / "country=DE").mkdir()
    (tmp_path / "country=DE/part-0.csv").write_text("k,id\n1,1\n")
    path, cwd = ("part-0.csv", tmp_path / "country=DE") if inside else ("country=DE/part-0.csv", tmp_path)
    done = tallyhost("load", table, path, "--folders=columns", "--dir", cluster.dir, cwd=cwd, check=False)
    assert (done.returncode, values(cluster, table, "country")) == ((1, []) if inside else (0, ["DE"]))


def test_a_load_may_run_inside_a_folder_that_names_no_column(cluster: Cluster, tmp_path: Path) -> None:
    table, inside, paths = create_with(cluster, country="string"), tmp_path / "run=7", ["a.csv", "country=DE/a.csv"]
    for number, path in enumerate(paths):
        write(inside / path, f"k,id\n1,{number}\n")
    tallyhost("load", table, *paths, "--folders=columns", "--dir", cluster.dir, cwd=inside)
    assert values(cluster, table, "country") == [None, "DE"]
