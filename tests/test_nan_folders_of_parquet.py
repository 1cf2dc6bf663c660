"""With --null=nan, a folder such as v=nan/ gives no value, whatever the format of the file in it."""

from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from harness import Cluster
from small_tables import create, create_with, refusal, stored, values
from test_sources import schema


@pytest.mark.parametrize("kind", ["string", "int64"])
@pytest.mark.parametrize(("name", "null"), [("a.csv", "nan"), ("a.parquet", "NULL"), ("a.parquet", "nan")])
def test_a_folder_with_the_null_text_gives_a_parquet_file_no_value(
    cluster: Cluster, tmp_path: Path, kind: str, name: str, null: str
) -> None:
    table, file = create_with(cluster, v=kind), tmp_path / f"v={null}" / name
    file.parent.mkdir()
    if name.endswith(".csv"):
        file.write_text("k,id\n1,1\n")
    else:
        pq.write_table(pa.table({"k": [1], "id": [1]}), file)
    cluster.cli("load", table, file, "--folders=columns", f"--null={null}")
    assert values(cluster, table) == [None]


def test_a_file_whose_folder_was_stored_as_nan_is_not_doubled(cluster: Cluster, tmp_path: Path) -> None:
    table, file = create(cluster, schema("v")), tmp_path / "v=nan" / "a.parquet"
    file.parent.mkdir()
    pq.write_table(pa.table({"k": [1, 1], "item": ["tea", "nan"]}), file)
    flags = ("--folders=columns", "--null=nan")
    cluster.cli("load", table, file, *flags, "--null-folders=keep")
    assert "--null-folders=keep" in refusal(cluster, table, file, *flags)
    assert "2 deleted" in cluster.cli("table", "delete", table, "--rows", file, *flags, "--null-folders=keep").stdout
    for counts in ("2 inserted", "0 inserted"):
        assert counts in cluster.cli("load", table, file, *flags).stdout
    assert sorted((row["item"], row["v"]) for row in stored(cluster, table)) == [("nan", None), ("tea", None)]
