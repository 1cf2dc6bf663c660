"""Open bugs of `load` and `table delete`. Each has a file in journal/bugs."""

import gzip
import os
import shutil
from pathlib import Path

import pytest
from harness import Cluster
from small_tables import create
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
