"""A Delta table's log says which columns its files have and what they mean, and pandas' metadata may add one."""

import datetime
import json
import struct
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from deltalake import DeltaTable, write_deltalake
from harness import Cluster
from small_tables import create_with, propose, refusal, types_of, values
from test_delta_mirrors import clean_the_log


def test_the_log_names_the_columns_and_their_clocks(cluster: Cluster, tmp_path: Path) -> None:
    noon = datetime.datetime.fromisoformat("2026-07-01T12:00")
    local, instant = (pa.array([noon], pa.timestamp("us", zone)) for zone in (None, "UTC"))
    write_deltalake(tmp_path, pa.table({"k": [1], "id": [1], "seen": instant, "booked": local}))
    (file,) = tmp_path.glob("*.parquet")
    pq.write_table(pa.table({"_row-id": [0], "k": [1], "id": [1], "seen": local, "booked": instant, "v": [5]}), file)
    table = create_with(cluster, seen="timestamp", booked="timestamp", v="int64")
    cluster.cli("load", table, tmp_path, "--timezone=Europe/Paris")
    assert [values(cluster, table, column)[0][11:13] for column in ("seen", "booked")] == ["12", "10"]
    assert values(cluster, table) == [None]


def test_a_partition_has_the_value_that_a_file_would(cluster: Cluster, tmp_path: Path) -> None:
    texts = ["__HIVE_DEFAULT_PARTITION__", None]
    rows = pa.table({"k": [1, 1], "id": [1, 2], "v": texts, "rate": pa.array([0.1, 0.5], pa.float32())})
    write_deltalake(tmp_path, rows, partition_by=["v", "rate"])
    table = create_with(cluster, v="string", rate="float64")
    cluster.cli("load", table, tmp_path)
    assert values(cluster, table) == texts
    assert float(values(cluster, table, "rate")[0]) == struct.unpack("f", struct.pack("f", 0.1))[0]


def test_a_later_protocol_is_refused(cluster: Cluster, tmp_path: Path) -> None:
    write_deltalake(tmp_path, pa.table({"k": [1], "id": [1]}))
    (tmp_path / "_delta_log" / f"{1:020}.json").write_text(json.dumps({"protocol": {"minReaderVersion": 4}}))
    assert "version 4" in refusal(cluster, create_with(cluster), tmp_path)


def test_a_restore_that_the_log_has_lost_erases_no_row(cluster: Cluster, tmp_path: Path) -> None:
    table = create_with(cluster, v="int64")
    for number in 1, 2, 3:
        write_deltalake(tmp_path, pa.table({"k": [1], "id": [number]}), mode="append")
    cluster.cli("load", table, tmp_path)
    DeltaTable(tmp_path).restore(0)
    write_deltalake(tmp_path, pa.table({"k": [1], "id": [4]}), mode="append")
    clean_the_log(tmp_path)
    assert "--copy-again" in refusal(cluster, table, tmp_path)
    assert values(cluster, table, "id") == [1, 2, 3]


@pytest.mark.parametrize("years", [range(2024, 2027), range(9000, 0, -2)], ids=str)
def test_an_index_of_pandas_is_a_column(cluster: Cluster, tmp_path: Path, years: range) -> None:
    index = {"kind": "range", "name": "v", "start": years.start, "stop": years.stop, "step": years.step}
    rows = pa.table({"k": [1] * len(years), "id": range(len(years))})
    file = tmp_path / "budgets.parquet"
    pq.write_table(rows.replace_schema_metadata({"pandas": json.dumps({"index_columns": [index]})}), file)
    table = create_with(cluster, v="int64")
    cluster.cli("load", table, file)
    assert values(cluster, table) == list(years)
    assert "v" in types_of(propose(file))
    cluster.cli("load", create_with(cluster), file)


def test_a_piece_of_a_frame_lacks_its_index(cluster: Cluster, tmp_path: Path) -> None:
    index = {"kind": "range", "name": "v", "start": 2024, "stop": 2028, "step": 1}
    rows, file = pa.table({"k": [1, 1], "id": [1, 2]}), tmp_path / "piece.parquet"
    pq.write_table(rows.replace_schema_metadata({"pandas": json.dumps({"index_columns": [index]})}), file)
    assert "index=True" in refusal(cluster, create_with(cluster, v="int64"), file)
    assert "v" not in types_of(propose(file))
    cluster.cli("load", create_with(cluster), file)
