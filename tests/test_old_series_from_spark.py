"""A regular series that a release before 0.3.0 loaded is not stored again under other times."""

import datetime
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from harness import Cluster
from small_tables import create, stored


@pytest.mark.parametrize("rule", ["skip", "replace", "update"])
@pytest.mark.parametrize("zone", ["America/New_York", "Europe/Berlin"])
@pytest.mark.parametrize("step_h", [7, 1])
def test_an_untouched_series_of_an_earlier_release_is_not_stored_again(
    cluster: Cluster, tmp_path: Path, step_h: int, zone: str, rule: str
) -> None:
    """Seven hours divide neither offset, so no time of that file is another's under the old reading."""
    columns = [{"name": name, "type": "timestamp" if name == "at" else "int64"} for name in ("k", "at", "v")]
    table = create(cluster, {"columns": columns, "partition_by": "k", "primary_key": ["k", "at"]})
    start, file = datetime.datetime.fromisoformat("2026-01-01T00:00"), tmp_path / "day.parquet"
    times = [start + datetime.timedelta(hours=step_h * n) for n in range(24)]
    rows = pa.table({"k": [1] * 24, "at": times, "v": range(24)}, metadata={"org.apache.spark.version": "3.5.0"})
    pq.write_table(rows, file, use_deprecated_int96_timestamps=True)
    flags = (f"--timezone={zone}", f"--on-conflict={rule}")
    cluster.cli("load", table, file, *flags, "--old-parquet")
    again = cluster.cli("load", table, file, *flags, check=False)
    assert sorted(row["v"] for row in stored(cluster, table)) == list(range(24)), again.stdout
