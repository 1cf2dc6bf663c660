"""Each row is stored exactly once, or its load is refused."""

import gzip
from pathlib import Path

import pytest
from harness import Cluster, tallyhost
from relay import relay
from small_tables import create, create_with, refusal, stored, values
from tills import (
    CHANGED,
    OTHER,
    TILL_A,
    TILL_B,
    TIMED,
    change,
    erase,
    items,
    load,
    post,
    schema,
    unload,
    write,
)

JOB = ("--last-line=skip",)


def test_an_empty_log_stops_no_job(cluster: Cluster, tmp_path: Path) -> None:
    logs = write(tmp_path / "a.ndjson", '{"k": 1, "item": "tea"}\n'), write(tmp_path / "a.ndjson.1", "")
    assert load(cluster, create(cluster, schema()), *logs, *JOB) == (1, 0)


def test_a_skipped_line_is_named_and_stored_once_it_is_packed(cluster: Cluster, tmp_path: Path) -> None:
    table, log = create(cluster, schema()), write(tmp_path / "a.csv", "k,item\n1,bun\n1,tea")
    assert "left out" in cluster.cli("load", table, log, *JOB).stderr
    (tmp_path / "a.csv.gz").write_bytes(gzip.compress(log.read_bytes()))
    load(cluster, table, tmp_path / "a.csv.gz", *JOB)
    assert items(cluster, table) == ["bun", "tea"]


def test_half_a_last_value_is_not_stored(cluster: Cluster, tmp_path: Path) -> None:
    table = create_with(cluster, v="int64")
    cluster.cli("load", table, write(tmp_path / "a.csv", "k,id,v\n1,1,500\n1,2,12"), check=False)
    assert 12 not in values(cluster, table)


def test_each_acknowledged_sale_is_stored(cluster: Cluster) -> None:
    table = create(cluster, schema())
    taken = [post(cluster, table, "k,item\n1,tea\n").status for _ in range(2)].count(200)
    assert len(items(cluster, table)) == taken


def test_a_grown_file_brings_no_erased_row_back(cluster: Cluster, tmp_path: Path) -> None:
    table, file = create_with(cluster), write(tmp_path / "a.csv", "k,id\n1,1\n")
    load(cluster, table, file)
    erase(cluster, table, 1)
    cluster.cli("load", table, write(file, "k,id\n1,1\n2,2\n"), check=False)
    assert stored(cluster, table) == []


def load_cut_short(cluster: Cluster, table: str, *arguments: object) -> None:
    """Its first piece is stored, and nothing that follows arrives."""
    paths: list[str] = []

    def admit(_method: str, path: str, _body: bytes) -> bool:
        paths.append(path)
        return not any("/rows" in earlier for earlier in paths[:-1])

    with relay(cluster, admit) as url:
        assert tallyhost("load", table, *arguments, "--url", url, "--token", cluster.token, check=False).returncode


@pytest.mark.parametrize("flag", ["--on-conflict=reject", "--on-conflict=skip"])
@pytest.mark.parametrize("more", ["", "3,3\n"])
def test_finishing_a_first_load_brings_no_erased_row_back(
    cluster: Cluster, tmp_path: Path, flag: str, more: str
) -> None:
    table, file = create_with(cluster), write(tmp_path / "a.csv", "k,id\n1,1\n2,2\n")
    load_cut_short(cluster, table, file, flag)
    assert stored(cluster, table)
    erase(cluster, table, 1)
    assert load(cluster, table, write(file, file.read_text() + more), flag) == (bool(more), 2)
    assert stored(cluster, table) == []
    assert load(cluster, table, file, "--resend")[0] == 1


@pytest.mark.parametrize("text", ["k,id,v\n1,1,13\n", "k,id,v\n1,1,123\n"])
def test_a_value_that_has_changed_since_a_cut_load_is_a_conflict(cluster: Cluster, tmp_path: Path, text: str) -> None:
    table, file = create_with(cluster, v="int64"), write(tmp_path / "a.csv", "k,id,v\n1,1,12")
    load_cut_short(cluster, table, file, "--last-line=whole")
    assert values(cluster, table) == [12]
    assert "on-conflict" in refusal(cluster, table, write(file, text))


def test_the_rotation_job_doubles_no_corrected_file(cluster: Cluster, tmp_path: Path) -> None:
    table = create(cluster, schema())
    for text in (TILL_A, TILL_B):
        cluster.cli("load", table, write(tmp_path / "a.csv", text), *JOB, check=False)
    assert len(items(cluster, table)) == 3


def test_a_moved_file_is_not_doubled_by_other_options(cluster: Cluster, tmp_path: Path) -> None:
    table, file = create(cluster, TIMED), write(tmp_path / "a.csv", "k,item,at\n1,tea,2026-03-24\n")
    load(cluster, table, file)
    cluster.cli("load", table, file.rename(tmp_path / "b.csv"), "--timezone=+02:00", check=False)
    assert items(cluster, table) == ["tea"]


def test_an_edit_undoes_no_update(cluster: Cluster, tmp_path: Path) -> None:
    table, file = create(cluster, schema()), write(tmp_path / "a.csv", TILL_A)
    load(cluster, table, file)
    change(cluster, table, 1, "update")
    assert CHANGED in refusal(cluster, table, write(file, TILL_B))
    assert "changed" in items(cluster, table)


def test_an_edit_of_a_gained_column_is_not_dropped(cluster: Cluster, tmp_path: Path) -> None:
    table, file = create(cluster, schema()), write(tmp_path / "a.csv", "k,item\n1,tea\n")
    load(cluster, table, file)
    cluster.create_table(table, schema("note"))
    done = cluster.cli("load", table, write(file, "k,item,note\n1,tea,hot\n"))
    assert "--resend --on-conflict=replace" in done.stderr
    load(cluster, table, file, "--resend", "--on-conflict=replace")
    assert stored(cluster, table)[0]["note"] == "hot"


@pytest.mark.parametrize("order", [1, -1])
@pytest.mark.parametrize("days", [("oa", "ob", "oc", "od"), ("o", "ab", "oc")])
def test_logs_may_open_with_the_same_row(cluster: Cluster, tmp_path: Path, days: tuple[str, ...], order: int) -> None:
    table = create(cluster, schema())
    for today in range(len(days)):
        texts = ["k,item\n" + "".join(f"1,{item}\n" for item in day) for day in days[: today + 1]]
        logs = [write(tmp_path / f"a.csv-{day}", text) for day, text in enumerate(texts)]
        load(cluster, table, *logs[::order], *JOB, OTHER)
    assert items(cluster, table) == sorted("".join(days))


def test_a_first_body_with_a_correction_is_no_repeat(cluster: Cluster) -> None:
    table = create(cluster, schema())
    post(cluster, table, "k,item,_row,_digest\n1,tea,7,8\n").ok()
    body = "k,item,_row,_digest\n1,bun,,\n1,cake,7,8\n"
    assert [post(cluster, table, body, "?on_conflict=replace").status for _ in range(2)] == [200, 409]
    assert items(cluster, table) == ["bun", "cake"]


def test_an_unpacked_file_is_not_doubled_by_other_options(cluster: Cluster, tmp_path: Path) -> None:
    table, file = create(cluster, TIMED), write(tmp_path / "a.csv", "k,item,at\n1,tea,2026-03-24\n")
    (tmp_path / "a.csv.gz").write_bytes(gzip.compress(file.read_bytes()))
    load(cluster, table, tmp_path / "a.csv.gz")
    cluster.cli("load", table, file, "--timezone=+02:00", check=False)
    assert items(cluster, table) == ["tea"]


def test_a_moved_file_gets_no_other_keys(cluster: Cluster, tmp_path: Path) -> None:
    columns = [{"name": "k", "type": "int64"}, {"name": "at", "type": "timestamp"}]
    table = create(cluster, {"columns": columns, "partition_by": "k", "primary_key": ["k", "at"]})
    load(cluster, table, file := write(tmp_path / "a.csv", "k,at\n1,2026-03-24\n"))
    moved = file.rename(tmp_path / "b.csv")
    assert "give its options" in refusal(cluster, table, moved, "--timezone=+02:00")
    assert load(cluster, table, moved, "--timezone=UTC") == (0, 1)


@pytest.mark.parametrize("second", ["2", ""])
def test_an_edit_undoes_no_update_of_a_row_that_brought_its_number(
    cluster: Cluster, tmp_path: Path, second: str
) -> None:
    table, file = create(cluster, schema()), write(tmp_path / "a.csv", "k,item,_row\n1,tea,1\n1,pie,2\n")
    load(cluster, table, file)
    assert unload(cluster, table, file) == 2
    assert load(cluster, table, write(file, f"k,item,_row\n1,tea,1\n1,bun,{second}\n")) == (2, 0)
    change(cluster, table, 1, "update")
    assert CHANGED in refusal(cluster, table, write(file, "k,item,_row\n1,tea,1\n1,cake,2\n"))
    assert items(cluster, table) == ["bun", "changed"]


@pytest.mark.parametrize("mend", [["--replace"], ["--resend", "--on-conflict=replace"]])
def test_an_edit_fills_the_gained_column_of_a_grown_file(cluster: Cluster, tmp_path: Path, mend: list[str]) -> None:
    table, file = create(cluster, schema()), write(tmp_path / "a.csv", "k,item,note\n1,tea,hot\n")
    ignore = "--unknown-columns=ignore"
    load(cluster, table, file, ignore)
    cluster.create_table(table, schema("note"))
    for _ in range(2):
        assert "new column" in cluster.cli("load", table, write(file, file.read_text() + "1,bun,hot\n"), ignore).stderr
    load(cluster, table, file, ignore, *mend)
    assert [row.get("note") for row in stored(cluster, table)] == ["hot"] * 3
    assert "new column" not in cluster.cli("load", table, file, ignore).stderr
