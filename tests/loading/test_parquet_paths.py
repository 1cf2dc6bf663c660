"""The folders of a Parquet file give the values that its writer meant, or the file is refused."""

from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from harness import Cluster
from small_tables import create_with, refusal, values


def with_a_file(folder: Path) -> Path:
    folder.mkdir(parents=True)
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


@pytest.mark.parametrize("number", ["1.085E1", "1.085e-05", "-1.085e%2B20"])
def test_a_folder_with_an_exponent_keeps_its_point(cluster: Cluster, tmp_path: Path, number: str) -> None:
    table, flags = create_with(cluster, v="float64"), ("--folders=columns", "--decimal-mark=comma")
    assert "may be a decimal one" in refusal(cluster, table, with_a_file(tmp_path / f"v={number}"), *flags)
    cluster.cli("load", table, with_a_file(tmp_path / "v=1.085,5"), *flags)
    assert [float(value) for value in values(cluster, table)] == [1085.5]


def test_the_folder_of_a_text_file_keeps_its_point_too(cluster: Cluster, tmp_path: Path) -> None:
    (tmp_path / "v=1.085").mkdir()
    (tmp_path / "v=1.085/a.csv").write_text("k;id\n1;1\n")
    table = create_with(cluster, v="float64")
    assert "may be a decimal one" in refusal(cluster, table, tmp_path, "--folders=columns", "--decimal-mark=comma")


def test_a_link_below_a_folder_loses_no_value(cluster: Cluster, tmp_path: Path) -> None:
    link, flags = tmp_path / "w=1/latest", ("--folders=columns", "--unknown-columns=ignore")
    link.symlink_to(with_a_file(tmp_path / "w=1/v=DE"))
    table, without_v = create_with(cluster, v="string"), create_with(cluster, w="int64")
    assert "lies in one" in refusal(cluster, table, link, *flags)
    cluster.cli("load", table, link.resolve(), *flags)
    cluster.cli("load", without_v, link, *flags)
    assert (values(cluster, table), values(cluster, without_v, "w")) == (["DE"], [1])
