"""A long file is known by the rows that end its pieces, once its whole first piece has gone from the table."""

from pathlib import Path

import pytest
from harness import Cluster
from small_tables import create, refusal, stored
from test_sources import schema, write

BETWEEN_ENDS = pytest.mark.xfail(reason="only the ends of pieces are looked for", raises=AssertionError, strict=True)
GONE = 2150


def export(path: Path, rows: int, other_from: int | None = None) -> Path:
    """A piece has 2,097 of these rows. Those before GONE have the key 2."""
    letters = ("x" if other_from is None or row < other_from else "y" for row in range(rows))
    lines = (f"{2 if row < GONE else 1},{letter * 3991},hot,a\n" for row, letter in enumerate(letters))
    return write(path, "k,item,note,till\n" + "".join(lines))


def load_and_lose_start(cluster: Cluster, file: Path) -> str:
    table = create(cluster, schema("till"))
    cluster.cli("load", table, file, "--unknown-columns=ignore")
    cluster.retrying("DELETE", f"/v1/tables/{table}/rows?key=2").ok()
    return table


@pytest.mark.parametrize("fork", [4250, pytest.param(2200, marks=BETWEEN_ENDS)])
def test_a_fork_is_seen_after_the_first_piece_has_gone(cluster: Cluster, tmp_path: Path, fork: int) -> None:
    table = load_and_lose_start(cluster, export(tmp_path / "a.csv", fork + 50))
    other = export(tmp_path / "b.csv", fork + 60, other_from=fork)
    assert f"its first {fork} rows" in refusal(cluster, table, other, "--unknown-columns=ignore")
    assert stored(cluster, table, key=2) == []
    grown = cluster.cli("load", table, export(tmp_path / "a.csv", fork + 60), "--unknown-columns=ignore").stdout
    assert f"{GONE + 10} inserted" in grown


@pytest.mark.parametrize("rows", [4250, pytest.param(2200, marks=BETWEEN_ENDS)])
def test_a_grown_file_is_seen_without_a_new_column(cluster: Cluster, tmp_path: Path, rows: int) -> None:
    table = load_and_lose_start(cluster, export(tmp_path / "a.csv", rows))
    cluster.create_table(table, schema("till", "note", "unused"))
    grown = export(tmp_path / "a.csv", rows + 10)
    assert "--numbered-through=till" in refusal(cluster, table, grown)
    loaded = cluster.cli("load", table, grown, "--numbered-through=till", "--on-conflict=skip").stdout
    assert f"{GONE + 10} inserted" in loaded


def test_a_table_that_was_never_altered_takes_a_file_with_one_more_column(cluster: Cluster, tmp_path: Path) -> None:
    table, file = create(cluster, schema("till", "note")), export(tmp_path / "a.csv", 2200)
    cluster.cli("load", table, write(tmp_path / "b.csv", file.read_text().replace(",hot,", ",,")))
    assert "2200 inserted" in cluster.cli("load", table, file).stdout


def test_a_fork_is_seen_if_a_columns_name_has_a_quote(cluster: Cluster, tmp_path: Path) -> None:
    def in_inches(path: Path) -> Path:
        return write(path, path.read_text().replace("note", '"size ("")"', 1))

    table = create(cluster, schema("till", 'size (")'))
    cluster.cli("load", table, in_inches(export(tmp_path / "a.csv", 4300)))
    cluster.retrying("DELETE", f"/v1/tables/{table}/rows?key=2").ok()
    assert "its first 4250 rows" in refusal(cluster, table, in_inches(export(tmp_path / "b.csv", 4310, 4250)))
    assert stored(cluster, table, key=2) == []
