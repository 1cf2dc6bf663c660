"""In a table without a key, two sources are two sets of rows, and the same source again adds nothing."""

import functools
import json
from concurrent.futures import ThreadPoolExecutor

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
import tallyhost as python
from harness import tallyhost
from relay import relay
from small_tables import create, refusal, stored

CSV = {"Content-Type": "text/csv"}
TILL_A = "k,item\n1,coffee\n1,coffee\n1,tea\n"
TILL_B = "k,item\n1,coffee\n1,coffee\n1,cake\n"


def schema(*more, partition_by="k"):
    columns = [{"name": "k", "type": "int64"}, {"name": "item", "type": "string"}]
    columns += [{"name": name, "type": "int64"} for name in ("_row", "_digest")]
    columns += [{"name": name, "type": "string", "nullable": True} for name in more]
    key = ["k", "_row", "_digest"]
    return {"columns": columns, "partition_by": partition_by, "primary_key": key}


def write(path, text):
    path.write_text(text)
    return path


def items(cluster, table):
    return sorted(row["item"] for row in stored(cluster, table))


def post(cluster, table, body, query="", **headers):
    return cluster.retrying("POST", f"/v1/tables/{table}/rows{query}", body, headers={**CSV, **headers})


def delete(cluster, table, body, query="", **headers):
    return cluster.retrying("POST", f"/v1/tables/{table}/deletions{query}", body, headers={**CSV, **headers})


@pytest.mark.parametrize("partition_by", ["k", "_digest", "_row"])
def test_a_file_that_starts_like_another_needs_a_source(cluster, tmp_path, partition_by):
    table = create(cluster, schema(partition_by=partition_by))
    first, second = write(tmp_path / "a.csv", TILL_A), write(tmp_path / "b.csv", TILL_B)
    message = refusal(cluster, table, first, second)
    assert "b.csv: its first 2 rows" in message and "--source=NAME" in message
    assert cluster.cli("table", "delete", table, "--rows", second, check=False).returncode == 1
    assert "3 inserted" in cluster.cli("load", table, second, "--source=b").stdout
    assert "0 inserted, 3 already" in cluster.cli("load", table, second, "--source=b").stdout
    assert "1 inserted, 3 already" in cluster.cli("load", table, write(first, TILL_A + "1,bun\n")).stdout
    assert "4 deleted" in cluster.cli("table", "delete", table, "--rows", first).stdout
    assert "3 deleted" in cluster.cli("table", "delete", table, "--rows", second, "--source=b").stdout


@pytest.mark.parametrize("shared", [2096, 2097, 3000])
def test_files_may_part_in_any_piece_or_between_two(cluster, tmp_path, shared):
    table = create(cluster, schema())
    lines = ["k,item\n", *[f"1,{'x' * 3997}\n"] * 5000]  # The first piece has 2,097 of these.
    cluster.cli("load", table, write(tmp_path / "a.csv", "".join(lines)))
    lines[shared + 1] = f"1,{'y' * 3997}\n"
    assert f"its first {shared} rows" in refusal(cluster, table, write(tmp_path / "b.csv", "".join(lines)))
    assert len(stored(cluster, table)) == 5000


def test_a_bodys_source_is_its_key_or_else_its_content(cluster):
    table = create(cluster, schema())
    for _ in range(2):
        for sale in range(3):
            assert post(cluster, table, "k,item\n1,bun\n", **{"Idempotency-Key": f"s{sale}"}).ok()["inserted"] == 1
    assert items(cluster, table) == ["bun"] * 3
    assert [post(cluster, table, TILL_A).ok()["inserted"] for _ in range(2)] == [3, 0]
    assert post(cluster, table, TILL_A, "?source=", **{"Idempotency-Key": "by content"}).ok()["inserted"] == 0
    assert post(cluster, table, TILL_B).json()["reason"] == "same_start"
    assert post(cluster, table, TILL_B, "?source=b").ok()["inserted"] == 3


def test_files_that_an_earlier_release_let_share_rows_keep_them(cluster, tmp_path):
    table = create(cluster, schema())
    for text in (TILL_A, TILL_B):
        post(cluster, table, text, "?skipped_lines=0").ok()  # As that release stored any body.
    first, second = write(tmp_path / "a.csv", TILL_A), write(tmp_path / "b.csv", TILL_B)
    assert "0 inserted, 6 already" in cluster.cli("load", table, first, second).stdout
    assert "1 deleted, 2 kept" in cluster.cli("table", "delete", table, "--rows", first).stdout
    assert items(cluster, table) == ["cake", "coffee", "coffee"]
    assert "3 deleted" in cluster.cli("table", "delete", table, "--rows", second).stdout


def test_a_deletion_reads_a_file_as_its_load_did(cluster, tmp_path):
    table = create(cluster, schema())
    file = write(tmp_path / "a.csv", '"k","item"\n"1","coffee"\n"",""\n"1","tea"\n')
    cluster.cli("load", table, file)
    missed = cluster.cli("table", "delete", table, "--rows", file, "--source=other", check=False)
    assert missed.returncode == 1 and "2 rows of the file are not stored" in missed.stderr
    assert "2 deleted" in cluster.cli("table", "delete", table, "--rows", file).stdout


def test_a_column_that_the_table_gains_doubles_no_row(cluster, tmp_path):
    table = create(cluster, schema())
    file = write(tmp_path / "a.csv", "k,item,till\n1,coffee,\n1,tea,a\n")
    cluster.cli("load", table, file, "--unknown-columns=ignore")
    cluster.create_table(table, schema("till"))
    assert "--numbered-through=_digest" in refusal(cluster, table, file, "--on-conflict=replace")
    cluster.cli("load", table, file, "--on-conflict=replace", "--numbered-through=_digest")
    assert [row["till"] for row in sorted(stored(cluster, table), key=lambda row: row["_row"])] == [None, "a"]


def test_a_column_that_the_table_gains_during_a_load_changes_no_digest(cluster, tmp_path):
    table = create(cluster, schema())
    file = write(tmp_path / "a.csv", "k,item,till\n" + f"1,{'x' * 3995},a\n" * 3000)  # Two pieces.

    def add_column(method, path, _):
        if method == "POST" and "skipped_rows" in path and "look=rows" not in path:
            cluster.create_table(table, schema("till"))
        return True

    with relay(cluster, add_column) as url:
        tallyhost("load", table, file, "--unknown-columns=ignore", "--url", url, "--token", cluster.token)
    cluster.cli("load", table, file, "--on-conflict=replace", "--numbered-through=_digest")
    assert [row["till"] for row in stored(cluster, table)] == ["a"] * 3000


def test_a_correction_outlives_tools_that_round_and_invents_no_row(cluster):
    table = create(cluster, schema())
    post(cluster, table, TILL_A).ok()
    printed = cluster.cli("table", "rows", table, "--key=1").stdout.splitlines()
    rows = [json.loads(line, parse_int=lambda digits: int(float(digits))) for line in printed]
    path = f"/v1/tables/{table}/rows?on_conflict=update"
    assert cluster.retrying("POST", path, [{**rows[0], "item": "juice"}]).ok().get("updated") == 1
    rounded = {**rows[1], "_digest": int(rows[1]["_digest"]) + 1}
    assert cluster.retrying("POST", path, [rounded]).json().get("reason") == "row_missing"
    keys = [{name: row[name] for name in ("k", "_row", "_digest")} for row in rows]
    assert cluster.retrying("POST", f"/v1/tables/{table}/deletions", keys).ok() == {"deleted": 3}


def test_a_key_tells_apart_two_bodies_with_one_quick_hash(cluster):
    columns = [{"name": "k", "type": "int64"}, {"name": "amount", "type": "int64"}, {"name": "note", "type": "string"}]
    table = create(cluster, {"columns": columns, "partition_by": "k", "primary_key": ["k"]})

    def body(first, eighth):
        """Trading the two amounts leaves its XXH3 as it is."""
        rows = {k: f"{k},1," for k in range(1, 20)} | {1: f"1,      {first},!$$!", 8: f"8,      {eighth},q'%`"}
        return "".join(
            f"{line}\n" for line in ["k,amount,note".ljust(63), *(row.ljust(63, "x") for row in rows.values())]
        )

    post(cluster, table, body(100, 200), **{"Idempotency-Key": "one"}).ok()
    assert post(cluster, table, body(200, 100), **{"Idempotency-Key": "one"}).status == 422


def test_a_fork_is_seen_after_its_row_was_updated(cluster):
    table = create(cluster, schema())
    post(cluster, table, TILL_A).ok()
    tea = next(row for row in stored(cluster, table) if row["item"] == "tea")
    cluster.retrying("POST", f"/v1/tables/{table}/rows?on_conflict=update", [{**tea, "item": "chai"}]).ok()
    assert post(cluster, table, TILL_B).status == 409


@pytest.mark.parametrize("partition_by", ["k", "_digest"])
def test_of_two_files_that_start_alike_and_come_at_once_one_is_refused(cluster, partition_by):
    for _ in range(10):
        table = create(cluster, schema(partition_by=partition_by))
        with ThreadPoolExecutor(2) as pool:
            answers = list(pool.map(functools.partial(post, cluster, table), (TILL_A, TILL_B)))
        assert sorted(answer.status for answer in answers) == [200, 409]
        kept, refused = (TILL_A, TILL_B) if answers[0].status == 200 else (TILL_B, TILL_A)
        delete(cluster, table, refused).ok()  # As the refusal advises.
        assert post(cluster, table, refused, "?source=second").ok()["inserted"] == 3
        assert delete(cluster, table, kept).ok() == {"deleted": 3}
        assert delete(cluster, table, refused, "?source=second").ok() == {"deleted": 3}
        for text in (TILL_A, TILL_B):
            assert delete(cluster, table, text, "?source=").ok() == {"deleted": 0, "missing": 3}


def test_a_refused_file_takes_no_row_of_its_acknowledged_twin(cluster):
    bodies = ["k,item\n1,coffee\n" + "".join(f"{k},{name}\n" for k in range(1, 21)) for name in "aba"]
    for _ in range(20):
        table = create(cluster, schema())
        with ThreadPoolExecutor(3) as pool:
            answers = list(pool.map(functools.partial(post, cluster, table), bodies))
        assert {answer.status for answer in answers} == {200, 409}
        for body in {body for body, answer in zip(bodies, answers, strict=True) if answer.status == 200}:
            assert post(cluster, table, body, "?skipped_lines=0").ok()["duplicates"] == 21


def test_a_repeated_deletion_gives_its_first_counts_and_deletes_nothing(cluster):
    table, grown = create(cluster, schema()), TILL_A + "1,bun\n"
    first, second = {"Idempotency-Key": "first"}, {"Idempotency-Key": "second"}
    post(cluster, table, grown).ok()
    assert delete(cluster, table, TILL_A, **first).ok() == {"deleted": 0, "shared": 3}
    delete(cluster, table, grown).ok()
    post(cluster, table, TILL_A).ok()
    assert delete(cluster, table, TILL_A, **first).ok() == {"deleted": 0, "shared": 3}
    assert delete(cluster, table, TILL_A, **second).ok() == {"deleted": 3}
    post(cluster, table, grown).ok()
    assert delete(cluster, table, TILL_A, **second).ok() == {"deleted": 3}
    assert len(stored(cluster, table)) == 4


@pytest.mark.parametrize("before", ["k,item\n2,other\n", "k,item\n1,coffee\n"])
def test_a_repeated_insert_gives_its_first_counts_after_its_file_was_corrected(cluster, before):
    table, key = create(cluster, schema()), {"Idempotency-Key": "once"}
    post(cluster, table, before).ok()
    first = post(cluster, table, TILL_A, "?source=", **key).ok()
    delete(cluster, table, TILL_A).ok()
    post(cluster, table, TILL_B).ok()
    assert post(cluster, table, TILL_A, "?source=", **key).ok() == first
    assert items(cluster, table) == ["cake", "coffee", "coffee"]


def test_a_deletion_keeps_another_files_rows_however_late_they_part(cluster):
    table, start = create(cluster, schema()), "k,item\n" + "1,coffee\n" * 20_000
    first, second = (start + f"1,{item}\n" * 70_000 for item in ("typo", "right"))
    for text in (first, second):
        post(cluster, table, text, "?skipped_lines=0").ok()  # As an earlier release stored any body.
    assert delete(cluster, table, first).ok() == {"deleted": 70_000, "shared": 20_000}
    assert delete(cluster, table, second).ok() == {"deleted": 90_000}


@pytest.mark.parametrize(
    ("name", "text", "plain", "other"),
    [
        ("till=a/a.csv", "k,item\n1,tea\n1,bun\n", "--folders=ignore", "--folders=columns"),
        ("a.tsv", "k\titem\n1\ttea\n1\tC:\\\\tmp\n", "--backslashes=text", "--backslashes=escape"),
    ],
)
def test_a_file_that_was_read_plainly_is_not_doubled_by_an_option(cluster, tmp_path, name, text, plain, other):
    table = create(cluster, schema("till"))
    (tmp_path / name).parent.mkdir(exist_ok=True)
    file = write(tmp_path / name, text)
    cluster.cli("load", table, file, plain)
    assert plain in refusal(cluster, table, file, other)
    assert "2 deleted" in cluster.cli("table", "delete", table, "--rows", file, plain).stdout
    assert "2 inserted" in cluster.cli("load", table, file, other).stdout
    assert "0 inserted, 2 already" in cluster.cli("load", table, file, other).stdout


def test_a_deletion_by_content_does_not_pass_over_keyed_rows_in_silence(cluster):
    table, sales = create(cluster, schema()), [{"k": 1, "item": "tea"}, {"k": 1, "item": "typo"}]
    with python.Client(cluster.url(), cluster.token) as client:
        client.insert(table, sales)
        assert cluster.retrying("POST", f"/v1/tables/{table}/deletions", sales).json().get("reason") == "row_missing"
        for options in ({}, {"source": ""}):
            with pytest.raises(python.TallyhostError, match=r"_digest|rows\(\)"):
                client.delete_rows(table, sales, **options)
        rows = client.rows(table, 1)
        assert [client.delete_rows(table, rows) for _ in range(2)] == [2, 0]
        assert client.insert(table, (row for row in rows if row["k"] == 2), key="an empty day").inserted == 0


def test_a_row_with_anothers_digest_neither_deletes_nor_replaces_it(cluster):
    table = create(cluster, {**schema(), "columns": [*schema("debit", "credit")["columns"][-2:], *schema()["columns"]]})
    other = "debit,credit,k,item\n,403,1,tea\n"
    post(cluster, table, "debit,credit,k,item\n400,,1,tea\n").ok()
    answers = [post(cluster, table, other, f"?on_conflict={rule}") for rule in ("skip", "replace")]
    assert [answer.status for answer in (*answers, delete(cluster, table, other))] == [409] * 3
    post(cluster, table, other, "?source=other").ok()
    assert {(row["debit"], row["credit"]) for row in stored(cluster, table)} == {("400", None), (None, "403")}


def test_parquet_floats_that_an_earlier_release_stored_as_text_are_not_doubled(cluster, tmp_path):
    table = create(cluster, schema())
    post(cluster, table, "k,item\n1,1e+05\n").ok()
    pq.write_table(pa.table({"k": [1], "item": [100000.0]}), tmp_path / "a.parquet")
    cluster.cli("load", table, tmp_path / "a.parquet", check=False)
    assert len(stored(cluster, table)) == 1


@pytest.mark.xfail(reason="stored digests rest on a hash with neighbouring seeds", raises=AssertionError, strict=True)
def test_rows_with_short_texts_in_neighbouring_columns_get_two_digests(cluster):
    table = create(cluster, {**schema(), "columns": [*schema("debit", "credit")["columns"][-2:], *schema()["columns"]]})
    post(cluster, table, "debit,credit,k,item\n400,,1,tea\n").ok()
    assert post(cluster, table, "debit,credit,k,item\n,403,1,tea\n").status == 200


def test_files_that_come_at_once_may_part_late(cluster):
    table, start = create(cluster, schema()), "k,item\n" + "1,coffee\n" * 9000
    with ThreadPoolExecutor(2) as pool:
        answers = pool.map(functools.partial(post, cluster, table), (start + "1,tea\n", start + "1,cake\n"))
    assert sorted(answer.status for answer in answers) == [200, 409]


def test_a_file_that_lost_a_race_is_refused_when_it_is_sent_again(cluster):
    for _ in range(10):
        table = create(cluster, schema())
        with ThreadPoolExecutor(2) as pool:
            answers = list(pool.map(functools.partial(post, cluster, table), (TILL_A, TILL_B)))
        assert post(cluster, table, TILL_B if answers[0].status == 200 else TILL_A).status == 409


def test_a_deletion_does_not_send_the_whole_file_to_every_partition(start_cluster):
    cluster, rows = start_cluster(partitions=120), 50_000
    columns = [{"name": name, "type": "int64"} for name in ("k", "_row", "_digest")]
    table = create(cluster, {"columns": columns, "partition_by": "_digest", "primary_key": ["_digest", "_row"]})
    text = "k\n" + "1\n" * rows
    post(cluster, table, text).ok()
    post(cluster, table, "k\n" + "1\n" * 30_000 + "2\n", "?skipped_lines=0").ok()  # As an earlier release stored it.

    def sent():
        return sum(cluster.metric("peer_sent_bytes_total", node) for node in cluster.ids)

    before = sent()
    assert delete(cluster, table, text).ok() == {"deleted": 20_000, "shared": 30_000}
    assert sent() - before < 300 * rows  # Eight bytes to each partition on another node would be 640 a row.


def test_a_file_that_parts_from_another_just_after_an_erased_row_is_refused(cluster):
    table, start = create(cluster, schema()), "k,item\n1,coffee\n1,coffee\n7,tea\n"
    post(cluster, table, start + "1,bun\n").ok()
    cluster.retrying("DELETE", f"/v1/tables/{table}/rows?key=7").ok()
    assert post(cluster, table, start + "1,cake\n").json().get("reason") == "same_start"
    assert post(cluster, table, start + "1,bun\n1,jam\n").ok() == {"inserted": 2, "duplicates": 3}


def test_a_file_that_was_cut_short_shares_no_row_with_the_next(cluster):
    table, first, second = create(cluster, schema()), "k,item\n1,coffee\n2,tea\n", "k,item\n1,coffee\n3,cake\n"
    post(cluster, table, first).ok()
    cluster.retrying("DELETE", f"/v1/tables/{table}/rows?key=1").ok()  # As if its last commit had failed.
    loaded = [post(cluster, table, text).status == 200 for text in (second, first)]
    assert len(items(cluster, table)) >= sum(loaded)
