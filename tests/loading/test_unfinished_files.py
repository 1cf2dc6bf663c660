"""A file whose writer has stopped within a line stores no part of that line, and deletes no row for it."""

import os
from pathlib import Path

import pytest
from harness import Cluster
from small_tables import create, create_with, refusal, values
from tills import (
    correct,
    items,
    load,
    schema,
    write,
)

WHOLE = "--last-line=whole"
FILE = 'k,id,v\n1,1,"{""a"":1,""b"":2}"\n'
BETWEEN_QUOTES = FILE.index('""b') + 1


@pytest.mark.parametrize(
    "cut",
    [
        pytest.param(BETWEEN_QUOTES - 1, id="before"),
        pytest.param(BETWEEN_QUOTES, id="between_quotes"),
        pytest.param(BETWEEN_QUOTES + 1, id="after"),
    ],
)
def test_half_a_quoted_value_is_not_stored(cluster: Cluster, tmp_path: Path, cut: int) -> None:
    table = create_with(cluster, v="string")
    path = tmp_path / "events.csv"
    with path.open("w") as writer:
        writer.write(FILE[:cut])
        writer.flush()
        cluster.cli("load", table, path, check=False)
        writer.write(FILE[cut:])
    cluster.cli("load", table, path, check=False)
    assert values(cluster, table) == ['{"a":1,"b":2}']


@pytest.mark.parametrize("text", ['1,"{""a"":1,"', '1,"{""a"":1}"\n1,"{"', '1,"{"'])
def test_a_file_that_was_closed_between_two_quotes_stores_no_half(cluster: Cluster, tmp_path: Path, text: str) -> None:
    table = create(cluster, schema())
    cluster.cli("load", table, write(tmp_path / "a.csv", f"k,item\n{text}"), check=False)
    assert items(cluster, table) == []


def test_an_old_file_with_keys_stores_no_half_either(cluster: Cluster, tmp_path: Path) -> None:
    os.utime(file := write(tmp_path / "a.csv", 'k,id,v\n1,1,"{"'), (0, 0))
    assert WHOLE in refusal(cluster, create_with(cluster, v="string"), file)


def test_a_finished_file_may_end_with_a_quote(cluster: Cluster, tmp_path: Path) -> None:
    file = write(tmp_path / "a.csv", '"k","item"\r\n"1",""\r\n"1","tea"\r\n"1",""')
    assert "--last-line=whole" in refusal(cluster, create(cluster, schema()), file)
    assert load(cluster, create(cluster, schema()), file, "--last-line=whole") == (3, 0)
    os.utime(file, (0, 0))
    assert WHOLE in refusal(cluster, create(cluster, schema()), file)


@pytest.mark.parametrize(("more", "flags"), [("", ["--last-line=skip"]), ("cake\n1,jam\n", [])])
def test_a_file_whose_last_line_reads_otherwise_is_refused(
    cluster: Cluster, tmp_path: Path, more: str, flags: list[str]
) -> None:
    table, file = create(cluster, schema()), write(tmp_path / "a.csv", "k,item\n1,bun\n1,tea")
    load(cluster, table, file, WHOLE)
    assert "the last line was taken" in refusal(cluster, table, write(file, file.read_text() + more), *flags)
    assert items(cluster, table) == ["bun", "tea"]
    correct(cluster, table, file, *flags)
    assert items(cluster, table) == (["bun", "jam", "teacake"] if more else ["bun"])


def test_half_a_key_is_named_once_its_line_is_finished(cluster: Cluster, tmp_path: Path) -> None:
    table, file = create_with(cluster), write(tmp_path / "a.csv", "k,id\n1,7\n1,12")
    load(cluster, table, file, WHOLE)
    assert "its row 2 was loaded before" in refusal(cluster, table, write(file, "k,id\n1,7\n1,1252\n"))
    assert load(cluster, table, write(file, "k,id\n1,7\n1,12\n1,13"), WHOLE) == (1, 2)
    assert load(cluster, table, write(file, "k,id\n1,7\n1,12\n1,14"), WHOLE) == (1, 2)


@pytest.mark.parametrize("finished", [True, False])
def test_half_a_line_of_keys_deletes_no_other_row(cluster: Cluster, tmp_path: Path, finished: bool) -> None:
    table = create_with(cluster)
    cluster.insert(table, [{"k": 1, "id": number} for number in (12, 1251, 1252)])
    path = tmp_path / "closed.csv"
    with path.open("w") as writer:
        writer.write("k,id\n1,1251\n1,12" + ("52\n" if finished else ""))
        writer.flush()
        assert cluster.cli("load", table, path, check=False).returncode == (0 if finished else 1)
        cluster.cli("table", "delete", table, "--rows", path, check=False)
    assert 12 in values(cluster, table, "id")
