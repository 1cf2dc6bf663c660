"""Open bugs of `load` and `table delete`. Each has a file in journal/bugs."""

import gzip
import os
import shutil
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from harness import Cluster
from small_tables import create, create_with, values
from test_delta_logs import add
from tills import COPY, ROTATED, items, load, schema, write

pytestmark = pytest.mark.xfail(reason="an open bug", raises=AssertionError, strict=True)
IGNORE = "--unknown-columns=ignore"


def test_a_value_may_be_the_name_of_a_column(cluster: Cluster, tmp_path: Path) -> None:
    columns = [{"name": "email", "type": "string"}]
    table = create(cluster, {"columns": columns, "partition_by": "email", "primary_key": ["email"]})
    file = write(tmp_path / "a.csv", "email,channel\na@x.org,phone\nb@x.org,email\n")
    assert cluster.cli("load", table, file, IGNORE, check=False).returncode == 0


def test_a_log_may_be_packed_to_a_reused_name(cluster: Cluster, tmp_path: Path) -> None:
    table, log, packed = create(cluster, schema()), tmp_path / "a.csv", tmp_path / "a.csv.1.gz"
    for day, sales in enumerate(["", "", "1,tea\n"]):
        os.utime(write(log, "k,item\n1,open\n" + sales), (0, 1_700_000_000 + 86_400 * day))
        load(cluster, table, *sorted(tmp_path.glob("a.csv*")), ROTATED, COPY)
        packed.unlink(missing_ok=True)
        packed.write_bytes(gzip.compress(log.read_bytes(), mtime=log.stat().st_mtime))
        shutil.copystat(log, packed)
        log.unlink()
        load(cluster, table, packed, ROTATED, COPY)
    assert items(cluster, table) == ["open"] * 3 + ["tea"]


def with_a_row(folder: Path) -> Path:
    folder.mkdir(parents=True)
    pq.write_table(pa.table({"k": [1], "id": [1]}), folder / "a.parquet")
    return folder


def check_folder_value(cluster: Cluster, kind: str, right: str, *arguments: str | Path) -> None:
    """The load stores the right value, or fails and stores nothing."""
    table = create_with(cluster, v=kind)
    done = cluster.cli("load", table, *arguments, "--folders=columns", check=False)
    assert (done.returncode, [str(value) for value in values(cluster, table)]) in [(0, [right]), (1, [])]


def test_a_folder_with_an_exponent_keeps_its_point(cluster: Cluster, tmp_path: Path) -> None:
    check_folder_value(cluster, "float64", "10.85", with_a_row(tmp_path / "v=1.085E1"), "--decimal-mark=comma")


def test_live_files_lose_no_partition_value(cluster: Cluster, tmp_path: Path) -> None:
    add(tmp_path, "Xq/a.parquet", 1, v="FR")
    check_folder_value(cluster, "string", "FR", tmp_path, "--live-files")


def test_a_link_below_a_folder_loses_no_value(cluster: Cluster, tmp_path: Path) -> None:
    link = tmp_path / "w=1/latest"
    link.symlink_to(with_a_row(tmp_path / "w=1/v=DE"))
    check_folder_value(cluster, "string", "DE", link, IGNORE)
