"""In a table with versions, a new column is filled without a new version, and no tie is dropped in silence."""

from pathlib import Path

from harness import Cluster
from small_tables import create, refusal, values
from tills import REPLACE, load, write

FILL = "--on-conflict=fill"
COLUMNS = [{"name": name, "type": "int64", "nullable": name == "v"} for name in ("k", "id", "n", "v")]
VERSIONED = {"columns": COLUMNS, "partition_by": "k", "primary_key": ["k", "id"], "version_by": "n"}


def test_a_filled_row_takes_its_sources_next_version(cluster: Cluster, tmp_path: Path) -> None:
    table = create(cluster, VERSIONED)
    load(cluster, table, write(tmp_path / "a.csv", "k,id,n,v\n1,1,1,\n1,2,1,7\n"))
    filling = write(tmp_path / "b.csv", "k,id,n,v\n1,1,1,5\n1,2,1,7\n1,3,1,6\n")
    said = refusal(cluster, table, filling, "--on-conflict=replace")
    assert FILL in said and f"{filling}: line 2" in said and "line 3" not in said
    assert values(cluster, table) == [None, 7, 6] and "line 2" in refusal(cluster, table, filling)
    assert "1 updated" in cluster.cli("load", table, filling, FILL).stdout
    assert (values(cluster, table), values(cluster, table, "n")) == ([5, 7, 6], [1, 1, 1])
    load(cluster, table, write(tmp_path / "c.csv", "k,id,n,v\n1,1,2,8\n"), "--on-conflict=replace")
    assert values(cluster, table) == [8, 7, 6]


def test_a_fill_needs_only_the_key_and_changes_no_value(cluster: Cluster, tmp_path: Path) -> None:
    table = create(cluster, VERSIONED)
    load(cluster, table, write(tmp_path / "a.csv", "k,id,n,v\n1,1,1,\n1,2,1,7\n"))
    load(cluster, table, write(tmp_path / "b.csv", "k,id,v\n1,1,5\n1,2,9\n"), FILL)
    assert values(cluster, table) == [5, 7]


def test_an_older_version_is_no_tie(cluster: Cluster, tmp_path: Path) -> None:
    table = create(cluster, VERSIONED)
    load(cluster, table, write(tmp_path / "a.csv", "k,id,n,v\n1,1,2,7\n"))
    done = cluster.cli("load", table, write(tmp_path / "b.csv", "k,id,n,v\n1,1,1,5\n"), "--on-conflict=replace")
    assert "1 stale" in done.stdout and FILL in done.stderr


def test_files_with_a_tie_replace_no_table(cluster: Cluster, tmp_path: Path) -> None:
    table = create(cluster, VERSIONED)
    load(cluster, table, file := write(tmp_path / "a.csv", "k,id,n,v\n1,1,1,7\n"))
    write(file, "k,id,n,v\n1,1,2,5\n1,1,2,6\n")
    assert "keeps its old rows" in refusal(cluster, table, file, REPLACE, "--on-conflict=replace")
    assert values(cluster, table) == [7]
