"""`tallyhost load`, and the commands for tables."""

import datetime
import gzip
import json
import os
import pty
import re
import subprocess
from decimal import Decimal

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from harness import TALLYHOST, eventually, tallyhost
from relay import relay

SCHEMA = {
    "columns": [
        {"name": "id", "type": "int64"},
        {"name": "account_id", "type": "int64"},
        {"name": "ts", "type": "timestamp"},
        {"name": "amount", "type": "decimal(18,2)"},
        {"name": "note", "type": "string", "nullable": True},
    ],
    "partition_by": "account_id",
    "order_by": "ts",
    "primary_key": ["account_id", "id"],
}
CSV = (
    "id,account_id,ts,amount,note\n"
    '9007199254740993,7,2026-03-24T10:00:00.000001Z,-0.05,"a,\n""é"""\n'
    "2,7,2200-01-01T00:00:00Z,12.50,\n"
)
NDJSON = (
    '{"id":9007199254740993,"account_id":7,"ts":"2026-03-24T10:00:00.000001Z","amount":-0.05,"note":"a,\\n\\"é\\""}\n'
    '{"id":2,"account_id":7,"ts":"2200-01-01T00:00:00Z","amount":12.50,"note":null}\n'
)


def zstd(text):
    return pa.compress(text.encode(), "zstd", asbytes=True)


def parquet(int96=False, **changes):
    times = [datetime.datetime.fromisoformat(text) for text in ("2026-03-24T10:00:00.000001Z", "2200-01-01T00:00:00Z")]
    columns = {
        "id": [2**53 + 1, 2],
        "account_id": pa.array([7, 7], pa.uint8()),
        "ts": pa.array(times, pa.timestamp("ns", "Asia/Kolkata")),
        "amount": [Decimal("-0.05"), Decimal("12.50")],
        "note": pa.array(['a,\n"é"', None]).dictionary_encode(),
    }
    sink = pa.BufferOutputStream()
    pq.write_table(pa.table({**columns, **changes}), sink, row_group_size=1, use_deprecated_int96_timestamps=int96)
    return sink.getvalue().to_pybytes()


FILES = {
    "a.csv": CSV.encode(),
    "b.CSV.gz": gzip.compress(CSV[:40].encode()) + gzip.compress(CSV[40:].encode()),
    "c.ndjson": NDJSON.encode(),
    "d.zst": zstd(NDJSON[:40]) + zstd(NDJSON[40:]),
    "e": ("[" + NDJSON.replace("}\n{", "},\n{") + "]").encode(),
    "f.parquet": parquet(),
    "g.tsv": CSV.replace(",", "\t").replace("a\t", "a,").encode(),
}
# With its long notes this is several of the pieces that `load` sends.
MANY = 40_000


def many_lines(amount=1):
    return ["id,account_id,ts,amount,note", *(f"{n},{n % 100},2026-01-01,{amount},{'x' * 500}" for n in range(MANY))]


@pytest.fixture
def table(cluster):
    cluster.retrying("DELETE", "/v1/tables/t")
    cluster.create_table("t", SCHEMA)
    return "t"


def load(cluster, path, content, *flags, check=True):
    path.write_bytes(content if isinstance(content, bytes) else "\n".join([*content, ""]).encode())
    return cluster.cli("load", "t", path, *flags, check=check)


@pytest.mark.smoke
@pytest.mark.parametrize("name", FILES)
def test_every_format_gives_the_same_rows(cluster, table, tmp_path, name):
    assert "2 inserted, 0 already there" in load(cluster, tmp_path / name, FILES[name]).stdout
    assert cluster.cli("table", "rows", table, "--key=7").stdout == NDJSON
    with (tmp_path / name).open() as stdin:
        assert "0 inserted, 2 already there" in tallyhost("load", table, "-", "--dir", cluster.dir, stdin=stdin).stdout


@pytest.mark.parametrize(
    ("content", "message"),
    [
        (gzip.compress(CSV.encode())[:-9], "ends too early"),
        (zstd(CSV)[:-2], "ends too early"),
        (parquet()[:-20], "Parquet file cannot be read"),
        (parquet(note=[[1], [2]]), "row 1, column note: an object or array"),
        (parquet(amount=[1.5, float("nan")]), "row 2, column amount: 'nan' is not a number"),
        (parquet(ts=pa.array([0, 1], pa.timestamp("s"))), "set --timezone=UTC"),
        (CSV.encode("utf-16"), "UTF-16"),
        (
            CSV.replace("2200-01-01T00:00:00Z", "03/04/2026").encode(),
            "line 4, column ts: '03/04/2026' could have the day or the month first; set --date-order",
        ),
        (b"", "empty"),
    ],
    ids=lambda value: value if isinstance(value, str) else "",
)
def test_a_bad_file_is_refused_with_its_cause(cluster, table, tmp_path, content, message):
    refusal = load(cluster, tmp_path / "bad", content, check=False)
    assert refusal.returncode == 1
    assert f"{tmp_path / 'bad'}: " in refusal.stderr and message in refusal.stderr
    assert cluster.cli("table", "rows", table, "--key=7").stdout == ""


def test_I1_old_parquet_timestamps_do_not_wrap_around(cluster, table, tmp_path):
    times = pa.array([datetime.datetime(1500, 1, 1), datetime.datetime(9999, 12, 31)], pa.timestamp("us"))
    load(cluster, tmp_path / "spark.parquet", parquet(int96=True, ts=times), "--timezone=UTC")
    rows = cluster.retrying("GET", "/v1/tables/t/rows?key=7").ok()["rows"]
    assert [row["ts"] for row in rows] == ["1500-01-01T00:00:00Z", "9999-12-31T00:00:00Z"]


def test_a_large_file_names_its_own_lines_and_can_be_loaded_again(cluster, table, tmp_path):
    lines = many_lines()
    refusal = load(cluster, tmp_path / "big.csv", [*lines[:-1], "1,2,never,4,"], check=False)
    assert f"line {MANY + 1}, column ts" in refusal.stderr
    assert f"{MANY} inserted, 0 already there" in load(cluster, tmp_path / "big.csv", lines).stdout


def test_a_load_that_was_cut_short_is_finished_by_its_rerun(cluster, table, tmp_path):
    lines = many_lines()
    rival = lines[-1].split(",")
    rival[3] = "987.65"
    load(cluster, tmp_path / "rival.csv", [lines[0], ",".join(rival)])
    refusal = load(cluster, tmp_path / "big.csv", lines, check=False)
    assert refusal.returncode == 1 and "primary key of a row with other values" in refusal.stderr
    cluster.cli("table", "delete", table, "--rows", tmp_path / "rival.csv")
    counts = re.search(r"(\d+) inserted, (\d+) already there", load(cluster, tmp_path / "big.csv", lines).stdout)
    inserted, stored = map(int, counts.groups())
    assert 0 < stored < MANY and inserted + stored == MANY
    assert f"0 inserted, {MANY} already there" in load(cluster, tmp_path / "big.csv", lines).stdout


def test_the_last_row_wins_with_replace(cluster, table, tmp_path):
    load(cluster, tmp_path / "big.csv", [*many_lines(), "0,0,2026-01-01,5,"], "--on-conflict=replace")
    first = cluster.cli("table", "rows", table, "--key=0", "--limit=1")
    assert json.loads(first.stdout)["amount"] == 5
    assert "more rows" in first.stderr


def test_a_late_copy_of_a_piece_does_not_undo_a_delete(cluster, table):
    copies = []
    with relay(cluster, lambda *_: True, copies) as url:
        tallyhost("load", table, "-", "--url", url, "--token", cluster.token, input=CSV)
    assert "2 deleted" in cluster.cli("table", "delete", table, "--key", 7).stdout
    assert copies[-1]().ok()["inserted"] == 2
    assert cluster.cli("table", "rows", table, "--key", 7).stdout == ""


def test_commands_pass_over_a_frozen_node(start_cluster, tmp_path):
    cluster = start_cluster()
    cluster.create_table("t", SCHEMA)
    (tmp_path / "a.csv").write_text(CSV)
    cluster.pause(1)
    assert "2 inserted" in cluster.cli("load", "t", tmp_path / "a.csv").stdout
    assert "2 deleted" in cluster.cli("table", "delete", "t", "--key", 7).stdout


def test_a_load_outlives_a_node_and_shows_its_progress(start_cluster):
    cluster = start_cluster()
    cluster.create_table("t", SCHEMA)
    terminal, stderr = pty.openpty()
    command = [TALLYHOST, "load", "t", "-", "--last-line=whole", "--dir", cluster.dir]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=stderr, text=True) as loading:
        loading.stdin.write("\n".join(many_lines()))
        for node in (2, 3):  # So that no piece is stored before node 1 has gone.
            cluster.pause(node)
        loading.stdin.close()
        eventually(lambda: b"rows" in os.read(terminal, 4096))
        cluster.kill(1)
        for node in (2, 3):
            cluster.resume(node)
        loading.wait()
    os.close(terminal)
    os.close(stderr)
    assert loading.returncode == 0
    assert sum(len(cluster.retrying("GET", f"/v1/tables/t/rows?key={key}").ok()["rows"]) for key in range(100)) == MANY


@pytest.mark.parametrize("name", ["a.csv", "c.ndjson"])
def test_a_schema_is_proposed_without_a_cluster(tmp_path, name):
    (tmp_path / name).write_bytes(FILES[name])
    proposed = json.loads(tallyhost("load", "--propose-schema", tmp_path / name).stdout)
    assert proposed["columns"] == SCHEMA["columns"]


def test_the_commands_for_tables(cluster, tmp_path):
    tallyhost("table", "put", "made", "-", "--dir", cluster.dir, input=json.dumps(SCHEMA))
    assert json.loads(cluster.cli("table", "show", "made").stdout) == SCHEMA
    assert "made" in cluster.cli("table", "list").stdout
    tallyhost("load", "made", "-", "--dir", cluster.dir, input=CSV)
    (tmp_path / "keys.csv").write_text("account_id,id,why\n7,2,asked\n")
    delete = ["table", "delete", "made", "--rows", tmp_path / "keys.csv"]
    assert "--unknown-columns=ignore" in cluster.cli(*delete, check=False).stderr
    assert cluster.cli(*delete, "--unknown-columns=ignore").stdout == "made: 1 deleted\n"
    assert cluster.cli("table", "delete", "made", "--key=7").stdout == "made: 1 deleted\n"
    assert "--yes" in cluster.cli("table", "drop", "made", check=False).stderr
    cluster.cli("table", "drop", "made", "--yes")
    assert "no table made" in cluster.cli("table", "show", "made", check=False).stderr
