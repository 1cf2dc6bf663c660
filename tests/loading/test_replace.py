"""`load --replace` puts the rows of its files in the place of a table's, in one step."""

import itertools
from pathlib import Path

import pytest
from harness import Cluster, tallyhost
from small_tables import create, create_with, refusal, stored, values
from test_late_pieces import run_through
from test_racing_loads import before
from tills import OTHER, REPLACE, TILL_A, TILL_B, count, erase, items, load, long_file, schema, sources, write

OLD = "k,item\n" + "".join(f"{key},tea\n" for key in range(60))
NEW = "k,item\n" + "".join(f"{key},bun\n" for key in range(55, 62))


def by_item(cluster: Cluster, table: str) -> dict[str, int]:
    answer = cluster.retrying("POST", "/v1/query", {"sql": f"select item, count(*) n from {table} group by item"})
    return {row["item"][:3]: row["n"] for row in answer.ok()["rows"]}


@pytest.mark.parametrize("partition_by", ["k", "_digest"])
def test_no_call_counts_a_half_corrected_file(cluster: Cluster, tmp_path: Path, partition_by: str) -> None:
    """The command is cut at each of its requests."""

    def ends_within(requests: int) -> bool:
        sent = itertools.count()
        return run_through(cluster, lambda *_: next(sent) < requests, "load", table, file, REPLACE).returncode == 0

    table, file = create(cluster, schema(partition_by=partition_by)), tmp_path / "a.csv"
    for requests in range(200):
        load(cluster, table, write(file, OLD), REPLACE)
        write(file, NEW)
        has_ended = ends_within(requests)
        assert by_item(cluster, table) == ({"bun": 7} if has_ended else {"tea": 60})
        assert load(cluster, table, file, REPLACE) == (7, 0)
        assert by_item(cluster, table) == {"bun": 7} and sources(cluster, table) == {"a.csv": (7, 7)}
        if has_ended:
            return
    pytest.fail("the replacement never ends")


def test_calls_see_one_version_of_a_long_file(cluster: Cluster, tmp_path: Path) -> None:
    def look(*_: object) -> bool:
        seen.append(by_item(cluster, table))
        return True

    load(cluster, table := create(cluster, schema()), file := long_file(tmp_path / "a.csv", 5000))
    seen: list[dict[str, int]] = []
    assert run_through(cluster, look, "load", table, long_file(file, 4500, other_from=1), REPLACE).returncode == 0
    look()
    assert [version for version, _ in itertools.groupby(seen)] == [{"xxx": 5000}, {"yyy": 4500}]


def test_the_records_are_those_of_the_new_files(cluster: Cluster, tmp_path: Path) -> None:
    table, first, second = create(cluster, schema()), tmp_path / "a.csv", tmp_path / "b.csv"
    load(cluster, table, write(first, TILL_A), write(second, "k,item\n1,pie\n"))
    assert load(cluster, table, first, REPLACE) == (3, 0) and sources(cluster, table) == {"a.csv": (3, 3)}
    assert load(cluster, table, write(first, TILL_A + "1,bun\n"), second) == (2, 3)
    assert items(cluster, table) == ["bun", "coffee", "coffee", "pie", "tea"]


def test_a_replacement_removes_the_keys_that_have_gone(cluster: Cluster, tmp_path: Path) -> None:
    table = create_with(cluster, v="int64")
    load(cluster, table, write(tmp_path / "a.csv", "k,id,v\n1,1,1\n1,2,2\n"))
    cluster.insert(table, [{"k": 1, "id": 9, "v": 9}])
    tallyhost("load", table, "-", REPLACE, "--dir", cluster.dir, input="k,id,v\n1,2,3\n1,3,4\n")
    assert values(cluster, table) == [3, 4]
    assert load(cluster, table, write(tmp_path / "a.csv", "k,id,v\n"), REPLACE) == (0, 0) and count(cluster, table) == 0


@pytest.mark.parametrize(
    ("text", "said"), [("k,item\nx,tea\n", "line 2"), ("", "empty"), (TILL_B, OTHER)], ids=["bad", "empty", "alike"]
)
def test_a_refused_file_leaves_the_table_to_its_writers(cluster: Cluster, tmp_path: Path, text: str, said: str) -> None:
    table, file = create(cluster, schema()), write(tmp_path / "a.csv", TILL_A)
    load(cluster, table, file)
    assert said in refusal(cluster, table, file, str(write(tmp_path / "b.csv", text)), REPLACE, "--last-line=skip")
    assert load(cluster, table, write(file, TILL_A + "1,bun\n")) == (1, 3)


def test_an_empty_folder_empties_no_table(cluster: Cluster, tmp_path: Path) -> None:
    load(cluster, table := create(cluster, schema()), file := write(tmp_path / "a.csv", TILL_A))
    file.unlink()
    assert cluster.cli("load", table, tmp_path, REPLACE, check=False).returncode != 0 and count(cluster, table) == 3


def test_another_load_is_refused_until_the_swap(cluster: Cluster, tmp_path: Path) -> None:
    table, other = create(cluster, schema()), write(tmp_path / "b.csv", "k,item\n1,pie\n")
    said: list[str] = []
    rival = before("/rows?", 0, lambda: said.append(refusal(cluster, table, other)))
    words = "load", table, write(tmp_path / "a.csv", TILL_A), REPLACE
    assert run_through(cluster, lambda _method, path, _body: rival(path), *words).returncode == 0
    assert "replaced" in said[0] and load(cluster, table, other) == (1, 0) and count(cluster, table) == 4


def test_an_erasure_during_a_replacement_stays(cluster: Cluster, tmp_path: Path) -> None:
    load(cluster, table := create(cluster, schema()), file := write(tmp_path / "a.csv", OLD))
    rival = before("/rows?", 0, lambda: erase(cluster, table, 1))
    done = run_through(cluster, lambda _method, path, _body: rival(path), "load", table, file, REPLACE)
    assert done.returncode == 0 and "59 inserted" in done.stdout and "1 stale" in done.stdout
    assert not stored(cluster, table) and count(cluster, table) == 59
