"""A file is refused on clear evidence that it would be misread, and on no other."""

from decimal import Decimal
from pathlib import Path

import pyarrow as pa
import pytest
from harness import Cluster
from small_tables import create, create_with, propose, refusal, values


def write(path, text):
    path.write_text(text)
    return path


@pytest.mark.parametrize("keys", ["123", "112", "aab"])
def test_a_totals_row_with_an_empty_key_is_refused_by_its_proposed_table(cluster, tmp_path, keys):
    rows = "".join(f"{key},{amount}\n" for key, amount in zip(keys, ("1.50", "2.50", "3.00"), strict=True))
    file = write(tmp_path / "a.csv", f"id,amount\n{rows},7.00\n")
    table = create(cluster, propose(file))
    assert "--totals=keep" in refusal(cluster, table, file)
    assert "4 inserted" in cluster.cli("load", table, file, "--totals=keep").stdout


def test_a_sum_in_a_column_that_often_has_gaps_is_a_row(cluster, tmp_path):
    file = write(tmp_path / "a.csv", "note,amount\n,1.50\ntea,1.50\n,3.00\n")
    assert "3 inserted" in cluster.cli("load", create(cluster, propose(file)), file).stdout


def test_an_address_over_two_lines_is_one_value(cluster, tmp_path):
    address = "Flat 2\n10, 4, High St"
    table = create_with(cluster, v="string")
    cluster.cli("load", table, write(tmp_path / "a.csv", f'k,id,v\n1,0,"{address}"\n'))
    assert values(cluster, table) == [address]
    columns = [{"name": name, "type": "string"} for name in ("name", "address")]
    table = create(cluster, {"columns": columns, "partition_by": "name", "primary_key": ["name"]})
    file = write(tmp_path / "b.csv", 'name,address\nBob,"12 High St\nLondon, UK"\n')
    assert "1 inserted" in cluster.cli("load", table, file).stdout
    assert "--quotes=text" in refusal(cluster, table, write(file, 'name,address\nAnn,"Zum\nEve,27"\n'))


def test_a_value_that_is_its_columns_name_is_told_how_to_pass(cluster, tmp_path):
    columns = [{"name": "word", "type": "string"}]
    table = create(cluster, {"columns": columns, "partition_by": "word", "primary_key": ["word"]})
    assert "put it in quotes" in refusal(cluster, table, write(tmp_path / "a.csv", "word\nthe\nword\n"))
    assert "2 inserted" in cluster.cli("load", table, write(tmp_path / "a.csv", 'word\nthe\n"word"\n')).stdout


@pytest.mark.parametrize(
    ("name", "text", "value"),
    [
        ("a.json", '{"k":1,"id":0,"v":1.25E+3}\n', 1250),
        ("a.json", '{"k":1,"id":0,"v":1.25E+10}\n', 12_500_000_000),
        ("a.csv", "k,id,v\n1,0,1.25E+3\n", 1250),
    ],
)
def test_an_exponent_that_no_spreadsheet_wrote_is_exact(cluster, tmp_path, name, text, value):
    table = create_with(cluster, v="decimal(18,2)")
    cluster.cli("load", table, write(tmp_path / name, text))
    assert values(cluster, table) == [Decimal(value)]


@pytest.mark.parametrize("window_log", [30, 31])
def test_a_long_window_of_zstd_is_no_damage(cluster: Cluster, tmp_path: Path, window_log: int) -> None:
    """A frame without a size, as from a pipe, with one block that is not compressed."""
    text = b"k,id\n1,0\n"
    head = b"\x28\xb5\x2f\xfd\x00" + bytes([(window_log - 10) << 3]) + (len(text) << 3 | 1).to_bytes(3, "little")
    (tmp_path / "a.zst").write_bytes(head + text)
    assert "1 inserted" in cluster.cli("load", create_with(cluster), tmp_path / "a.zst").stdout


def test_zeros_in_place_of_a_zstd_frame_are_damage(cluster, tmp_path):
    (tmp_path / "a.zst").write_bytes(pa.compress(b"k,id\n1,0\n", "zstd", asbytes=True) + bytes(512))
    assert "damaged" in refusal(cluster, create_with(cluster), tmp_path / "a.zst")


def test_a_file_with_a_title_can_be_deleted_as_it_was_loaded(cluster, tmp_path):
    columns = [{"name": "item", "type": "string"}, {"name": "k", "type": "int64"}, {"name": "amount", "type": "int64"}]
    table = create(cluster, {"columns": columns, "partition_by": "item", "primary_key": ["item"]})
    file = write(tmp_path / "a.csv", "Report,,\nitem,k,amount\ntea,1,5\n")
    cluster.cli("load", table, file)
    done = cluster.cli("table", "delete", table, "--rows", file, check=False)
    assert "1 deleted" in done.stdout, done.stderr


def test_an_option_keeps_a_value_that_is_its_columns_name(cluster, tmp_path):
    table = create(
        cluster, {"columns": [{"name": "word", "type": "string"}], "partition_by": "word", "primary_key": ["word"]}
    )
    file = write(tmp_path / "a.csv", "word\nthe\nword\n")
    assert "--headers=keep" in refusal(cluster, table, file)
    assert "2 inserted" in cluster.cli("load", table, file, "--headers=keep").stdout
