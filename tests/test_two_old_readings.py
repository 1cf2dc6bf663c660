"""A file is not stored again though its earlier reading differed in two ways at once."""

import datetime
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from harness import Cluster
from small_tables import create, stored
from test_sources import schema, write

BOTH = [False, True]


@pytest.mark.parametrize("both", BOTH)
def test_sparks_times_in_a_named_folder_double_nothing(cluster: Cluster, tmp_path: Path, both: bool) -> None:
    timed = schema("country")
    timed["columns"].insert(2, {"name": "at", "type": "timestamp"})
    table, file = create(cluster, timed), tmp_path / "country=DE" / "part-0.parquet"
    times = [datetime.datetime.fromisoformat(f"2026-0{month}-01T10:00") for month in (1, 7)]
    rows = pa.table({"k": [1, 1], "item": ["tea", "bun"], "at": times}, metadata={"org.apache.spark.version": "3.5.0"})
    file.parent.mkdir()
    pq.write_table(rows, file, use_deprecated_int96_timestamps=True)
    cluster.cli("load", table, file, "--timezone=Europe/Berlin", "--folders=ignore", *["--old-parquet"] * both)
    cluster.cli("load", table, file, "--timezone=Europe/Berlin", "--folders=columns", check=False)
    assert len(stored(cluster, table)) == 2


@pytest.mark.parametrize("both", BOTH)
@pytest.mark.parametrize("kind", ["csv", "parquet"])
def test_an_old_reading_and_a_new_column_double_nothing(
    cluster: Cluster, tmp_path: Path, kind: str, both: bool
) -> None:
    table, file = create(cluster, schema()), tmp_path / f"a.{kind}"
    if kind == "csv":
        write(file, '"k", "item", "note"\n1, tea, hot\n1, bun, old\n')
    else:
        pq.write_table(pa.table({"k": [1, 1], "item": [100000.0, 7], "note": ["hot", "old"]}), file)
    as_before = "--spaces=untrimmed" if kind == "csv" else "--old-parquet"
    cluster.cli("load", table, file, "--unknown-columns=ignore", *[as_before] * both)
    cluster.create_table(table, schema("note"))
    cluster.cli("load", table, file, "--unknown-columns=ignore", check=False)
    assert len(stored(cluster, table)) == 2


@pytest.mark.parametrize("both", BOTH)
def test_escapes_in_a_named_folder_double_nothing(cluster: Cluster, tmp_path: Path, both: bool) -> None:
    table, file = create(cluster, schema("country")), tmp_path / "country=DE" / "a.tsv"
    file.parent.mkdir()
    write(file, "k\titem\n1\ta\\\\b\n1\tbun\n")
    folders = "--folders=columns" if both else "--folders=ignore"
    cluster.cli("load", table, file, folders, "--backslashes=text")
    cluster.cli("load", table, file, folders, "--backslashes=escape", check=False)
    assert len(stored(cluster, table)) == 2
