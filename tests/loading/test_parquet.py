"""Every kind of flat Parquet file loads exactly, or is refused by name."""

import datetime
import random
import struct
import uuid
from decimal import Decimal
from pathlib import Path

import duckdb
import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from harness import Cluster
from small_tables import create, create_with, propose, refusal, stored, types_of, values

ROWS = 5000  # More than one of the converter's batches.
KEYS = {"partition_by": "k", "primary_key": ["k", "id"]}


def write(path, options=None, **columns):
    rows = len(next(iter(columns.values())))
    pq.write_table(pa.table({"k": [1] * rows, "id": range(rows), **columns}), path, **options or {})
    return path


def drawn_columns(seed):
    """By name: the array with its extremes, random values and nulls, and the type that is proposed for it."""
    draw = random.Random(seed)

    def column(kind, extremes, one):
        return pa.array(
            [*extremes, *(one() if draw.random() < 0.9 else None for _ in range(ROWS - len(extremes)))], kind
        )

    def between(kind, low, high, convert=lambda n: n):
        return column(kind, [convert(low), convert(high)], lambda: convert(draw.randint(low, high)))

    def decimals(kind, digits):
        def one(unscaled):
            return Decimal(f"{unscaled}e-{kind.scale}")

        return column(
            kind, map_all(one, 1 - 10**digits, 10**digits - 1, 0, -1), lambda: one(draw.randrange(10**digits))
        )

    def floats(kind, code):
        limits = np.finfo(code)
        drawn = np.frombuffer(draw.randbytes(ROWS * limits.bits // 8), code).copy()
        drawn[:4] = [limits.max, limits.smallest_subnormal, -0.0, 0.1]
        return pa.array(drawn, kind, mask=~np.isfinite(drawn))

    def texts(kind):
        return column(kind, ["", "NULL", "007", " 1,250 ", 'é"\\\n\t😀'], lambda: str(draw.random()))

    first_s, last_s = -62135596800, 253402300799
    columns = {
        f"i{bits}": (between(f"int{bits}", -(2 ** (bits - 1)), 2 ** (bits - 1) - 1), "int32") for bits in (8, 16, 32)
    }
    return columns | {
        "i64": (between("int64", -(2**63), 2**63 - 1), "int64"),
        "u8": (between("uint8", 0, 255), "int32"),
        "u16": (between("uint16", 0, 2**16 - 1), "int32"),
        "u32": (between("uint32", 0, 2**32 - 1), "int64"),
        "u63": (between("uint64", 0, 2**63 - 1), "int64"),
        "u64": (between("uint64", 0, 2**64 - 1), "string"),
        "flag": (between("bool", 0, 1, bool), "bool"),
        "f16": (floats(pa.float16(), "f2"), "float64"),
        "f32": (floats(pa.float32(), "f4"), "float64"),
        "f64": (floats(pa.float64(), "f8"), "float64"),
        "d32": (decimals(pa.decimal32(9, 3), 9), "decimal(9,3)"),
        "d64": (decimals(pa.decimal64(18, 18), 18), "decimal(18,18)"),
        "d128": (decimals(pa.decimal128(18, 0), 18), "decimal(18,0)"),
        "roomy": (decimals(pa.decimal128(38, 10), 18), "decimal(18,10)"),
        "d256": (decimals(pa.decimal256(60, 4), 60), "string"),
        "day": (between(pa.date32(), first_s // 86400, last_s // 86400), "timestamp"),
        "ms": (between(pa.timestamp("ms", "UTC"), first_s * 1000, last_s * 1000), "timestamp"),
        "us": (between(pa.timestamp("us"), first_s * 10**6, last_s * 10**6), "timestamp"),
        "ns": (between(pa.timestamp("ns", "UTC"), -(10**15), 10**15, lambda n: n * 1000), "timestamp"),
        "clock": (between(pa.time64("us"), 0, 86400 * 10**6 - 1), "string"),
        "text": (texts(pa.string()), "string"),
        "long_text": (texts(pa.large_string()), "string"),
        "words": (texts(pa.string()).dictionary_encode(), "string"),
        "old_text": (texts(pa.string()).cast(pa.binary()), "string"),
        "document": (pa.array(['{"a": [1]}'] * ROWS, pa.json_()), "string"),
        "guid": (column(pa.binary(16), [bytes(16)], lambda: draw.randbytes(16)).cast(pa.uuid()), "string"),
        "nothing": (pa.nulls(ROWS), "string"),
    }


def map_all(function, *items):
    return [function(item) for item in items]


def same(got, value):
    """Whether a stored value is the one that pyarrow or DuckDB reads."""
    if got is None or value is None:
        return got is value
    if isinstance(value, datetime.datetime):
        return datetime.datetime.fromisoformat(got) == value.replace(tzinfo=value.tzinfo or datetime.UTC)
    if isinstance(value, datetime.date):
        return got == f"{value.isoformat()}T00:00:00Z"
    if isinstance(value, datetime.time):
        return datetime.time.fromisoformat(got) == value
    if isinstance(value, float):
        return struct.pack("d", float(got)) == struct.pack("d", value)
    if isinstance(value, bytes):
        return got.encode() == value
    return Decimal(got) == value if isinstance(value, int | Decimal) else got == str(value)


def check_loads_exactly(cluster, file, columns):
    table = create(cluster, propose(file) | KEYS)
    cluster.cli("load", table, file, "--timezone=UTC")
    rows = sorted(stored(cluster, table), key=lambda row: row["id"])
    for name, expected in columns.items():
        wrong = [(row[name], value) for row, value in zip(rows, expected, strict=True) if not same(row[name], value)]
        assert not wrong[:3], name


PLAIN = {"use_dictionary": False}
SPLIT = dict.fromkeys(["i32", "i64", "f16", "f32", "f64", "d128"], "BYTE_STREAM_SPLIT")
DELTAS = dict.fromkeys(["i8", "i64", "u64", "us"], "DELTA_BINARY_PACKED") | {
    "text": "DELTA_BYTE_ARRAY",
    "d256": "DELTA_BYTE_ARRAY",
    "old_text": "DELTA_LENGTH_BYTE_ARRAY",
    "flag": "RLE",
}
LAYOUTS = {
    "dictionary, snappy": {},
    "plain, no codec, no Arrow schema": PLAIN | {"compression": "none", "store_schema": False},
    "deltas, gzip, page v2": PLAIN | {"column_encoding": DELTAS, "compression": "gzip", "data_page_version": "2.0"},
    "split, zstd, checksums": PLAIN | {"column_encoding": SPLIT, "compression": "zstd", "write_page_checksum": True},
    "small groups, brotli": {"row_group_size": 777, "data_page_size": 100, "compression": "brotli"},
    "integer decimals, lz4": {"store_decimal_as_integer": True, "compression": "lz4", "write_page_index": True},
    "int96": {"use_deprecated_int96_timestamps": True, "row_group_size": 3000},
}


@pytest.mark.parametrize("layout", LAYOUTS)
def test_every_type_and_encoding_of_pyarrow_loads_exactly(cluster, tmp_path, layout):
    columns = drawn_columns(layout)
    file = write(tmp_path / "a.parquet", LAYOUTS[layout], **{name: array for name, (array, _) in columns.items()})
    assert types_of(propose(file)) == {"k": "int64", "id": "int64"} | {
        name: kind for name, (_, kind) in columns.items()
    }
    check_loads_exactly(cluster, file, {name: array.to_pylist() for name, (array, _) in columns.items()})


@pytest.mark.parametrize("options", ["PARQUET_VERSION v1, COMPRESSION lz4_raw", "PARQUET_VERSION v2, COMPRESSION zstd"])
def test_every_type_of_duckdb_loads_exactly(cluster, tmp_path, options):
    query = f"""select 1 k, n id, (n % 100)::tinyint a, hash(n) b, (hash(n) >> 34)::uinteger c, (n / 7)::float d,
        n / 7 e, (n / 100)::decimal(4,2) f, (n / 7)::decimal(18,9) g, (n / 7)::decimal(30,5) h, md5(n::text)::uuid i,
        date '1999-12-31' + n::int j, make_timestamp(n * 987654321987) l, make_timestamp(n * 1000000)::timestamp_s m,
        time '01:02:03.5' o, 'b'::enum('a', 'b') p, nullif(n % 3, 0) = 1 q, repeat('é', n % 9) r
        from range({ROWS}) rows(n)"""
    file = tmp_path / "a.parquet"
    duckdb.sql(f"copy ({query}) to '{file}' ({options})")
    result = duckdb.sql(query)
    check_loads_exactly(cluster, file, dict(zip(result.columns, zip(*result.fetchall(), strict=True), strict=True)))


def test_a_decimal_in_a_byte_array_loads_exactly(cluster, tmp_path):
    """Neither writer makes these, so a column of bytes is annotated in the footer, in Thrift's compact encoding."""
    unscaled = [(-1).to_bytes(1, signed=True), (10**17 + 1).to_bytes(8)]
    file = write(tmp_path / "a.parquet", {"store_schema": False}, v=unscaled)
    content = file.read_bytes()
    (footer_bytes,) = struct.unpack("<I", content[-8:-4])
    name, decimal_18_2 = b"\x18\x01v", b"\x25\x0a\x15\x04\x15\x24"
    assert content.count(name + b"\0") == 1
    content = content.replace(name + b"\0", name + decimal_18_2 + b"\0")
    file.write_bytes(content[:-8] + struct.pack("<I", footer_bytes + len(decimal_18_2)) + b"PAR1")
    check_loads_exactly(cluster, file, {"v": [Decimal("-0.01"), Decimal("1000000000000000.01")]})


def test_a_file_without_rows_loads_none(cluster, tmp_path):
    table = create_with(cluster, v="string")
    with pq.ParquetWriter(tmp_path / "no groups", pa.schema({"k": "int64", "id": "int64"})):
        pass
    for file in (tmp_path / "no groups", write(tmp_path / "an empty group", v=pa.array([], "string"))):
        assert "0 inserted" in cluster.cli("load", table, file).stdout


def test_a_damaged_page_is_refused(cluster, tmp_path):
    file = write(tmp_path / "a.parquet", {"write_page_checksum": True, "compression": "none"}, v=["a", "marker", "z"])
    file.write_bytes(file.read_bytes().replace(b"marker", b"market"))
    message = refusal(cluster, create_with(cluster, v="string"), file)
    assert "column v: " in message and "CRC" in message


def test_files_of_one_load_leave_nothing_behind_for_the_next(cluster, tmp_path):
    """One process converts them all."""
    kinds = [pa.int8(), pa.string(), pa.float64(), pa.decimal128(20, 0)]
    for n in range(40):
        columns = {"k": [1] * n, "id": range(100 * n, 100 * n + n), "v": pa.array([n] * n, "int64").cast(kinds[n % 4])}
        pq.write_table(pa.table(dict(sorted(columns.items(), reverse=n % 3 == 0))), tmp_path / f"{n:02}.parquet")
    table = create_with(cluster, v="int64")
    # The later one fails sooner.
    bad = write(tmp_path / "20x.parquet", v=[b"1"] * 50_000 + [b"\xff"]), write(tmp_path / "20y.parquet", v=[b"\xff"])
    assert "20x.parquet" in refusal(cluster, table, tmp_path)
    for file in bad:
        file.unlink()
    cluster.cli("load", table, tmp_path)
    assert values(cluster, table) == [n for n in range(40) for _ in range(n)]


def test_wide_deltas_of_duckdb_load_exactly_or_are_refused_by_name(cluster, tmp_path):
    """DuckDB 1.5 takes the deltas of a 32-bit column in 64 bits, and Arrow refuses those that do not fit 32."""
    query = f"select 1 k, n id, (hash(n) >> 32)::uinteger v from range({ROWS}) rows(n)"
    duckdb.sql(f"copy ({query}) to '{tmp_path / 'a.parquet'}' (PARQUET_VERSION v2)")
    table = create_with(cluster, v="int64")
    done = cluster.cli("load", table, tmp_path / "a.parquet", check=False)
    assert "column v: " in done.stderr or values(cluster, table) == [row[2] for row in duckdb.sql(query).fetchall()]


INT96 = {"use_deprecated_int96_timestamps": True}
REFUSED = [
    (pa.array([float("nan")], "float32"), "float64", "'nan' is not a number"),
    (pa.array([float("-inf")]), "float64", "'-inf' is not a number"),
    (pa.array([2**63], "uint64"), "int64", "out of range"),
    (pa.array([2**53 + 1]), "float64", "more digits than a float64 holds"),
    (pa.array([Decimal("1234567890.12345678")]), "float64", "more digits than a float64 holds"),
    (pa.array([Decimal("1.001")]), "decimal(9,2)", "more than 2 digits"),
    (pa.array([1.5]), "int64", "not a whole number"),
    (pa.array([0.1 + 0.2]), "decimal(9,2)", "more than 2 digits"),
    (pa.array([1234567.875], "float32"), "decimal(12,2)", "which decimal it stands for"),
    (pa.array([1234567.875], "float32"), "decimal(12,3)", "which decimal it stands for"),
    (pa.array([2345678.30], "float32"), "decimal(18,2)", "too few digits"),
    (pa.array([99999.9], "float32"), "decimal(18,8)", "too few digits"),
    (pa.array([float(1234567890123456789)]), "int64", "too few digits"),
    (pa.array([2.0**53]), "int64", "too few digits"),
    (pa.array([-(2.0**24)], "float32"), "int64", "too few digits"),
    (pa.array([1e15]), "decimal(18,2)", "too few digits"),
    (pa.array([1], pa.timestamp("ns")), "timestamp", "--nanoseconds=truncate"),
    (pa.array([300_000_000_000], pa.timestamp("s")), "timestamp", "not a date"),
    (pa.array([-800_000], pa.date32()), "timestamp", "not a date"),
    (pa.array([b"\xff\xfe"]), "string", "binary"),
    (pa.array([bytes(4)], pa.binary(4)), "string", "binary"),
    (pa.array([b"caf\xe9"]).view(pa.string()), "string", "not UTF-8"),
    (pa.array([{"a": 1}]), "string", "an object or array"),
    (pa.array([[("a", 1)]], pa.map_(pa.string(), pa.int8())), "string", "an object or array"),
]


@pytest.mark.parametrize(("array", "kind", "cause"), REFUSED, ids=[f"{case[0].type} as {case[1]}" for case in REFUSED])
def test_what_a_column_cannot_hold_is_refused_by_name(cluster, tmp_path, array, kind, cause):
    file = write(tmp_path / "a.parquet", INT96 if array.type == pa.timestamp("ns") else {}, v=array)
    message = refusal(cluster, create_with(cluster, v=kind), file, "--timezone=UTC")
    assert "row 1, column v: " in message and cause in message


def loaded(cluster, tmp_path, array, kind, *flags):
    table = create_with(cluster, v=kind)
    cluster.cli("load", table, write(tmp_path / "a.parquet", v=array), *flags)
    return values(cluster, table)


def test_F1_a_float_keeps_all_its_digits(cluster, tmp_path):
    assert loaded(cluster, tmp_path, pa.array([1 - 2.0**24, 0], "float32"), "int64") == [1 - 2**24, 0]
    assert loaded(cluster, tmp_path, pa.array([2.0**53 - 1]), "int64") == [2**53 - 1]
    assert loaded(cluster, tmp_path, pa.array([0, 0.1], "float32"), "decimal(9,8)") == [0, Decimal("0.1")]
    exact = loaded(cluster, tmp_path, pa.array([12345.875, 19.99], "float32"), "decimal(12,3)")
    assert exact == [Decimal("12345.875"), Decimal("19.99")]


@pytest.mark.parametrize("kind", ["int64", "decimal(18,2)", "string", "timestamp"])
def test_a_round_float_gains_no_digits(cluster: Cluster, tmp_path: Path, kind: str) -> None:
    file = write(tmp_path / "a.parquet", v=pa.array([3e10], "float32"))
    assert "too few digits" in refusal(cluster, create_with(cluster, v=kind), file, "--epoch=s")


def test_a_round_float_doubles_no_key_of_an_earlier_release(cluster: Cluster, tmp_path: Path) -> None:
    table, file = create_with(cluster), tmp_path / "a.parquet"
    cluster.insert(table, [{"k": 1, "id": 30000001024}])
    pq.write_table(pa.table({"k": [1], "id": pa.array([3e10], "float32")}), file)
    assert "float64 column" in refusal(cluster, table, file)
    assert values(cluster, table, "id") == [30000001024]


def test_an_old_series_from_spark_is_not_adopted(cluster: Cluster, tmp_path: Path) -> None:
    """An early release read its instants as times in New York, so 19 of its 24 keys are those of other rows."""
    columns = [{"name": "k", "type": "int64"}, {"name": "at", "type": "timestamp"}]
    table = create(cluster, {"columns": columns, "partition_by": "k", "primary_key": ["k", "at"]})
    times = [datetime.datetime.fromisoformat(f"2026-01-01T{hour:02}:00") for hour in range(24)]
    cluster.insert(table, [{"k": 1, "at": f"{time.isoformat()}-05:00"} for time in times])
    rows = pa.table({"k": [1] * 24, "at": times}, metadata={"org.apache.spark.version": "3.5.0"})
    pq.write_table(rows, file := tmp_path / "a.parquet", use_deprecated_int96_timestamps=True)
    refused = cluster.cli("source", "adopt", table, file, "--timezone=America/New_York", check=False)
    assert refused.returncode == 1 and "5 of its 24 rows" in refused.stderr
    assert len(stored(cluster, table)) == 24


def test_F2_options_apply_to_text_and_not_to_numbers(cluster, tmp_path):
    for array in (["2,500"], [2.5], [Decimal("2.500")]):
        assert loaded(cluster, tmp_path, array, "decimal(9,3)", "--decimal-mark=comma") == [Decimal("2.5")]
    file = write(tmp_path / "text.parquet", v=["2,500"])
    assert "--decimal-mark" in refusal(cluster, create_with(cluster, v="decimal(9,3)"), file)


def test_F3_a_uuid_is_text_and_an_ignored_column_is_ignored(cluster, tmp_path):
    one = uuid.UUID("f47ac10b-58cc-4372-a567-0e02b2c3d479")
    file = tmp_path / "a.parquet"
    others = "'\\xFF'::blob photo, interval 3 day span, [1] list, {'a': 1} nest, map {1: 2} pairs"
    duckdb.sql(f"copy (select {others}, 1 k, 0 id, '{one}'::uuid v) to '{file}'")
    assert types_of(propose(file)) == {"k": "int32", "id": "int32", "v": "string"}
    table = create_with(cluster, v="string")
    assert "column 'photo': the table has no such column" in refusal(cluster, table, file)
    cluster.cli("load", table, file, "--unknown-columns=ignore")
    assert values(cluster, table) == [str(one)]
    assert "1 deleted" in cluster.cli("table", "delete", table, "--rows", file, "--unknown-columns=ignore").stdout


def test_F4_a_round_double_is_no_spreadsheets_rounding(cluster, tmp_path):
    assert loaded(cluster, tmp_path, [7e11, 1e13, 0.1], "decimal(18,2)") == [7 * 10**11, 10**13, Decimal("0.1")]


def test_F5_declared_types_are_kept(tmp_path):
    columns = {"price": [Decimal("9876543210.87654321")], "rate": [0.5], "code": ["42"], "day": ["2026-01-01"]}
    proposed = types_of(propose(write(tmp_path / "a.parquet", **columns)))
    assert [proposed[name] for name in columns] == ["decimal(18,8)", "float64", "string", "string"]
