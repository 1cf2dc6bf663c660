"""A file whose rows have keys passes over only the rows that were sent as they now read."""

from pathlib import Path
from typing import Any

from harness import Cluster, tallyhost
from relay import relay
from small_tables import create, create_with, refusal, stored, values
from tills import erase, load, write

IGNORE = "--unknown-columns=ignore"
SKIP = "--on-conflict=skip"


def keyed(*more: str) -> dict[str, Any]:
    columns = [{"name": name, "type": "int64", "nullable": name != "k"} for name in ("k", *more)]
    return {"columns": columns, "partition_by": "k", "primary_key": ["k"]}


def test_values_of_a_gained_column_are_not_called_stored(cluster: Cluster, tmp_path: Path) -> None:
    table, file = create(cluster, keyed()), write(tmp_path / "a.csv", "k,v\n1,5\n")
    load(cluster, table, file, IGNORE)
    cluster.create_table(table, keyed("v"))
    for _ in range(2):
        assert "values in a new column" in cluster.cli("load", table, file, IGNORE).stderr


def test_a_gained_column_that_the_file_lacks_brings_no_row_back(cluster: Cluster, tmp_path: Path) -> None:
    table, file = create(cluster, keyed("v")), write(tmp_path / "a.csv", "k,v\n1,5\n")
    load(cluster, table, file)
    erase(cluster, table, 1)
    cluster.create_table(table, keyed("v", "w"))
    load(cluster, table, file)
    assert stored(cluster, table) == []


def test_values_of_another_folder_are_not_called_stored(cluster: Cluster, tmp_path: Path) -> None:
    table, flags = create_with(cluster, v="int64"), ("--folders=columns", "--source=s")
    load(cluster, table, write(tmp_path / "v=1/a.csv", "k,id\n1,1\n"), *flags)
    assert "other values" in refusal(cluster, table, write(tmp_path / "v=2/a.csv", "k,id\n1,1\n"), *flags)


def test_a_load_stores_what_a_cut_deletion_took(cluster: Cluster, tmp_path: Path) -> None:
    table, file = create_with(cluster, v="int64"), write(tmp_path / "a.csv", "k,id,v\n1,1,5\n")
    load(cluster, table, file)
    with relay(cluster, lambda _method, _path, _body: bool(stored(cluster, table))) as url:
        cut = tallyhost("table", "delete", table, "--rows", file, "--url", url, "--token", cluster.token, check=False)
    assert cut.returncode != 0 and stored(cluster, table) == []
    assert "has begun and not ended" in refusal(cluster, table, file)
    cluster.cli("table", "delete", table, "--rows", file)
    assert load(cluster, table, file) == (1, 0)


def test_a_skipped_row_is_not_called_stored(cluster: Cluster, tmp_path: Path) -> None:
    table, file = create_with(cluster, v="int64"), write(tmp_path / "a.csv", "k,id,v\n1,1,5\n")
    cluster.insert(table, [{"k": 1, "id": 1, "v": 4}])
    load(cluster, table, file, SKIP)
    erase(cluster, table, 1)
    assert "--resend" in refusal(cluster, table, file)
    assert load(cluster, table, write(file, file.read_text() + "2,2,6\n"), SKIP) == (1, 1)
    assert "--resend" in refusal(cluster, table, file)
    assert load(cluster, table, file, "--resend") == (1, 1)
    assert load(cluster, table, file) == (0, 2) and values(cluster, table) == [5]


def test_a_file_of_which_nothing_was_skipped_needs_no_choice(cluster: Cluster, tmp_path: Path) -> None:
    table, file = create_with(cluster, v="int64"), write(tmp_path / "a.csv", "k,id,v\n1,1,5\n")
    load(cluster, table, file, write(tmp_path / "b.csv", "k,id,v\n1,1,6\n"), SKIP)
    load(cluster, table, write(file, file.read_text() + "2,2,6\n"), SKIP)
    erase(cluster, table, 1)
    assert load(cluster, table, file) == (0, 2) and stored(cluster, table) == []
