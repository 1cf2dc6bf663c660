"""After a rescue, a file's record may say less than was stored, or be gone."""

import shutil
from pathlib import Path

import pytest
from conftest import StartCluster
from harness import Cluster
from servers import catches_up, following
from small_tables import create, create_with, refusal, stored
from test_each_row_once import load_cut_short
from test_loads_after_a_rescue import ROWS, lose_rows, rescue_without_loss
from tills import TILL_A, count, erase, load, schema, sources, write

UNSAMPLED = range(194, 198)  # Keys of rows by which no load looks for a lost record.


def test_a_file_takes_no_equal_row_of_a_body_for_its_own(start_cluster: StartCluster, tmp_path: Path) -> None:
    cluster = start_cluster()
    cluster.insert(table := create(cluster, schema()), [{"k": 1, "item": "tea"}])
    rescue_without_loss(cluster, table)
    file = write(tmp_path / "a.csv", "k,item\n1,tea\n1,bun\n2,jam\n")
    assert cluster.cli("load", table, file, "--resend", check=False).returncode or count(cluster, table) == 4
    load(cluster, table, file, f"--new-log={file}")
    assert count(cluster, table) == 4


def table_without_its_record(cluster: Cluster, file: Path, has_key: bool = False) -> str:
    return next(table for table in lose_rows(cluster, file, has_key) if not sources(cluster, table))


def test_a_keyed_file_whose_record_was_lost_brings_no_erased_row_back(
    start_cluster: StartCluster, tmp_path: Path
) -> None:
    cluster, file = start_cluster(nodes=5, partitions=10), tmp_path / "in/a.csv"
    table = table_without_its_record(cluster, file, has_key=True)
    erase(cluster, table, key := next(key for key in range(ROWS) if stored(cluster, table, key)))
    cluster.cli("load", table, file, check=False)
    assert not stored(cluster, table, key)
    assert "--resend" in refusal(cluster, table, file)
    with following(cluster, table, tmp_path / "in") as follower:
        assert "--resend" in follower.failure()
    assert not stored(cluster, table, key)
    load(cluster, table, file, "--resend")
    assert load(cluster, table, file) == (0, ROWS) and count(cluster, table) == ROWS


def test_a_lost_record_is_found_by_any_row(start_cluster: StartCluster, tmp_path: Path) -> None:
    cluster, file = start_cluster(nodes=5, partitions=10), tmp_path / "a.csv"
    table = table_without_its_record(cluster, file)
    for key in set(range(ROWS)) - set(UNSAMPLED):
        erase(cluster, table, key)
    cluster.cli("load", table, file, check=False)
    assert count(cluster, table) <= ROWS
    load(cluster, table, file, "--resend")
    assert count(cluster, table) == ROWS


def test_a_follower_doubles_no_fresh_copy_of_a_file_whose_record_was_lost(
    start_cluster: StartCluster, tmp_path: Path
) -> None:
    cluster, file = start_cluster(nodes=5, partitions=10), tmp_path / "a.csv"
    table = table_without_its_record(cluster, file)
    folder = write(tmp_path / "folder/b.csv", "k,item\n1,bun\n").parent
    with following(cluster, table, folder) as follower:
        catches_up(cluster, table, follower)
        shutil.copy(file, tmp_path / "copy")
        (tmp_path / "copy").rename(folder / "a.csv")
        assert "no record of them" in follower.failure()
    assert count(cluster, table) <= ROWS + 1


def test_finishing_a_load_after_a_rescue_brings_no_erased_row_back(start_cluster: StartCluster, tmp_path: Path) -> None:
    cluster, file = start_cluster(), write(tmp_path / "a.csv", "k,id\n1,1\n2,2\n")
    load_cut_short(cluster, table := create_with(cluster), file)
    erase(cluster, table, 1)
    rescue_without_loss(cluster, table)
    cluster.cli("load", table, file, check=False)
    assert not stored(cluster, table)
    assert load(cluster, table, file, "--resend") == (1, 1)


def test_finishing_a_load_without_keys_brings_no_erased_row_back(start_cluster: StartCluster, tmp_path: Path) -> None:
    cluster, file = start_cluster(), write(tmp_path / "a.csv", "k,item\n1,tea\n2,bun\n")
    whole, erased = tables = [create(cluster, schema()) for _ in range(2)]
    for table in tables:
        load_cut_short(cluster, table, file)
    erase(cluster, erased, 1)
    rescue_without_loss(cluster, *tables)
    assert "had not ended" in refusal(cluster, erased, file) and not stored(cluster, erased)
    assert [load(cluster, whole, file), load(cluster, erased, file, "--resend")] == [(0, 2), (1, 1)]


def test_files_with_keys_may_overlap_after_a_rescue(start_cluster: StartCluster, tmp_path: Path) -> None:
    table = create_with(cluster := start_cluster())
    load(cluster, table, write(tmp_path / "a.csv", "k,id\n1,1\n2,2\n"))
    rescue_without_loss(cluster, table)
    file = write(tmp_path / "b.csv", "k,id\n1,1\n3,3\n2,2\n")
    assert load(cluster, table, file) == (1, 2)
    cluster.cli("table", "delete", table, "--rows", file)
    assert load(cluster, table, file) == (3, 0)


@pytest.mark.xfail(reason="a deletion leaves the file's traces", raises=AssertionError, strict=True)
def test_a_file_that_was_deleted_before_a_rescue_is_new(start_cluster: StartCluster, tmp_path: Path) -> None:
    table = create_with(cluster := start_cluster())
    load(cluster, table, file := write(tmp_path / "a.csv", "k,id\n1,1\n2,2\n"))
    cluster.cli("table", "delete", table, "--rows", file)
    rescue_without_loss(cluster, table)
    assert cluster.cli("load", table, file, check=False).returncode == 0


def test_no_body_passes_for_a_lost_file(start_cluster: StartCluster, tmp_path: Path) -> None:
    table = create(cluster := start_cluster(), schema())
    keys = range(16)  # The ids of about half of these bodies could be a file's.
    for key in keys:
        cluster.insert(table, [{"k": key, "item": "tea"}])
    load(cluster, table, lost := write(tmp_path / "lost.csv", TILL_A))
    rescue_without_loss(cluster, table)
    for key in keys:
        file = write(tmp_path / f"{key}.csv", f"k,item\n{key},tea\n{key},bun\n")
        if cluster.cli("load", table, file, "--resend", check=False).returncode:
            load(cluster, table, file, f"--new-log={file}")
    cluster.cli("source", "forget", table, lost)
    assert count(cluster, table) == 3 * len(keys) + 3
    assert f"--same-log={lost}" in refusal(cluster, table, lost, "--resend")
    assert load(cluster, table, lost, "--resend", f"--same-log={lost}") == (0, 3)


def test_a_record_can_be_lost_twice(start_cluster: StartCluster, tmp_path: Path) -> None:
    table, file = create(cluster := start_cluster(), schema()), write(tmp_path / "a.csv", TILL_A)
    load(cluster, table, file)
    rescue_without_loss(cluster, table)
    for _ in range(2):
        cluster.cli("source", "forget", table, file)
        assert [load(cluster, table, file, "--resend") for _ in range(2)] == [(0, 3)] * 2
