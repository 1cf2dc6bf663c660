"""In a table with versions, a new column is filled without a new version, and no tie is dropped in silence."""

from pathlib import Path

from harness import Cluster
from small_tables import create, refusal, stored, values
from tills import REPLACE, load, schema, write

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


def test_a_versioned_file_without_a_key_is_told_how_to_fill_a_column(cluster: Cluster, tmp_path: Path) -> None:
    def versioned(*more: str) -> dict[str, object]:
        columns = [{"name": "n", "type": "int64"}, *schema(*more)["columns"]]
        return {**schema(), "columns": columns, "version_by": "n"}

    table, file = create(cluster, versioned()), write(tmp_path / "a.csv", "k,item,n\n1,tea,1\n")
    load(cluster, table, file)
    cluster.create_table(table, versioned("note"))
    write(file, "k,item,n,note\n1,tea,1,hot\n")
    assert "were left out" in refusal(cluster, table, file, "--resend", "--on-conflict=replace")
    said = cluster.cli("load", table, file).stderr
    assert "new column" in said
    cluster.cli(*said.split("`")[1].split()[1:])
    assert load(cluster, table, file) == (1, 0) and [row["note"] for row in stored(cluster, table)] == ["hot"]
