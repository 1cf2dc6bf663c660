"""Open bugs of `load` and `table delete`. Each has a file in journal/bugs."""

import subprocess
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from conftest import StartCluster
from harness import Cluster
from small_tables import create, create_with, values
from test_delta_logs import IN_BERLIN, commit, load_without_the_logged_zone
from test_late_pieces import FIRST, run_through
from test_loads_after_a_rescue import rescue_without_loss
from test_racing_loads import before
from tills import change, count, erase, load, schema, write

pytestmark = pytest.mark.xfail(reason="an open bug", raises=AssertionError, strict=True)
IGNORE = "--unknown-columns=ignore"


def test_a_value_may_be_the_name_of_a_column(cluster: Cluster, tmp_path: Path) -> None:
    columns = [{"name": "email", "type": "string"}]
    table = create(cluster, {"columns": columns, "partition_by": "email", "primary_key": ["email"]})
    file = write(tmp_path / "a.csv", "email,channel\na@x.org,phone\nb@x.org,email\n")
    assert cluster.cli("load", table, file, IGNORE, check=False).returncode == 0


def test_a_row_may_have_the_names_in_another_order(cluster: Cluster, tmp_path: Path) -> None:
    columns = [{"name": "r", "type": "string"}, *({"name": name, "type": "int64"} for name in "12")]
    table = create(cluster, {"columns": columns, "partition_by": "r", "primary_key": ["r"]})
    assert cluster.cli("load", table, write(tmp_path / "a.csv", "r,1,2\nR,2,1\n"), check=False).returncode == 0


def test_a_lost_record_of_a_replacing_load_brings_no_erased_row_back(
    start_cluster: StartCluster, tmp_path: Path
) -> None:
    table, file = create_with(cluster := start_cluster()), write(tmp_path / "a.csv", "k,id\n1,1\n2,2\n")
    load(cluster, table, file, "--on-conflict=replace")
    erase(cluster, table, 1)
    rescue_without_loss(cluster, table)
    cluster.cli("source", "forget", table, file)  # As if the rescue had lost it.
    cluster.cli("load", table, file, check=False)
    assert count(cluster, table) == 1


def test_a_lost_record_is_found_after_all_its_rows_were_updated(start_cluster: StartCluster, tmp_path: Path) -> None:
    table, file = create(cluster := start_cluster(), schema()), write(tmp_path / "a.csv", "k,item\n1,tea\n")
    load(cluster, table, file)
    change(cluster, table, 1, "update")
    rescue_without_loss(cluster, table)
    cluster.cli("source", "forget", table, file)  # As if the rescue had lost it.
    cluster.cli("load", table, file, check=False)
    assert count(cluster, table) == 1


def test_lost_values_are_not_called_stored(start_cluster: StartCluster, tmp_path: Path) -> None:
    table, file = create_with(cluster := start_cluster(), v="int64"), write(tmp_path / "a.csv", "k,id,v\n1,1,2\n")
    load(cluster, table, file, "--on-conflict=replace")
    erase(cluster, table, 1)
    cluster.insert(table, [{"k": 1, "id": 1, "v": 1}])  # As if the rescue had put the row back.
    rescue_without_loss(cluster, table)
    assert cluster.cli("load", table, file, check=False).returncode == 1


def test_no_load_of_rows_with_keys_starts_during_their_deletion(cluster: Cluster, tmp_path: Path) -> None:
    table, file = create_with(cluster, v="int64"), write(tmp_path / "a.csv", FIRST)
    load(cluster, table, file)
    loads: list[subprocess.CompletedProcess[str]] = []
    rival = before("/deletions?", 0, lambda: loads.append(cluster.cli("load", table, file, check=False)))
    run_through(cluster, lambda _method, path, _body: rival(path), "table", "delete", table, "--rows", file)
    assert loads[0].returncode == 1


def test_a_new_delta_file_loads_after_an_old_one_has_expired(cluster: Cluster, tmp_path: Path) -> None:
    def append(name: str, key: int) -> Path:
        pq.write_table(pa.table({"k": [key], "item": ["tea"]}), tmp_path / name)
        commit(tmp_path, add={"path": name})
        return tmp_path / name

    load(cluster, table := create(cluster, schema()), append("monday.parquet", 1), "--live-files")
    commit(tmp_path, remove={"path": "monday.parquet"})
    cluster.cli("load", table, append("tuesday.parquet", 2), "--live-files", check=False)
    assert count(cluster, table) == 2


def test_a_round_float_gains_no_digits(cluster: Cluster, tmp_path: Path) -> None:
    table, file = create_with(cluster, v="int64"), tmp_path / "a.parquet"
    pq.write_table(pa.table({"k": [1], "v": pa.array([3e10], pa.float32())}), file)
    cluster.cli("load", table, file)
    assert values(cluster, table) == [3 * 10**10]


def test_a_moved_file_does_not_get_other_keys(cluster: Cluster, tmp_path: Path) -> None:
    table = load_without_the_logged_zone(cluster, tmp_path / "old")
    cluster.cli("load", table, (tmp_path / "old").rename(tmp_path / "new"), *IN_BERLIN, check=False)
    assert count(cluster, table) == 1
