"""Following the manual, or a command's own advice, gives the rows of a first good run."""

import gzip
import os
import signal
import subprocess
import threading

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from harness import PATIENCE_S, TALLYHOST, eventually, tallyhost
from relay import relay
from small_tables import create, create_with, propose, refusal, stored, types_of, values

PAD = "x" * 4000
PIECE_ROWS = 2100  # With that padding, they fill one of the pieces that `load` sends.


def write(path, text):
    path.parent.mkdir(parents=True, exist_ok=True)
    path.write_text(text)
    return path


def numbered(cluster):
    columns = [{"name": name, "type": "int64"} for name in ("k", "v", "_row", "_digest")]
    return create(cluster, {"columns": columns, "partition_by": "k", "primary_key": ["k", "_row", "_digest"]})


def test_an_empty_null_swallows_no_file(cluster, tmp_path):
    table = create_with(cluster, v="string")
    files = [write(tmp_path / f"{n}.csv", f"k,id,v\n1,{n},NULL\n") for n in range(2)]
    cluster.cli("load", table, "--null=", *files)
    assert values(cluster, table) == ["NULL", "NULL"]


@pytest.mark.parametrize(
    "words", [("principal", "put", "bob", "--admin="), ("table", "list", "--ca", ""), ("table", "drop", "t", "--yes=")]
)
def test_any_other_empty_option_is_wrong_usage(cluster, words):
    done = cluster.cli(*words, check=False)
    assert done.returncode == 2 and "it is empty" in done.stderr


def test_the_option_that_a_later_file_needs_doubles_no_row(cluster, tmp_path):
    columns = [{"name": "k", "type": "int64"}, {"name": "day", "type": "timestamp"}]
    table = create(cluster, {"columns": columns, "partition_by": "k", "primary_key": ["k", "day"]})
    files = [
        write(tmp_path / "a.csv", "k,day\n1,2026-01-05\n"),
        write(tmp_path / "b.csv", "k,day\n1,2026-02-05 10:00\n"),
    ]
    assert "--timezone" in cluster.cli("load", table, *files, check=False).stderr
    cluster.cli("load", table, *files, "--timezone=+01:00")
    assert len(stored(cluster, table)) == 2


@pytest.mark.parametrize("piped", [False, True])
def test_a_damaged_gzip_file_stores_nothing(cluster, tmp_path, piped):
    table = create_with(cluster, v="string")
    text = "k,id,v\n" + "".join(f"1,{n},{PAD}\n" for n in range(2 * PIECE_ROWS + 100))
    file = tmp_path / "a.gz"
    file.write_bytes(gzip.compress(text.encode(), compresslevel=0).replace(b"1,7,x", b"1,7,y"))
    command = [TALLYHOST, "load", table, "-" if piped else file, "--dir", cluster.dir]
    done = subprocess.run(command, input=file.read_bytes() * piped, capture_output=True, check=False)
    assert done.returncode == 1 and b"damaged" in done.stderr
    assert stored(cluster, table) == []


def test_skip_is_not_advised_once_later_rows_were_sent(cluster, tmp_path):
    table = create_with(cluster, v="string")
    filler = "".join(f"2,{n},{PAD}\n" for n in range(PIECE_ROWS + 100))
    file = write(tmp_path / "a.csv", f"k,id,v\n1,0,first\n1,0,second\n{filler}1,0,last\n")
    # Each piece waits here until the other has come.
    both = threading.Barrier(2)
    with (
        relay(cluster, lambda _method, path, _body: "/rows" not in path or both.wait(PATIENCE_S) >= 0) as first,
        relay(cluster, lambda _method, path, _body: "/rows" not in path or both.wait(PATIENCE_S) >= 0) as second,
    ):
        words = ["load", table, file, "--jobs=2", f"--url={first},{second}", f"--token={cluster.token}"]
        message = tallyhost(*words, check=False).stderr
    assert "--on-conflict=replace" in message and "=skip" not in message
    assert "--on-conflict=skip" in refusal(cluster, table, write(file, "k,id,v\n3,0,a\n3,0,b\n"))


def test_half_a_line_does_not_become_a_numbered_row(cluster, tmp_path):
    table = numbered(cluster)
    file = write(tmp_path / "a.csv", "k,v\n1,1250\n1,12")
    assert "--last-line=skip" in refusal(cluster, table, file)
    assert "1 inserted" in cluster.cli("load", table, file, "--last-line=skip").stdout
    cluster.cli("load", table, write(file, "k,v\n1,1250\n1,1252"), "--last-line=whole")
    assert sorted(row["v"] for row in stored(cluster, table)) == [1250, 1252]
    os.utime(file, (0, 0))
    assert "0 inserted, 2 already there" in cluster.cli("load", table, file, "--last-line=whole").stdout


def test_half_a_line_is_refused_while_its_writer_has_the_file_open(cluster, tmp_path):
    table = create_with(cluster, v="int64")
    with (tmp_path / "a.csv").open("w") as writer:
        print("k,id,v\n1,0,12", end="", file=writer, flush=True)
        assert "no line end" in refusal(cluster, table, tmp_path / "a.csv")
    cluster.cli("load", table, tmp_path / "a.csv", "--last-line=whole")
    assert values(cluster, table) == [12]


@pytest.mark.parametrize("suffix", ["csv", "parquet"])
def test_a_column_that_the_path_names_is_stored_or_refused(cluster, tmp_path, suffix):
    files = []
    for number, country in enumerate(["DE", "a%2Fb", "__HIVE_DEFAULT_PARTITION__"]):
        files.append(write(tmp_path / "k=1" / f"country={country}" / f"a.{suffix}", f"id\n{number}\n"))
        if suffix == "parquet":
            pq.write_table(pa.table({"id": [number]}), files[-1])
    table = create_with(cluster, country="string")
    assert "--folders=columns" in refusal(cluster, table, *files)
    assert "--folders=columns" in tallyhost("load", "--propose-schema", *files, check=False).stderr
    assert types_of(propose(*files, "--folders=columns")) == {"id": "int64", "k": "int64", "country": "string"}
    assert "--folders=ignore" in refusal(cluster, create_with(cluster), *files, "--folders=columns")
    cluster.cli("load", table, *files, "--folders=columns")
    assert values(cluster, table, "country") == ["DE", "a/b", None]
    assert "1 deleted" in cluster.cli("table", "delete", table, "--rows", files[0], "--folders=columns").stdout


def test_an_interrupted_load_settles_its_piece_before_it_ends(cluster, tmp_path):
    table = create_with(cluster, v="string")
    arrived, released = threading.Event(), threading.Event()

    def hold(method, path, _):
        if method == "POST" and "/rows" in path:
            arrived.set()
            released.wait(PATIENCE_S)
        return True

    file = write(tmp_path / "a.csv", "k,id,v\n1,0,monday\n")
    with relay(cluster, hold) as url:
        command = [TALLYHOST, "load", table, file, f"--url={url}", f"--token={cluster.token}"]
        with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as loading:
            assert arrived.wait(PATIENCE_S)
            loading.terminate()
            said = loading.stderr.readline() + loading.stderr.readline()
            released.set()
            assert "Waiting for the outcome" in said
            assert loading.wait(PATIENCE_S) == -signal.SIGTERM
            assert values(cluster, table) == ["monday"]


def test_a_write_whose_client_went_while_it_lay_unread_is_not_applied(start_cluster):
    cluster = start_cluster()
    table = create_with(cluster, v="string")
    path = f"/v1/tables/{table}/rows?on_conflict=replace"
    cluster.pause(1)
    with cluster.queued(1, "POST", path, [{"k": 1, "id": 0, "v": "monday"}], {"Idempotency-Key": "killed"}):
        cluster.retrying("POST", path, [{"k": 1, "id": 0, "v": "tuesday"}]).ok()
        eventually(lambda: not cluster.status()["nodes"][0]["reachable"], "the pause to be noticed")
    cluster.resume(1)
    eventually(lambda: cluster.metric("http_transport_refusals_total", 1) + cluster.metric("writes_total", 1) > 0)
    assert values(cluster, table) == ["tuesday"]
