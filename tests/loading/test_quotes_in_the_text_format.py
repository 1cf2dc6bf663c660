"""In the text format of PostgreSQL and MySQL, a quote is a character like any other."""

from pathlib import Path

from harness import Cluster
from small_tables import create, create_with, refusal, stored, values

FLAGS = ["--null=\\N", "--backslashes=escape"]
TERMS = {"columns": [{"name": "term", "type": "string"}], "partition_by": "term", "primary_key": ["term"]}


def spell(text: str | None) -> str:
    return "\\N" if text is None else text.replace("\\", "\\\\").replace("\n", "\\n")


def test_values_in_quotes_are_stored_exactly(cluster: Cluster, tmp_path: Path) -> None:
    texts = ['"Heroes"', '""', '"C:\\tmp"', '"a\nb"', "C:\\x", None]
    table, path = create_with(cluster, v="string"), tmp_path / "a.tsv"
    path.write_text("k\tid\tv\n" + "".join(f"1\t{n}\t{spell(text)}\n" for n, text in enumerate(texts)))
    assert "--quotes=text" in refusal(cluster, table, path, *FLAGS)
    cluster.cli("load", table, path, *FLAGS, "--quotes=text")
    assert values(cluster, table) == texts


def test_quotes_may_be_said_to_enclose(cluster: Cluster, tmp_path: Path) -> None:
    table, path = create_with(cluster, v="string"), tmp_path / "a.tsv"
    path.write_text('k\tid\tv\n1\t1\t"Heroes"\n')
    cluster.cli("load", table, path, *FLAGS, "--quotes=enclose")
    assert values(cluster, table) == ["Heroes"]


def test_a_deletion_takes_the_row_that_it_names(cluster: Cluster, tmp_path: Path) -> None:
    table, path = create(cluster, TERMS), tmp_path / "a.tsv"
    cluster.insert(table, [{"term": "red shoes"}, {"term": '"red shoes"'}])
    path.write_text('term\n"red shoes"\n')
    assert "quotes=text" in cluster.cli("table", "delete", table, "--rows", path, *FLAGS, check=False).stderr
    cluster.cli("table", "delete", table, "--rows", path, *FLAGS, "--quotes=text")
    assert [len(stored(cluster, table, term)) for term in ("red shoes", '"red shoes"')] == [1, 0]


def test_no_rows_are_swallowed_in_one_column(cluster: Cluster, tmp_path: Path) -> None:
    table, path = create(cluster, TERMS), tmp_path / "a.tsv"
    path.write_text('term\n"red shoes\nhats\nsocks\ntv 40"\n')
    assert "--quotes=text" in refusal(cluster, table, path, *FLAGS)
    assert "4 inserted" in cluster.cli("load", table, path, *FLAGS, "--quotes=text").stdout
