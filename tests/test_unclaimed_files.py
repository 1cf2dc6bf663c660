"""Where no claim vouches for a file, a changed row after its stored ones is a doubt, and no other row is."""

from pathlib import Path

import pytest
from harness import Cluster
from small_tables import create, refusal, stored
from test_source_claims import OLD_RELEASE, change, long_file
from test_sources import TILL_A, TILL_B, delete, items, post, schema


@pytest.mark.parametrize("partition_by", ["k", "_digest"])
def test_the_rows_of_other_files_and_keyed_bodies_let_an_old_file_grow(cluster: Cluster, partition_by: str) -> None:
    table = create(cluster, schema(partition_by=partition_by))
    post(cluster, table, TILL_A, OLD_RELEASE).ok()
    post(cluster, table, "k,item\n" + "".join(f"{k},other\n" for k in range(9))).ok()
    post(cluster, table, TILL_A + "1,jam\n", "?source=second").ok()
    for rows in (3, 4, 9):
        post(cluster, table, "k,item\n" + "2,keyed\n" * rows, **{"Idempotency-Key": f"sale {rows}"}).ok()
    cluster.create_table(table, schema("note", partition_by=partition_by))
    assert post(cluster, table, TILL_A + "1,bun\n").ok() == {"inserted": 1, "duplicates": 3}


def test_a_changed_row_of_another_file_is_a_doubt_that_the_user_settles_once(cluster: Cluster) -> None:
    table, start = create(cluster, schema()), "k,item\n2,coffee\n2,coffee\n"
    post(cluster, table, start, OLD_RELEASE).ok()
    post(cluster, table, TILL_A + "1,bun\n").ok()
    for number in (3, 4):
        change(cluster, table, number, "update")
    assert "same_file=true" in post(cluster, table, start + "2,tea\n").json()["detail"]
    assert post(cluster, table, start).ok() == {"inserted": 0, "duplicates": 2}
    assert post(cluster, table, start + "2,tea\n", "?same_file=true").ok()["inserted"] == 1
    assert post(cluster, table, start + "2,tea\n2,jam\n").ok()["inserted"] == 1


@pytest.mark.parametrize("why", ["old", "first row gone", "start loaded again"])
def test_a_fork_at_a_changed_row_neither_adds_nor_deletes(cluster: Cluster, why: str) -> None:
    table = create(cluster, schema())
    first, second = (text.replace("\n", "\n7,opening\n", 1) for text in (TILL_A, TILL_B))
    post(cluster, table, first, "" if why == "first row gone" else OLD_RELEASE).ok()
    change(cluster, table, 4, "update")
    if why == "first row gone":
        cluster.retrying("DELETE", f"/v1/tables/{table}/rows?key=7").ok()
    if why == "start loaded again":
        post(cluster, table, first.removesuffix("1,tea\n")).ok()
    assert [send(cluster, table, second).json().get("reason") for send in (post, delete)] == ["same_start"] * 2
    assert items(cluster, table) == ["changed", "coffee", "coffee"]
    assert post(cluster, table, second, "?source=second").ok()["inserted"] == 4


@pytest.mark.parametrize("row", [2098, 2150])
def test_a_fork_at_a_changed_row_is_seen_in_a_later_piece(cluster: Cluster, tmp_path: Path, row: int) -> None:
    table, first = create(cluster, schema()), long_file(tmp_path / "a.csv", 2200)
    post(cluster, table, first.read_text(), OLD_RELEASE).ok()
    change(cluster, table, row, "update")
    assert "--same-file=true" in refusal(cluster, table, long_file(tmp_path / "b.csv", 2300, other_from=row))
    assert len(stored(cluster, table)) == 2200
    grown = cluster.cli("load", table, long_file(first, 2300), "--on-conflict=skip").stdout
    assert "100 inserted, 2199 already there" in grown


@pytest.mark.xfail(
    reason="the table is then as the shorter file would have left it", raises=AssertionError, strict=True
)
def test_a_fork_at_a_deleted_row_is_seen_without_a_claim(cluster: Cluster) -> None:
    table = create(cluster, schema())
    post(cluster, table, TILL_A, OLD_RELEASE).ok()
    change(cluster, table, 3, "delete")
    assert post(cluster, table, TILL_B).status == 409
