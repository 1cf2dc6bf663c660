"""Text files lose no row and change no value, wherever `load` cuts them and under the schema that it proposes."""

import bz2
import gzip
import io
import lzma
import random
import tarfile
import zlib
from decimal import Decimal

import pyarrow as pa
import pytest
from harness import tallyhost
from small_tables import create, create_with, propose, refusal, stored, types_of, values

# Rows of this many bytes fill one of the pieces that `load` sends.
WIDE, PIECE_ROWS = 4000, 2100
PAD = "x" * WIDE


def write(path, lines):
    path.write_text("".join(f"{line}\n" for line in lines))
    return path


def test_L5_a_file_without_a_key_keeps_every_row(cluster, tmp_path):
    lines = ["till,product,Row", "4,soap,1", "4,soap,1", "4,rice,3", "4,soap,1"]
    file = write(tmp_path / "monday.csv", lines)
    table = create(cluster, propose(file))
    assert "4 inserted" in cluster.cli("load", table, file).stdout
    again = tmp_path / "monday.csv.gz"
    again.write_bytes(gzip.compress("\r\n\r\n".join(["Sales", *lines]).replace(",", ";").encode()))
    assert "0 inserted, 4 already there" in cluster.cli("load", table, again).stdout
    assert "1 inserted, 4 already" in cluster.cli("load", table, write(file, [*lines, "4,soap,1"])).stdout
    # Another file, with equal rows in equal places.
    file = write(tmp_path / "tuesday.csv", [lines[0], "4,salt,1", *lines[2:]])
    assert "4 inserted" in cluster.cli("load", table, file).stdout
    assert len(stored(cluster, table, 4)) == 9
    assert "4 deleted" in cluster.cli("table", "delete", table, "--rows", file).stdout


def test_L5_row_numbers_do_not_depend_on_the_pieces(cluster, tmp_path):
    # The ids are unique in the first piece, and the file ends as it starts.
    lines = ["order_id,pad", *(f"{n % (2 * PIECE_ROWS)},{PAD}" for n in range(2 * PIECE_ROWS + 50))]
    file = write(tmp_path / "big.csv", lines)
    table = create(cluster, propose(file))
    # A bad row stores none after it, so that mending it repeats none.
    assert "line 2500" in refusal(cluster, table, write(tmp_path / "bad.csv", [*lines[:2499], "x,y", *lines[2499:]]))
    cluster.cli("load", table, file)
    # The same rows with more bytes are cut at other places.
    write(file, [f"{line},{' ' * 1000}" for line in lines])
    assert f"0 inserted, {len(lines) - 1} already" in cluster.cli("load", table, file, "--resend").stdout
    assert sorted(row["_row"] for row in stored(cluster, table, 7)) == [8, 2 * PIECE_ROWS + 8]


@pytest.mark.parametrize(
    "texts",
    [
        ["10.200.100.250", "172.116.254.101"],
        ["555 123 456", "555 987 654"],
        ["101,102,103", "7"],
        ["12E3", "7"],
        ["(12)", "(7)"],
        ["00.5", "1.5"],
        ["NO", "NO"],
        ["10.11.12", "11.11.12"],
        ["123456789012345678901", "7"],
        ["0.12345678901234567890123", "1.5"],
    ],
    ids=lambda texts: texts[0],
)
def test_F5_text_that_looks_like_a_value_stays_text(tmp_path, texts):
    file = write(tmp_path / "a.tsv", ["id\tv", *(f"{n}\t{text}" for n, text in enumerate(texts))])
    assert types_of(propose(file))["v"] == "string"


def test_F5_the_proposal_fits_rows_beyond_the_first_piece(cluster, tmp_path):
    early = (f"1,{n},{n},1.5,0.5,5,{PAD}" for n in range(PIECE_ROWS + 100))
    late = '1,-1,"007",1234567890.12345678,1e-30,,'
    file = write(tmp_path / "a.csv", ["k,id,code,price,rate,count,pad", *early, late])
    table = create(cluster, {**propose(file), "partition_by": "k", "primary_key": ["k", "id"]})
    cluster.cli("load", table, file)
    last = next(row for row in stored(cluster, table) if row["id"] == -1)
    expected = ["007", Decimal("1234567890.12345678"), Decimal("1e-30"), None]
    assert [last[name] for name in ("code", "price", "rate", "count")] == expected


def test_F5_a_row_is_not_taken_for_the_header(tmp_path):
    file = write(tmp_path / "a.csv", ["name,age", "1,Ann,31", "2,Bo,45", "3,Cy,27"])
    assert "line 2: the header has 2 fields" in tallyhost("load", "--propose-schema", file, check=False).stderr


@pytest.mark.parametrize("negative", ["-5", "\u22125", "(5)", "5-"])
def test_a_column_of_numbers_may_spell_its_signs_in_any_way(tmp_path, negative):
    assert types_of(propose(write(tmp_path / "a.csv", ["id,v", "1,7", f"2,{negative}"])))["v"] == "int64"


def test_F5_json_strings_stay_text_and_all_files_count(tmp_path):
    first = write(tmp_path / "a.ndjson", ['{"id": 1, "zip": "12345", "n": 1}'])
    second = write(tmp_path / "b.ndjson", ['{"id": 1, "zip": "54321", "n": 1.5}'])
    assert types_of(propose(first)) == {"id": "int64", "zip": "string", "n": "int64"}
    both = propose(first, second)
    assert types_of(both)["n"] == "decimal(18,2)" and "_row" in both["primary_key"]


@pytest.mark.parametrize("delimiter", ["\t", ";"], ids=["tab", "semicolon"])
@pytest.mark.parametrize("telling", ["12,5", "12.5", "12"])
@pytest.mark.parametrize("doubt_first", [False, True])
def test_F6_the_outcome_does_not_depend_on_the_pieces(cluster, tmp_path, delimiter, telling, doubt_first):
    ends = ["1.250", telling] if doubt_first else [telling, "1.250"]
    refused = telling == "12,5" or (telling == "12" and delimiter == ";")
    for between in (1, PIECE_ROWS + 100):
        rows = [("k", "id", "v", "pad"), (1, 0, ends[0], ""), *((2, n, 3, PAD) for n in range(between))]
        file = write(tmp_path / "a.txt", (delimiter.join(map(str, row)) for row in [*rows, (1, 1, ends[1], "")]))
        table = create_with(cluster, v="decimal(12,3)", pad="string")
        if refused:
            line = 2 if doubt_first else between + 3
            assert f"line {line}, column v: '1.250' could have a decimal point" in refusal(cluster, table, file)
            assert Decimal("1.25") not in values(cluster, table)
        else:
            assert f"{between + 2} inserted" in cluster.cli("load", table, file).stdout
            assert values(cluster, table) == [Decimal(text) for text in ends]


def test_F6_a_row_longer_than_a_piece_is_not_cut(cluster, tmp_path):
    file = write(tmp_path / "a.csv", ["k,id,pad", "1,0," + "x" * 30_000_000, "1,1,"])
    table = create_with(cluster)
    assert "line 2: a row may have up to" in refusal(cluster, table, file, "--unknown-columns=ignore")
    assert stored(cluster, table) == []


@pytest.mark.parametrize("delimiter", ["\t", "|"], ids=["tab", "pipe"])
def test_F7_a_stray_quote_does_not_swallow_rows(cluster, tmp_path, delimiter):
    texts = ['"Yes, she said', "nothing", 'a nail of 2"']
    file = write(
        tmp_path / "a.txt", (delimiter.join(row) for row in zip("k111", ["id", *"012"], ["v", *texts], strict=True))
    )
    table = create_with(cluster, v="string")
    message = refusal(cluster, table, file)
    assert "line 2: a quote opens here and closes on line 4" in message and "--quotes=text" in message
    cluster.cli("load", table, file, "--quotes=text")
    assert values(cluster, table) == texts
    assert "1 inserted" in cluster.cli("load", create_with(cluster, v="string"), file, "--quotes=enclose").stdout


def tar(content):
    packed = io.BytesIO()
    with tarfile.open(fileobj=packed, mode="w:gz") as archive:
        member = tarfile.TarInfo("a.csv")
        member.size = len(content)
        archive.addfile(member, io.BytesIO(content))
    return packed.getvalue()


TEXT = "k,id,größe\n1,0,XL\n"
UNREADABLE = {
    "the header is not UTF-8": TEXT.encode("cp1252"),
    "UTF-16": TEXT.encode("utf-16-le"),
    "UTF-32": TEXT.encode("utf-32"),
    "bzip2": bz2.compress(TEXT.encode()),
    "xz": lzma.compress(TEXT.encode()),
    "lz4": pa.compress(TEXT.encode(), "lz4", asbytes=True),
    "zlib": zlib.compress(TEXT.encode()),
    "tar archive": tar(TEXT.encode()),
    "compressed": random.Random(1).randbytes(500),
}


@pytest.mark.parametrize("cause", UNREADABLE)
def test_F8_the_encoding_or_packing_is_named(cluster, tmp_path, cause):
    file = tmp_path / "a.csv"
    file.write_bytes(UNREADABLE[cause])
    table = create_with(cluster, größe="string")
    assert cause in refusal(cluster, table, file, "--unknown-columns=ignore").removeprefix(f"tallyhost: {file}")
    assert cause in cluster.cli("load", "--propose-schema", file, check=False).stderr


def test_F9_a_row_of_empty_texts_is_kept(cluster, tmp_path):
    columns = [{"name": name, "type": "string"} for name in "ab"]
    table = create(cluster, {"columns": columns, "partition_by": "a", "primary_key": ["a"]})
    file = write(tmp_path / "a.csv", ["a,b", '"",""', ",", "x,y"])
    assert "2 inserted" in cluster.cli("load", table, file).stdout
    assert "2 inserted" in cluster.cli("load", create(cluster, propose(file)), file).stdout


def test_F9_a_count_in_a_finer_unit_is_refused(cluster, tmp_path):
    file = write(tmp_path / "a.csv", ["k,id,v", "1,0,1700000000000"])
    assert "--epoch=ms" in refusal(cluster, create_with(cluster, v="timestamp"), file, "--epoch=s")


def test_F9_years_of_two_digits_have_an_option(cluster, tmp_path):
    file = write(tmp_path / "a.csv", ["k,id,v", "1,0,17-Nov-49", "1,1,2-Jan-50"])
    table = create_with(cluster, v="timestamp")
    assert "--century-start=1950" in refusal(cluster, table, file)
    cluster.cli("load", table, file, "--century-start=1950")
    assert values(cluster, table) == ["2049-11-17T00:00:00Z", "1950-01-02T00:00:00Z"]
