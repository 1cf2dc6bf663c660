"""A row of the day before is no sign that an earlier release has loaded this day's file."""

import datetime
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from harness import Cluster
from small_tables import create, stored


@pytest.mark.parametrize(
    ("second_value", "rule"),
    [(1, "reject"), (0, "reject"), (1, "update")],
)
def test_the_next_day_of_a_series_is_no_old_reading(
    cluster: Cluster, tmp_path: Path, second_value: int, rule: str
) -> None:
    columns = [{"name": name, "type": "timestamp" if name == "at" else "int64"} for name in ("k", "at", "v")]
    table = create(cluster, {"columns": columns, "partition_by": "k", "primary_key": ["k", "at"]})
    for day, value in ((1, 0), (2, second_value)):
        times = [datetime.datetime.fromisoformat(f"2026-01-0{day}T{hour:02}:00") for hour in range(24)]
        rows = pa.table({"k": [1] * 24, "at": times, "v": [value] * 24}, metadata={"org.apache.spark.version": "3.5.0"})
        pq.write_table(rows, tmp_path / "day.parquet", use_deprecated_int96_timestamps=True)
        cluster.cli("load", table, tmp_path / "day.parquet", "--timezone=Europe/Berlin", f"--on-conflict={rule}")
    assert len(stored(cluster, table)) == 48


def load_hours(cluster: Cluster, table: str, file: Path, hours: list[int], *flags: str) -> None:
    times = [datetime.datetime.fromisoformat(f"2026-01-01T{hour:02}:00") for hour in hours]
    rows = pa.table({"k": [1] * len(times), "at": times}, metadata={"org.apache.spark.version": "3.5.0"})
    pq.write_table(rows, file, use_deprecated_int96_timestamps=True)
    cluster.cli("load", table, file, "--timezone=Europe/Berlin", *flags, check=False)


def create_times(cluster: Cluster) -> str:
    columns = [{"name": "k", "type": "int64"}, {"name": "at", "type": "timestamp"}]
    return create(cluster, {"columns": columns, "partition_by": "k", "primary_key": ["k", "at"]})


@pytest.mark.xfail(reason="the table is as an old reading would have left it", raises=AssertionError, strict=True)
def test_a_file_that_repeats_the_hour_before_is_loaded(cluster: Cluster, tmp_path: Path) -> None:
    table = create_times(cluster)
    for hour in (10, 11):
        load_hours(cluster, table, tmp_path / "a.parquet", [hour])
    assert len(stored(cluster, table)) == 2


@pytest.mark.xfail(reason="only all samples together count as proof", raises=AssertionError, strict=True)
def test_old_times_in_a_key_are_seen_though_some_rows_have_gone(cluster: Cluster, tmp_path: Path) -> None:
    table = create_times(cluster)
    load_hours(cluster, table, tmp_path / "a.parquet", [10, 15], "--old-parquet")
    load_hours(cluster, table, tmp_path / "a.parquet", [5, 10, 15])
    assert len(stored(cluster, table)) <= 3


def test_a_series_of_equal_values_may_grow_by_an_hour(cluster: Cluster, tmp_path: Path) -> None:
    table = create_times(cluster)
    for hours in (range(5), range(5, 20), range(5, 21)):
        load_hours(cluster, table, tmp_path / "a.parquet", list(hours))
    assert len(stored(cluster, table)) == 21
