"""The folders of a Parquet file give the values that its writer meant, or the file is refused."""

from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq
from harness import Cluster
from small_tables import create_with, refusal, values


def with_a_file(folder: Path) -> Path:
    folder.mkdir()
    pq.write_table(pa.table({"k": [1], "id": [1]}), folder / "a.parquet")
    return folder


def test_a_decimal_comma_does_not_make_thousands_of_a_folders_number(cluster: Cluster, tmp_path: Path) -> None:
    folder, flags = with_a_file(tmp_path / "v=1.085"), ("--folders=columns", "--decimal-mark=comma")
    assert "may be a decimal one" in refusal(cluster, create_with(cluster, v="decimal(18,3)"), folder, *flags)
    texts = create_with(cluster, v="string")
    cluster.cli("load", texts, folder, *flags)
    assert values(cluster, texts) == ["1.085"]


def test_a_link_does_not_hide_a_columns_folder(cluster: Cluster, tmp_path: Path) -> None:
    (tmp_path / "latest").symlink_to(with_a_file(tmp_path / "v=DE"))
    assert "lies in one" in refusal(cluster, create_with(cluster, v="string"), tmp_path / "latest", "--folders=columns")


def test_a_folder_that_the_path_leaves_gives_no_value(cluster: Cluster, tmp_path: Path) -> None:
    table = create_with(cluster, v="string")
    with_a_file(tmp_path / "other")
    cluster.cli("load", table, with_a_file(tmp_path / "v=DE") / "../other", "--folders=columns")
    assert values(cluster, table) == [None]
