"""The text of --null stands for no value in a folder such as country=NULL/ too."""

from pathlib import Path

import pytest
from harness import Cluster
from small_tables import create, create_with, propose, refusal, stored, values
from test_load_advice import write
from test_sources import schema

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
