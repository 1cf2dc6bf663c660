"""In a table with a key, a file whose keys an earlier release read otherwise is not stored a second time."""

import datetime
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from harness import Cluster
from small_tables import create, stored
from test_sources import write


@pytest.mark.parametrize("in_key", [False, True])
@pytest.mark.parametrize("what", ["spaces", "floats", "times"])
def test_a_key_that_is_now_read_otherwise_doubles_no_row(
    cluster: Cluster, tmp_path: Path, what: str, in_key: bool
) -> None:
    columns = [{"name": name, "type": "int64"} for name in ("k", "n")]
    columns.append({"name": "v", "type": "timestamp" if what == "times" else "string"})
    table = create(cluster, {"columns": columns, "partition_by": "k", "primary_key": ["k", "v" if in_key else "n"]})
    file, as_before, zone = tmp_path / "a.parquet", "--old-parquet", "--timezone=Europe/Berlin"
    if what == "spaces":
        file, as_before = write(tmp_path / "a.csv", '"k", "n", "v"\n1, 1, tea\n1, 2, bun\n'), "--spaces=untrimmed"
    else:
        times = [datetime.datetime.fromisoformat(f"2026-0{month}-01T10:00") for month in (1, 7)]
        values = {"k": [1, 1], "n": [1, 2], "v": times if what == "times" else [100000.0, 200000.0]}
        rows = pa.table(values, metadata={"org.apache.spark.version": "3.5.0"})
        pq.write_table(rows, file, use_deprecated_int96_timestamps=True)
    cluster.cli("load", table, file, zone, as_before)  # As b4b186c read it unasked.
    cluster.cli("load", table, file, zone, check=False)
    assert len(stored(cluster, table)) == 2
