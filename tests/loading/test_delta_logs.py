"""A file of a Delta table is taken only if it means the same without its log."""

import json
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq
from harness import Cluster, eventually
from servers import following
from small_tables import create_with, refusal, values


def commit(root: Path, **action: object) -> None:
    log = root / "_delta_log"
    log.mkdir(exist_ok=True)
    (log / f"{len(list(log.iterdir())):020}.json").write_text(json.dumps(action))


def add(root: Path, name: str, row: int, **partition: str) -> None:
    commit(root, add={"path": name, "partitionValues": partition})
    pq.write_table(pa.table({"k": [1], "id": [row]}), root / ".new")
    (root / name).parent.mkdir(exist_ok=True)
    (root / ".new").rename(root / name)


def test_mapped_columns_are_refused(cluster: Cluster, tmp_path: Path) -> None:
    add(tmp_path, "a.parquet", 1)
    commit(tmp_path, metaData={"configuration": {"delta.columnMapping.mode": "name"}})
    assert "column names" in refusal(cluster, create_with(cluster), tmp_path)


def test_a_partition_value_must_be_in_the_path(cluster: Cluster, tmp_path: Path) -> None:
    table = create_with(cluster, v="string")
    add(tmp_path, "v=DE/a.parquet", 1, v="DE")
    cluster.cli("load", table, tmp_path, "--folders=columns")
    add(tmp_path, "Xq/b.parquet", 2, v="FR")
    assert "partition values" in refusal(cluster, table, tmp_path, "--folders=columns")
    assert values(cluster, table) == ["DE"]


def test_a_follower_takes_later_commits(cluster: Cluster, tmp_path: Path) -> None:
    table = create_with(cluster)
    add(tmp_path, "a.parquet", 1)
    with following(cluster, table, tmp_path):
        eventually(lambda: values(cluster, table, "id") == [1], "the first file")
        add(tmp_path, "b.parquet", 2)
        eventually(lambda: values(cluster, table, "id") == [1, 2], "the second file")
