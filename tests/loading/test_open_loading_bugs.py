"""Open bugs of `load` and `table delete`. Each has a file in journal/bugs."""

import shutil
import subprocess
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from conftest import StartCluster
from harness import Cluster, eventually, tallyhost
from servers import catches_up, following
from small_tables import create, create_with, stored, values
from test_delta_logs import commit
from test_each_row_once import load_cut_short
from test_late_pieces import FIRST, SECOND, late_piece, run_through
from test_loads_after_a_rescue import ROWS, lose_rows
from test_racing_loads import before
from tills import count, erase, load, schema, sources, write

pytestmark = pytest.mark.xfail(reason="an open bug", raises=AssertionError, strict=True)
IGNORE = "--unknown-columns=ignore"
UNSAMPLED = range(194, 198)  # Keys of rows by which no load looks for a lost record.


def test_a_value_may_be_the_name_of_a_column(cluster: Cluster, tmp_path: Path) -> None:
    columns = [{"name": "email", "type": "string"}]
    table = create(cluster, {"columns": columns, "partition_by": "email", "primary_key": ["email"]})
    file = write(tmp_path / "a.csv", "email,channel\na@x.org,phone\nb@x.org,email\n")
    assert cluster.cli("load", table, file, IGNORE, check=False).returncode == 0


def test_a_row_may_have_the_names_in_another_order(cluster: Cluster, tmp_path: Path) -> None:
    columns = [{"name": "r", "type": "string"}, *({"name": name, "type": "int64"} for name in "12")]
    table = create(cluster, {"columns": columns, "partition_by": "r", "primary_key": ["r"]})
    assert cluster.cli("load", table, write(tmp_path / "a.csv", "r,1,2\nR,2,1\n"), check=False).returncode == 0


def test_a_file_takes_no_equal_row_of_a_body_for_its_own(start_cluster: StartCluster, tmp_path: Path) -> None:
    cluster = start_cluster()
    cluster.insert(table := create(cluster, schema()), [{"k": 1, "item": "tea"}])
    cluster.cli("table", "purge", table)  # It waits for every replica.
    cluster.kill(2, 3)
    eventually(lambda: cluster.cli("declare-lost", 2, 3, "--yes", check=False).returncode == 0)
    file = write(tmp_path / "a.csv", "k,item\n1,tea\n1,bun\n2,jam\n")
    assert cluster.cli("load", table, file, "--resend", check=False).returncode or count(cluster, table) == 4


def table_without_its_record(cluster: Cluster, file: Path, has_key: bool = False) -> str:
    return next(table for table in lose_rows(cluster, file, has_key) if not sources(cluster, table))


def test_a_keyed_file_whose_record_was_lost_brings_no_erased_row_back(
    start_cluster: StartCluster, tmp_path: Path
) -> None:
    cluster, file = start_cluster(nodes=5, partitions=10), tmp_path / "a.csv"
    table = table_without_its_record(cluster, file, has_key=True)
    erase(cluster, table, key := next(key for key in range(ROWS) if stored(cluster, table, key)))
    cluster.cli("load", table, file, check=False)
    assert not stored(cluster, table, key)


def test_a_lost_record_is_found_by_any_row(start_cluster: StartCluster, tmp_path: Path) -> None:
    cluster, file = start_cluster(nodes=5, partitions=10), tmp_path / "a.csv"
    table = table_without_its_record(cluster, file)
    for key in set(range(ROWS)) - set(UNSAMPLED):
        erase(cluster, table, key)
    cluster.cli("load", table, file, check=False)
    assert count(cluster, table) <= ROWS


def test_a_follower_doubles_no_fresh_copy_of_a_file_whose_record_was_lost(
    start_cluster: StartCluster, tmp_path: Path
) -> None:
    cluster, file = start_cluster(nodes=5, partitions=10), tmp_path / "a.csv"
    table = table_without_its_record(cluster, file)
    folder = write(tmp_path / "folder/b.csv", "k,item\n1,bun\n").parent
    with following(cluster, table, folder) as follower:
        catches_up(cluster, table, follower)
        shutil.copy(file, folder)
        catches_up(cluster, table, follower)
    assert count(cluster, table) <= ROWS + 1


def test_finishing_a_load_after_a_rescue_brings_no_erased_row_back(start_cluster: StartCluster, tmp_path: Path) -> None:
    cluster, file = start_cluster(), write(tmp_path / "a.csv", "k,id\n1,1\n2,2\n")
    load_cut_short(cluster, table := create_with(cluster), file)
    erase(cluster, table, 1)
    cluster.cli("table", "purge", table)  # It waits for every replica.
    cluster.kill(2, 3)
    eventually(lambda: cluster.cli("declare-lost", 2, 3, "--yes", check=False).returncode == 0)
    cluster.cli("load", table, file, check=False)
    assert not stored(cluster, table)


def test_no_load_of_rows_with_keys_starts_during_their_deletion(cluster: Cluster, tmp_path: Path) -> None:
    table, file = create_with(cluster, v="int64"), write(tmp_path / "a.csv", FIRST)
    load(cluster, table, file)
    loads: list[subprocess.CompletedProcess[str]] = []
    rival = before("/deletions?", 0, lambda: loads.append(cluster.cli("load", table, file, check=False)))
    run_through(cluster, lambda _method, path, _body: rival(path), "table", "delete", table, "--rows", file)
    assert loads[0].returncode == 1


def test_a_late_piece_of_a_pipe_does_not_undo_the_next_load(cluster: Cluster) -> None:
    table = create_with(cluster, v="int64")
    words = "load", table, "-", "--format=csv", "--on-conflict=replace"
    arrive = late_piece(cluster, *words, piped=FIRST)
    tallyhost(*words, "--dir", cluster.dir, input=SECOND)
    arrive()
    assert values(cluster, table) == [2]


def test_a_new_delta_file_loads_after_an_old_one_has_expired(cluster: Cluster, tmp_path: Path) -> None:
    def append(name: str, key: int) -> Path:
        pq.write_table(pa.table({"k": [key], "item": ["tea"]}), tmp_path / name)
        commit(tmp_path, add={"path": name})
        return tmp_path / name

    load(cluster, table := create(cluster, schema()), append("monday.parquet", 1), "--live-files")
    commit(tmp_path, remove={"path": "monday.parquet"})
    cluster.cli("load", table, append("tuesday.parquet", 2), "--live-files", check=False)
    assert count(cluster, table) == 2
