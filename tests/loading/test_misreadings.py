"""Files and arguments that could pass for something else are read exactly, or refused with the cause."""

import datetime
import gzip
import json
import time

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from harness import tallyhost
from small_tables import create, create_with, propose, refusal, stored, types_of, values

CSV = {"Content-Type": "text/csv"}


def write(path, text):
    path.write_text(text)
    return path


def texts_table(cluster, *names, **others):
    columns = [{"name": name, "type": "string", "nullable": name != names[0]} for name in names]
    columns += [{"name": name, "type": kind} for name, kind in others.items()]
    return create(cluster, {"columns": columns, "partition_by": names[0], "primary_key": [names[0]]})


def parquet(path, column, **marks):
    pq.write_table(pa.table({"k": [1] * len(column), "id": range(len(column)), "v": column}, metadata=marks), path)
    return path


@pytest.mark.parametrize(
    ("kind", "text", "flags", "cause"),
    [
        ("int64", "1,0,5.5\nk,id,v\n1,1,4\n", [], "line 1: a row stands above"),
        ("int64", "1,0,n/a\nk,id,v\n1,1,4\n", [], "line 1: a row stands above"),
        ("int64", "1,0\nk,id,v\n1,1,4\n", [], "line 1: a row stands above"),
        ("int64", "1;0;5\nk,id,v\n1,1,4\n", [], "line 1: a row stands above"),
        ("int64", "k,v\n1,3\nk,id,v\n1,1,4\n", [], "line 1: another header"),
        ("timestamp", "1,0,2026-01-01 10:00\nk,id,v\n", [], "line 1: a row stands above"),
        ("string", 'k;v;id\n1;"Zum;0\n1;x;1\n1;27";2\n', [], "--quotes=text"),
        ("string", 'k,id,v\n1,0,"Zum\n1,1,27"\n', [], "--quotes=text"),
        ("string", '"k","id","v"\n"1","0",""\n', [], """--null='""' for no value, or --null ''"""),
        ("string", "k\tid\tv\n1\t0\tC:\\\\tmp\n1\t1\t\\N\n", ["--null=\\N"], "--backslashes=escape"),
        ("float64", "k,id,v\n1,0,9007199254740993\n", [], "more digits than a float64"),
        ("int64", "k,id,v\n1,0,1.23457E+10\n", [], "lost digits"),
        ("timestamp", "k,id,v\n1,0,1774346400\n", ["--epoch=ms"], "--near-1970=keep"),
        ("timestamp", "k,id,v\n1,0,20260324\n", ["--epoch=s"], "--near-1970=keep"),
        ("timestamp", "k,id,v\n1,0,9999-12-31T23:59:59-05:00\n", [], "years 0 to 9999"),
        ("timestamp", "k,id,v\n1,0,2026-03-01 09:00-17:00\n", [], "not an offset"),
    ],
)
def test_a_doubtful_file_is_refused(cluster, tmp_path, kind, text, flags, cause):
    table = create_with(cluster, v=kind)
    assert cause in refusal(cluster, table, write(tmp_path / "a.txt", text), *flags)
    assert stored(cluster, table) == []


@pytest.mark.parametrize(
    ("text", "flags", "expected"),
    [
        ("Sales,,\nExported,2026-01-01,\nk,id,v\n1,0,a\n", [], ["a"]),
        ('k,id,v\n1,0,"1 High St\nAsh, Kent, UK"\n', [], ["1 High St\nAsh, Kent, UK"]),
        ('"k", "id", "v"\n1, 0, a\n', [], ["a"]),
        ("k\tid\tv\n1\t0\tC:\\\\tmp\\nx\n1\t1\t\\N\n", ["--null=\\N", "--backslashes=escape"], ["C:\\tmp\nx", None]),
        ("k\tid\tv\n1\t0\tC:\\new\n", [], ["C:\\new"]),
    ],
)
def test_what_only_resembles_those_is_read(cluster, tmp_path, text, flags, expected):
    table = create_with(cluster, v="string")
    cluster.cli("load", table, write(tmp_path / "a.txt", text), *flags)
    assert values(cluster, table) == expected


@pytest.mark.parametrize("label", ["Total", ""])
def test_a_row_of_totals_is_refused(cluster, tmp_path, label):
    table = texts_table(cluster, "shop", "pad", amount="decimal(18,2)")
    rows = "".join(f"s{n},{'x' * 4000},1.50\n" for n in range(2200))  # More than one piece.
    text = f"shop,pad,amount\n{rows}{label},,3300.00\n"
    assert "line 2202: this row holds the total" in refusal(cluster, table, write(tmp_path / "a.csv", text))
    assert cluster.retrying("POST", f"/v1/tables/{table}/rows", text, headers=CSV).status == 400
    assert "2201 inserted" in cluster.cli("load", table, tmp_path / "a.csv", "--totals=keep").stdout
    cluster.cli("load", table, write(tmp_path / "a.csv", text.replace("3300.00", "7.00")), "--on-conflict=replace")


def test_headers_among_texts(cluster, tmp_path):
    table = texts_table(cluster, "shop", "city")
    joined = write(tmp_path / "a.csv", "shop,city\na,Paris\n\ufeffCity,shop\nRome,b\n")
    assert "line 3: this is another header" in refusal(cluster, table, joined)
    assert "1 inserted" in cluster.cli("load", table, write(joined, "Shop\nshop;city\na;Paris\n")).stdout
    assert stored(cluster, table, "a") == [{"shop": "a", "city": "Paris"}]
    delete = ["table", "delete", table, "--rows", write(joined, "\tshop\n0\ta\n"), "--unknown-columns=ignore"]
    assert "1 deleted" in cluster.cli(*delete).stdout


def test_zeros_after_a_gzip_file_are_no_damage(cluster, tmp_path):
    (tmp_path / "a.gz").write_bytes(gzip.compress(b"k,id\n1,0\n") + bytes(512))
    assert "1 inserted" in cluster.cli("load", create_with(cluster), tmp_path / "a.gz").stdout


def test_a_list_of_keys_is_not_one_number(cluster):
    table = create_with(cluster)
    cluster.insert(table, [{"k": 101102103, "id": 0}])
    assert cluster.cli("table", "delete", table, "--key", "101,102,103", check=False).returncode == 1
    assert len(stored(cluster, table, 101102103)) == 1


def test_another_charset_is_refused_unless_it_reads_the_same(cluster):
    path = f"/v1/tables/{create_with(cluster, v='string')}/rows"
    headers = {"Content-Type": "text/csv; charset=ISO-8859-1"}
    assert cluster.retrying("POST", path, "k,id,v\n1,0,É®\n".encode("latin-1"), headers=headers).status == 415
    cluster.retrying("POST", path, "k,id,v\n1,0,E\n", headers=headers).ok()


def test_a_request_that_says_more_than_would_be_read_is_refused(cluster):
    for body in (b'{"admin":false,"admin":true}', b'{"admin":true}\0 no'):
        assert cluster.retrying("PUT", "/v1/principals/p", body).status == 400
    path = f"/v1/tables/{create_with(cluster)}"
    schema = cluster.retrying("GET", path).body
    assert cluster.retrying("PUT", path, b'{"columns":[],' + schema[1:]).status == 400
    assert cluster.retrying("DELETE", path, headers={"If-Match": '"x"'}).status == 400
    cluster.retrying("GET", path, headers={"If-None-Match": '"x"'}).ok()


def test_test_takes_a_named_zone(tmp_path):
    tallyhost("new", "shop", cwd=tmp_path)
    rows = write(tmp_path / "a.csv", "order_id,customer_id,placed_at,product,total\n5,2,2026-03-01 10:00,mug,1\n")
    tallyhost("test", tmp_path / "shop", "revenue", "--rows", f"orders={rows}", "--timezone=Europe/Paris")


def test_start_node_fails_if_the_node_cannot_open_its_folder(start_cluster):
    cluster = start_cluster(nodes=1, replicas=1)
    cluster.stop(1)
    cluster.wipe(1)
    cluster.data_dir(1).write_text("not a folder")
    assert "node 1 stopped" in cluster.cli("cluster", "start-node", 1, check=False).stderr


def test_a_node_with_other_rules_for_a_zone_stores_nothing(start_cluster, tmp_path, monkeypatch):
    (tmp_path / "Europe").mkdir()
    (tmp_path / "Europe/Paris").symlink_to("/usr/share/zoneinfo/Asia/Tokyo")
    with monkeypatch.context() as patch:
        patch.setenv("TZDIR", str(tmp_path))
        cluster = start_cluster(nodes=1, replicas=1)
    table = create_with(cluster, v="timestamp")
    file = write(tmp_path / "a.csv", "k,id,v\n1,0,2026-03-24 10:00\n")
    assert "tzdata" in refusal(cluster, table, file, "--timezone=Europe/Paris")
    assert stored(cluster, table) == []


@pytest.mark.parametrize(
    ("column", "kind", "flags", "expected"),
    [
        (pa.array([100000.0, 12000000.0]), "string", [], ["100000", "12000000"]),
        (pa.array([float(1234567890123456789)]), "int64", [], "too few digits"),
        (pa.array([2345678.30], pa.float32()), "decimal(18,2)", [], "too few digits"),
        (pa.array(["nan"]), "string", ["--null=nan"], ["nan"]),
        (pa.array([-100000.0]), "float64", ["--null=-100000"], [None]),
        (pa.array([99999.9], pa.float32()), "decimal(18,8)", [], "too few digits"),
        (pa.array(["5", ""]), "int64", [], [5, None]),
        (pa.array([2**31 - 1], pa.int32()).cast(pa.date32()), "string", [], "out of range"),
    ],
)
def test_parquet_values_keep_their_meaning(cluster, tmp_path, column, kind, flags, expected):
    table, file = create_with(cluster, v=kind), parquet(tmp_path / "a.parquet", column)
    if isinstance(expected, str):
        assert expected in refusal(cluster, table, file, *flags)
    else:
        cluster.cli("load", table, file, *flags)
        assert values(cluster, table) == expected


def test_early_days_of_sparks_old_calendar_are_refused(cluster, tmp_path):
    table, marks = create_with(cluster, v="timestamp"), {"org.apache.spark.version": "2.4.8"}
    assert "old calendar" in refusal(cluster, table, parquet(tmp_path / "a", [datetime.date(1, 1, 1)], **marks))
    cluster.cli("load", table, parquet(tmp_path / "a", [datetime.date(1600, 1, 1)], **marks))
    assert values(cluster, table) == ["1600-01-01T00:00:00Z"]


@pytest.mark.parametrize(
    ("texts", "flags"),
    [
        (["12,47", "3"], []),
        (["4000.1", "4000.10"], []),
        (["2026-03-01 09:00-11:00"], []),
        (["1204", "12E3"], ["--decimal-mark=point"]),
    ],
)
def test_a_proposal_keeps_codes_as_text(tmp_path, texts, flags):
    rows = "".join(f'{n},1.25,"{text}"\n' for n, text in enumerate(texts))
    types = types_of(propose(write(tmp_path / "a.csv", "id,amount,v\n" + rows), *flags))
    assert (types["amount"], types["v"]) == ("decimal(18,2)", "string")


def test_a_proposal_fits_every_file(tmp_path):
    other = write(tmp_path / "b.csv", "k,id,v\n1,5,01067\n")
    assert types_of(propose(parquet(tmp_path / "a.parquet", [10115]), other))["v"] == "string"
    piped = tallyhost("load", "--propose-schema", "-", other, input="k,id,v\nx,6,7\n")
    assert types_of(json.loads(piped.stdout))["k"] == "string"
    assert tallyhost("load", "--propose-schema", tmp_path / "mistyped.csv", other, check=False).returncode == 1


@pytest.mark.parametrize(
    ("text", "cause"),
    [
        (f"id,v\n1,{'x' * 5000}\n", "4096 bytes"),
        ('{"id":1,"v":1}\n{"id":2,"v":"x"}\n', "not in quotes"),
        ("name\nann\nbob\ncid\na;b\nx;y\n", "--delimiter="),
    ],
    ids=["long", "mixed", "one column"],
)
def test_no_schema_is_proposed_that_would_not_hold_the_rows(tmp_path, text, cause):
    assert cause in tallyhost("load", "--propose-schema", write(tmp_path / "a", text), check=False).stderr


def test_rows_that_one_answer_cannot_hold_are_an_error(cluster, tmp_path):
    table = create_with(cluster, v="string")
    cluster.cli(
        "load", table, write(tmp_path / "a.csv", "k,id,v\n" + "".join(f"1,{n},{'x' * 4000}\n" for n in range(8500)))
    )
    assert cluster.cli("table", "rows", table, "--key=1", "--limit=9000", check=False).returncode == 1


@pytest.mark.parametrize("words", ["load t", "table delete t", "table drop t", "drain 0x10"])
def test_wrong_usage_exits_with_2(cluster, words):
    assert cluster.cli(*words.split(), check=False).returncode == 2


def test_a_drain_takes_its_numbers_as_decimal_and_all_or_none(start_cluster):
    cluster = start_cluster(nodes=4)
    assert "no node 10" in cluster.cli("drain", "010", check=False).stderr
    for ids in ((3, 4), (3, 9)):
        assert cluster.cli("drain", *ids, "--no-wait", check=False).returncode == 1
    assert {node["state"] for node in cluster.status()["nodes"]} == {"active"}


def test_a_time_far_beyond_every_clock_is_not_accepted(start_cluster):
    ahead_us = int((time.time() + 365 * 86400) * 1e6)
    assert start_cluster(nodes=1, replicas=1).retrying("POST", "/v1/cluster/time", {"time_us": ahead_us}).status != 200
