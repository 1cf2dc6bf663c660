"""Open bugs of `load` and `table delete`. Each has a file in journal/bugs."""

import gzip
from pathlib import Path

import pytest
from harness import Cluster
from small_tables import create, stored
from tills import COPY, EDITED, ROTATED, TIMED, change, items, load, schema, write

pytestmark = pytest.mark.xfail(reason="an open bug", raises=AssertionError, strict=True)
IGNORE = "--unknown-columns=ignore"


def test_a_value_may_be_the_name_of_a_column(cluster: Cluster, tmp_path: Path) -> None:
    columns = [{"name": "email", "type": "string"}]
    table = create(cluster, {"columns": columns, "partition_by": "email", "primary_key": ["email"]})
    file = write(tmp_path / "a.csv", "email,channel\na@x.org,phone\nb@x.org,email\n")
    assert cluster.cli("load", table, file, IGNORE, check=False).returncode == 0


def test_an_edit_undoes_no_update_of_a_row_that_brought_its_number(cluster: Cluster, tmp_path: Path) -> None:
    table, file = create(cluster, schema()), write(tmp_path / "a.csv", "k,item,_row\n1,tea,1\n1,bun,2\n")
    load(cluster, table, file)
    change(cluster, table, 1, "update")
    cluster.cli("load", table, write(file, "k,item,_row\n1,tea,1\n1,cake,2\n"), EDITED, check=False)
    assert "changed" in items(cluster, table)


def test_an_edit_fills_the_gained_column_of_a_grown_file(cluster: Cluster, tmp_path: Path) -> None:
    table, file = create(cluster, schema()), write(tmp_path / "a.csv", "k,item,note\n1,tea,hot\n")
    load(cluster, table, file, IGNORE)
    cluster.create_table(table, schema("note"))
    load(cluster, table, write(file, file.read_text() + "1,bun,hot\n"), IGNORE)
    done = cluster.cli("load", table, file, IGNORE, EDITED, check=False)
    assert done.returncode != 0 or [row.get("note") for row in stored(cluster, table)] == ["hot", "hot"]


def test_a_job_may_run_just_after_a_rotation(cluster: Cluster, tmp_path: Path) -> None:
    table, log = create(cluster, schema()), write(tmp_path / "a.csv", "k,item\n1,open\n")
    load(cluster, table, log, ROTATED, COPY)
    old = write(log, "k,item\n1,open\n1,tea\n").rename(f"{log}.1")
    cluster.cli("load", table, write(log, "k,item\n1,open\n"), old, ROTATED, COPY, check=False)
    assert items(cluster, table) == ["open", "open", "tea"]


def test_an_unpacked_file_is_not_doubled_by_other_options(cluster: Cluster, tmp_path: Path) -> None:
    table, file = create(cluster, TIMED), write(tmp_path / "a.csv", "k,item,at\n1,tea,2026-03-24\n")
    (tmp_path / "a.csv.gz").write_bytes(gzip.compress(file.read_bytes()))
    load(cluster, table, tmp_path / "a.csv.gz")
    cluster.cli("load", table, file, COPY, "--timezone=+02:00", check=False)
    assert items(cluster, table) == ["tea"]
