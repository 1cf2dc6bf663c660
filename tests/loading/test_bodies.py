"""In a table without a key, a body's source is its Idempotency-Key, if it has one, and its whole content."""

import functools
import json
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
import tallyhost as python
from conftest import StartCluster
from harness import Cluster, eventually
from small_tables import create, refusal, stored
from tills import (
    CHANGED,
    CSV,
    SHORT_TEXTS,
    TILL_A,
    TILL_B,
    TIMED,
    change,
    count,
    delete,
    items,
    load,
    post,
    schema,
    unload,
    write,
)


def test_a_bodys_source_is_its_key_or_else_its_content(cluster: Cluster) -> None:
    table = create(cluster, schema())
    for _ in range(2):
        for sale in range(3):
            assert post(cluster, table, "k,item\n1,bun\n", key=f"s{sale}").ok()["inserted"] == 1
    assert items(cluster, table) == ["bun"] * 3
    assert post(cluster, table, TILL_A).ok()["inserted"] == 3
    assert post(cluster, table, TILL_A).json()["reason"] == "repeated_body" and len(items(cluster, table)) == 6
    assert post(cluster, table, TILL_A, "?source=", key="by content").ok()["inserted"] == 0
    assert post(cluster, table, TILL_B).ok()["inserted"] == 3
    assert [post(cluster, table, TILL_B, "?source=b", key=key).ok()["inserted"] for key in "xy"] == [3, 0]


@pytest.mark.parametrize("how", ["update", "replace", "delete"])
def test_bodies_that_start_alike_share_no_row(cluster: Cluster, how: str) -> None:
    table, others = create(cluster, schema()), (TILL_B, "k,item\n1,coffee\n", TILL_A + "1,bun\n")
    post(cluster, table, TILL_A).ok()
    change(cluster, table, 3, how)
    before = items(cluster, table)
    assert [delete(cluster, table, body).json()["reason"] for body in others] == ["row_missing"] * 3
    assert [post(cluster, table, body).ok()["inserted"] for body in others] == [3, 1, 4]
    assert [delete(cluster, table, body).ok()["deleted"] for body in others] == [3, 1, 4]
    assert items(cluster, table) == before


@pytest.mark.parametrize("partition_by", ["k", "_digest"])
@pytest.mark.parametrize("query", ["", "?source="])
def test_bodies_that_start_alike_and_come_at_once_are_each_stored_once(
    cluster: Cluster, partition_by: str, query: str
) -> None:
    bodies = ["k,item\n1,coffee\n" + "".join(f"{k},{name}\n" for k in range(1, 21)) for name in "aba"]
    for _ in range(10):
        table = create(cluster, schema(partition_by=partition_by))
        with ThreadPoolExecutor(3) as pool:
            answers = list(pool.map(functools.partial(post, cluster, table, query=query), bodies))
        if query:
            assert sum(answer.ok()["inserted"] for answer in answers) == 42
        else:
            # Each twin may be the first in some partitions, and then both are told of the other.
            taken = [answer.ok() for answer in answers[::2] if answer.json().get("reason") != "repeated_body"]
            assert answers[1].ok() == {"inserted": 21, "duplicates": 0} and taken in ([], [answers[1].ok()])
        assert count(cluster, table) == 42
        assert [delete(cluster, table, body).ok() for body in bodies[:2]] == [{"deleted": 21}] * 2
        assert delete(cluster, table, bodies[0], "?source=").ok() == {"deleted": 0, "missing": 21}


def test_a_repeated_deletion_gives_its_first_counts_and_deletes_nothing(cluster: Cluster) -> None:
    table = create(cluster, schema())
    post(cluster, table, TILL_A + "1,bun\n").ok()
    for key, answer in (("first", {"deleted": 0, "missing": 3}), ("second", {"deleted": 3})):
        assert delete(cluster, table, TILL_A, "?source=", key).ok() == answer
        post(cluster, table, TILL_A).ok()
        assert delete(cluster, table, TILL_A, "?source=", key).ok() == answer
        assert len(stored(cluster, table)) == 7


@pytest.mark.parametrize("before", ["k,item\n2,other\n", "k,item\n1,coffee\n"])
def test_a_repeated_insert_gives_its_first_counts_after_its_file_was_corrected(cluster: Cluster, before: str) -> None:
    table = create(cluster, schema())
    post(cluster, table, before).ok()
    first = post(cluster, table, TILL_A, "?source=", "once").ok()
    for body in (before, TILL_A):
        delete(cluster, table, body).ok()
    post(cluster, table, TILL_B).ok()
    assert post(cluster, table, TILL_A, "?source=", "once").ok() == first
    assert items(cluster, table) == ["cake", "coffee", "coffee"]


@pytest.mark.parametrize("start", ["", ",,1,coffee\n"])
def test_rows_with_short_texts_in_neighbouring_columns_get_two_digests(
    cluster: Cluster, tmp_path: Path, start: str
) -> None:
    table, header = create(cluster, SHORT_TEXTS), "debit,credit,k,item\n" + start
    first, other, rows = header + "400,,1,tea\n", header + ",403,1,tea\n", 2 if start else 1
    post(cluster, table, first).ok()
    change(cluster, table, rows, "update")
    assert delete(cluster, table, other).status == 409
    assert post(cluster, table, other, "?on_conflict=replace").ok() == {"inserted": rows, "duplicates": 0}
    assert delete(cluster, table, other).ok() == {"deleted": rows} and "changed" in items(cluster, table)
    load(cluster, table, write(tmp_path / "a.csv", first))
    assert CHANGED in refusal(cluster, table, write(tmp_path / "a.csv", other))


@pytest.mark.parametrize("source", ["", "&source="])
def test_a_body_keeps_its_numbers_under_other_options_and_columns(cluster: Cluster, source: str) -> None:
    table, body = create(cluster, schema()), "k,item,till\n1,coffee,\n1, tea,a\n"
    post(cluster, table, body, "?unknown_columns=ignore").ok()
    cluster.create_table(table, schema("till"))
    assert post(cluster, table, body).json()["reason"] == "row_conflict"
    answer = post(cluster, table, body, f"?on_conflict=replace&spaces=trim{source}")
    assert answer.ok()["replaced"] == 1 if source else answer.json()["reason"] == "repeated_body"
    assert items(cluster, table) == ["coffee", "tea"]


def test_the_command_deletes_a_body(cluster: Cluster, tmp_path: Path) -> None:
    table = create(cluster, schema())
    post(cluster, table, TILL_A).ok()
    assert unload(cluster, table, write(tmp_path / "a.csv", TILL_A)) == 3


def test_a_body_as_large_as_a_message_is_stored_once(start_cluster: StartCluster) -> None:
    cluster = start_cluster(limits={"body_bytes": "8MiB", "message_bytes": "10MiB"})
    table, rows = create(cluster, schema()), 480_000
    body = "k,item\n" + "1,\n" * rows
    post(cluster, table, body).ok()
    for node in cluster.ids:
        answer = cluster.retrying("POST", f"/v1/tables/{table}/rows?source=", body, headers=CSV, node=node)
        assert answer.ok() == {"inserted": 0, "duplicates": rows}
        answer = cluster.retrying("POST", f"/v1/tables/{table}/rows", body, headers=CSV, node=node)
        assert (answer.status, answer.json()["reason"]) == (409, "repeated_body")
    assert count(cluster, table) == rows


def test_a_deletion_does_not_send_the_whole_body_to_every_partition(start_cluster: StartCluster) -> None:
    def sent() -> float:
        return sum(cluster.metric("peer_sent_bytes_total", node) for node in cluster.ids)

    cluster, rows = start_cluster(partitions=120), 50_000
    columns = [{"name": name, "type": "int64"} for name in ("k", "_row", "_digest")]
    table = create(cluster, {"columns": columns, "partition_by": "_digest", "primary_key": ["_digest", "_row"]})
    text, other = "k\n" + "1\n" * rows, "k\n" + "1\n" * 30_000 + "2\n"
    for body in (text, other):
        post(cluster, table, body).ok()
    before = sent()
    assert delete(cluster, table, text).ok() == {"deleted": rows}
    assert sent() - before < 300 * rows  # Eight bytes to each partition on another node would be 640 a row.
    assert delete(cluster, table, other).ok() == {"deleted": 30_001}


@pytest.mark.parametrize("restored", [False, True])
def test_a_body_that_followed_a_shorter_retention_is_sent_again(
    start_cluster: StartCluster, tmp_path: Path, restored: bool
) -> None:
    first, second = (f"k,item,at\n1,coffee,2020-01-01\n1,{row}\n" for row in ("tea,2020-01-01", "bun,2200-01-01"))
    cluster = start_cluster(nodes=1, limits={"expire_rows_interval": "200ms"})
    table = create(cluster, TIMED)
    post(cluster, table, first).ok()
    if restored:
        cluster.cli("backup", tmp_path / "backup")
        cluster = start_cluster(nodes=1, limits={"expire_rows_interval": "200ms"})
        cluster.cli("restore", tmp_path / "backup")
    cluster.create_table(table, {**TIMED, "retention_s": 3600})
    if not restored:
        eventually(lambda: not stored(cluster, table), "the rows to expire")
    assert post(cluster, table, second).ok()["inserted"] == 2


def test_a_correction_outlives_tools_that_round_and_invents_no_row(cluster: Cluster) -> None:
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


def test_a_key_tells_apart_two_bodies_with_one_quick_hash(cluster: Cluster) -> None:
    columns = [{"name": "k", "type": "int64"}, {"name": "amount", "type": "int64"}, {"name": "note", "type": "string"}]
    table = create(cluster, {"columns": columns, "partition_by": "k", "primary_key": ["k"]})

    def body(first: int, eighth: int) -> str:
        """Trading the two amounts leaves its XXH3 as it is."""
        rows = {k: f"{k},1," for k in range(1, 20)} | {1: f"1,      {first},!$$!", 8: f"8,      {eighth},q'%`"}
        return "".join(
            f"{line}\n" for line in ["k,amount,note".ljust(63), *(row.ljust(63, "x") for row in rows.values())]
        )

    post(cluster, table, body(100, 200), key="one").ok()
    assert post(cluster, table, body(200, 100), key="one").status == 422


def test_a_deletion_by_content_does_not_pass_over_keyed_rows_in_silence(cluster: Cluster) -> None:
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
