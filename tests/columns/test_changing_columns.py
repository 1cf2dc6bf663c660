"""Renaming, widening and dropping a column, allowing nulls, and giving a replacement a new schema."""

import json
import random
import string
from pathlib import Path
from typing import Any

from conftest import StartCluster
from exports import table_rows
from fees import REUSE, SMALL_BLOCKS, alter, ask, drop, first_columns, refusal, rename, schema_of, time_of
from fees import services as services
from harness import Cluster, eventually
from small_tables import create, create_with, stored
from test_erasure import holders

KEYLESS: dict[str, Any] = {
    "columns": [
        {"name": name, "type": "string" if name == "text" else "int32" if name == "v" else "int64"}
        for name in ("k", "v", "text", "_row", "_digest")
    ],
    "partition_by": "k",
    "primary_key": ["k", "_row", "_digest"],
}


def fee(n: int, **more: Any) -> dict[str, Any]:
    return {"k": n % 7, "note": "", "n": n, "at": time_of(n), "kind": "x", "a": 1, "b": 2, "price": 1, **more}


def write(cluster: Cluster, table: str, row: dict[str, Any], query: str = "", **options: Any) -> Any:
    return cluster.retrying("POST", f"/v1/tables/{table}/rows{query}", [{"k": 1, **row}], **options)


def detail(cluster: Cluster, *arguments: object) -> str:
    done = cluster.cli(*arguments, check=False)
    assert done.returncode == 1, done.stdout
    return done.stderr


def test_writers_keep_a_former_name_until_another_column_takes_it(cluster: Cluster) -> None:
    table = create_with(cluster, v="int32", w="int32")
    first = write(cluster, table, {"id": 1, "v": 1, "w": 2}, headers={"Idempotency-Key": "one"}).ok()
    for _ in range(2):
        cluster.cli("table", "rename-column", table, "v", "x")
    write(cluster, table, {"id": 2, "v": 3}, "?unknown_columns=ignore").ok()
    assert cluster.retrying("POST", "/v1/query", {"sql": f"select v from {table}"}).status == 400
    rename(cluster, table, "w", "v", REUSE).ok()
    write(cluster, table, {"id": 3, "v": 4}).ok()
    assert write(cluster, table, {"id": 1, "v": 1, "w": 2}, headers={"Idempotency-Key": "one"}).ok() == first
    assert [(row["x"], row["v"]) for row in stored(cluster, table)] == [(1, 2), (3, None), (None, 4)]


def test_what_cannot_be_changed_is_refused_with_the_way_on(cluster: Cluster) -> None:
    table = create_with(cluster, v="int64", w="decimal(6,2)")
    before = cluster.retrying("GET", f"/v1/tables/{table}").ok()
    cluster.create_table(table, {**before, "indexes": ["v"]})
    for fields in ({"type": "int32"}, {"type": "string"}, {"nullable": False}):
        assert "--replace --schema" in alter(cluster, table, "v", **fields).json()["detail"]
    for kind in ("decimal(5,2)", "decimal(9,3)"):
        assert refusal(alter(cluster, table, "w", type=kind)) == (409, "schema_differs")
    assert refusal(alter(cluster, table, "id", nullable=True)) == (400, "bad_schema")
    shorter = {**before, "columns": before["columns"][:-1]}
    assert "drop-column" in cluster.retrying("PUT", f"/v1/tables/{table}", shorter).json()["detail"]
    assert "indexes" in detail(cluster, "table", "drop-column", table, "v")
    assert "primary_key" in detail(cluster, "table", "drop-column", table, "id")
    assert refusal(drop(cluster, table, "none")) == (404, "unknown_column")
    assert refusal(rename(cluster, "none", "v", "x")) == (404, "unknown_table")
    assert refusal(rename(cluster, table, "v", "w")) == (409, "column_exists")
    assert refusal(rename(cluster, table, "id", "_row")) == (409, "key_column")
    for name in ("", "x" * 129, "a\nb"):
        assert refusal(rename(cluster, table, "v", name)) == (400, "bad_schema")
    assert cluster.retrying("GET", f"/v1/tables/{table}").ok() == {**before, "indexes": ["v"]}


def test_a_service_reads_a_widened_column_or_is_refused(start_cluster: StartCluster, services: dict[str, Path]) -> None:
    cluster = start_cluster(nodes=1, partitions=2, limits=SMALL_BLOCKS)
    cluster.create_table("fees", schema_of(first_columns()))
    cluster.insert("fees", map(fee, range(1000)))
    cluster.deploy("fees", services["int32"])
    assert "service fees" in alter(cluster, "fees", "a", nullable=True).json()["detail"]
    assert "service fees" in detail(cluster, "table", "drop-column", "fees", "kind")
    for name in "ab":
        alter(cluster, "fees", name, type="int64").ok()
    cluster.insert("fees", [fee(n, a=2**40 if n == 1500 else 1) for n in range(1000, 2000)])

    def is_summed(question: dict[str, str], expected: Any) -> bool:
        before = cluster.metric("sums_orders_total", 1)
        assert cluster.call("fees/sums", question).ok() == expected
        return cluster.metric("sums_orders_total", 1) > before

    eventually(lambda: is_summed({"to": time_of(1500)}, {"x": {"a": 1500, "b": 3000}}))
    assert refusal(cluster.call("fees/sums", {})) == (422, "overflow")
    cluster.deploy("fees", services["int64"])
    eventually(lambda: is_summed({}, {"x": {"a": 2**40 + 1999, "b": 4000}}))
    assert cluster.metric("reuse_differences_total", 1) == 0


def test_a_purge_erases_a_dropped_column(
    start_cluster: StartCluster, services: dict[str, Path], tmp_path: Path
) -> None:
    cluster = start_cluster(partitions=2, limits=SMALL_BLOCKS)
    draw = random.Random(1)
    secrets = ["".join(draw.choices(string.ascii_letters, k=24)) for _ in range(3)]
    cluster.create_table("fees", schema_of(first_columns()))
    cluster.insert("fees", [fee(n, kind=secrets[n % 3]) for n in range(3000)])
    cluster.cli("table", "purge", "fees")  # It puts the blocks into files.
    cluster.deploy("fees", services["int32"])
    cluster.cli("archive", "start", tmp_path / "archive")

    def leaves_copies() -> bool:
        for question in ({}, {"keys": [1]}):
            assert sorted(cluster.call("fees/sums", question).ok()) == sorted(secrets)
        return {".derived", ".sums"} <= {Path(path).suffix for path in holders(cluster.dir, secrets)}

    eventually(leaves_copies, "key files and sums")
    cluster.retrying("DELETE", "/v1/services/fees").ok()
    cluster.cli("table", "drop-column", "fees", "kind")
    assert "dropped" in write(cluster, "fees", fee(1)).json()["detail"]
    assert write(cluster, "fees", fee(1), "?unknown_columns=ignore").ok() == {"inserted": 0, "duplicates": 1}
    assert len(table_rows(cluster, "fees")[0]) == 7
    cluster.cli("table", "purge", "fees")
    # The stored answers of the calls above have the values too, until they are erased.
    assert [path for path in holders(tmp_path, secrets) if "results" not in path] == []
    alter(cluster, "fees", "kind", type="int32").ok()
    assert ask(cluster, "select count(*) as n, count(kind) as kinds from fees") == [{"n": 3000, "kinds": 0}]
    listed = ask(cluster, "select column_name from information_schema.columns where table_name = 'fees'")
    assert sorted(row["column_name"] for row in listed) == sorted(fee(1))


def test_a_file_without_keys_keeps_its_record(cluster: Cluster, tmp_path: Path) -> None:
    table, path = create(cluster, KEYLESS), tmp_path / "log.csv"
    path.write_text("k,v,text\n1,1,\n1,1,\n")
    cluster.cli("load", table, path)
    rename(cluster, table, "v", "w").ok()
    alter(cluster, table, "w", type="int64", nullable=True).ok()
    for refused in (
        drop(cluster, table, "w"),
        alter(cluster, table, "text", nullable=True),
        rename(cluster, table, "text", "v"),
    ):
        assert refusal(refused) == (409, "breaks_record")
        assert "log.csv" in refused.json()["detail"]
    path.write_text(path.read_text() + f"1,{2**40},a\n1,,b\n")
    cluster.cli("load", table, path)
    assert [row["w"] for row in stored(cluster, table)] == [1, 1, 2**40, None]
    cluster.cli("source", "forget", table, path)
    drop(cluster, table, "w").ok()


def test_a_file_with_a_dropped_column_brings_no_deleted_row_back(cluster: Cluster, tmp_path: Path) -> None:
    table, path = create_with(cluster, v="string", day="int32"), tmp_path / "day=1/rows.csv"
    path.parent.mkdir()
    path.write_text("k,id,v\n1,1,x\n2,2,x\n")
    cluster.cli("load", table, path, "--folders=columns")
    cluster.cli("table", "delete", table, "--key=2")
    for name, more in (("day", ""), ("v", "3,3,x\n")):
        drop(cluster, table, name).ok()
        path.write_text(path.read_text() + more)
        assert "--unknown-columns=ignore" in detail(cluster, "load", table, path, "--folders=columns")
        cluster.cli("load", table, path, "--folders=columns", "--unknown-columns=ignore")
    assert ask(cluster, f"select k from {table} order by k") == [{"k": 1}, {"k": 3}]


def test_a_replacement_takes_a_new_schema(
    start_cluster: StartCluster, services: dict[str, Path], tmp_path: Path
) -> None:
    cluster = start_cluster(nodes=1, partitions=2, limits=SMALL_BLOCKS)
    cluster.create_table("fees", schema_of(first_columns()))
    cluster.insert("fees", map(fee, range(500)))
    cluster.deploy("fees", services["int32"])
    rename(cluster, "fees", "a", "charge").ok()
    rows, path = tmp_path / "rows.json", tmp_path / "schema.json"
    rows.write_text(json.dumps([fee(n, price="free") for n in range(300)]))

    def command(**types: str) -> tuple[object, ...]:
        schema = cluster.retrying("GET", "/v1/tables/fees").ok()
        schema["columns"] = [{**one, "type": types.get(one["name"], one["type"])} for one in schema["columns"][::-1]]
        path.write_text(json.dumps(schema))
        return "load", "fees", rows, "--replace", "--schema", path

    assert "service fees" in detail(cluster, *command(price="string", b="float64"))
    cluster.retrying("PUT", "/v1/principals/writer", {"write": ["fees"]}).ok()
    token = cluster.retrying("POST", "/v1/principals/writer/tokens").ok()["token"]
    assert "admin" in detail(cluster, *command(price="string"), f"--token={token}")
    assert ask(cluster, "select sum(price) as price from fees") == [{"price": 500}]
    cluster.cli(*command(price="string"))
    assert ask(cluster, "select price, count(*) as n from fees group by price") == [{"price": "free", "n": 300}]
    assert cluster.call("fees/sums", {}).ok() == {"x": {"a": 300, "b": 600}}


def test_a_node_that_has_missed_the_changes_misplaces_nothing(start_cluster: StartCluster) -> None:
    cluster = start_cluster(gateways=3, partitions=3)
    columns = [{"name": name, "type": "int32"} for name in ("k", "v", "w")]
    table = create(cluster, {"columns": columns, "partition_by": "k", "primary_key": ["k"]})
    late = cluster.ids[-1]
    write(cluster, table, {"v": 1, "w": 2}, node=late).ok()
    cluster.pause(late)
    for old, new in (("v", "passing"), ("w", "v"), ("passing", "w")):
        rename(cluster, table, old, new, REUSE).ok()
    alter(cluster, table, "v", type="int64", nullable=True).ok()
    cluster.insert(table, [{"k": 2, "w": 3}])
    rows, key = [{"k": 3, "v": 5, "w": 6}], {"Idempotency-Key": "late"}
    question = {"sql": f"select count(v) as n, sum(v) as v from {table} where k < 3"}
    with (
        cluster.queued(late, "POST", f"/v1/tables/{table}/rows", rows, key) as written,
        cluster.queued(late, "POST", "/v1/query", question) as answered,
    ):
        cluster.resume(late)
        answer = answered()
        assert answer.retryable or answer.ok()["rows"] == [{"n": 1, "v": 2}]
        assert written().status in (200, 503, 504)
    cluster.insert(table, rows, headers=key, node=late)
    assert ask(cluster, f"select v, w from {table} order by k") == [
        {"v": 2, "w": 1},
        {"v": None, "w": 3},
        {"v": 5, "w": 6},
    ]
