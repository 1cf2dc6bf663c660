"""No acknowledged write vanishes in a swap, and no erased row returns, whatever a client sends meanwhile."""

import itertools
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import pytest
from conftest import StartCluster
from harness import Cluster, Response
from small_tables import create

SCHEMA = {
    "columns": [{"name": "k", "type": "int64"}, {"name": "version", "type": "int64"}],
    "partition_by": "k",
    "primary_key": ["k"],
    "version_by": "version",
}
NUMBERS = [{"name": name, "type": "int64"} for name in ("_row", "_digest")]
KEYLESS = {"columns": [*SCHEMA["columns"], *NUMBERS], "partition_by": "k", "primary_key": ["k", "_row", "_digest"]}


class Table:
    def __init__(self, cluster: Cluster, schema: dict[str, Any] = SCHEMA) -> None:
        self.cluster, self.name = cluster, create(cluster, schema)
        self.path = f"/v1/tables/{self.name}"

    def send(self, path: str, keys: Any, version: int = 1, node: int | None = None, **headers: str) -> Response:
        rows = [{"k": key, "version": version} for key in keys]
        named = {name.replace("_", "-"): value for name, value in headers.items()}
        return self.cluster.request("POST", f"{self.path}/{path}", rows, headers=named, node=node)

    def erase(self, key: int, by: str) -> Any:
        if by == "partition key":
            return self.cluster.request("DELETE", f"{self.path}/rows?key={key}").ok()
        return self.cluster.request("POST", f"{self.path}/deletions", [{"k": key}]).ok()

    def begin(self, query: str = "", schema: Any = None) -> str:
        described = self.cluster.retrying("GET", self.path).headers
        headers = {name: described[name] for name in ("tallyhost-table-id", "tallyhost-table-version")}
        return str(self.cluster.retrying("POST", f"{self.path}/stages{query}", schema, headers=headers).ok()["stage"])

    def swap(self, stage: str) -> Response:
        return self.cluster.retrying("POST", f"{self.path}/stages/{stage}/swap")

    def replace_with(self, keys: Any, query: str = "", version: int = 1) -> Any:
        stage = self.begin(query)
        answer = self.send("rows", keys, version, tallyhost_table_id=stage).ok()
        self.swap(stage).ok()
        return answer

    def keys(self) -> list[int]:
        sql = f"select k, count(*) as n from {self.name} group by k order by k limit 1000"
        return [row["k"] for row in self.cluster.retrying("POST", "/v1/query", {"sql": sql}).ok()["rows"]]


def refusal(response: Response) -> tuple[int, str]:
    return response.status, response.json().get("reason", "")


@pytest.mark.parametrize("rule", ["reject", "skip", "replace", "update", "fill"])
def test_a_staged_table_refuses_other_rows_and_spends_no_key(cluster: Cluster, rule: str) -> None:
    table = Table(cluster)
    table.send("rows", [1]).ok()
    stage = table.begin()
    for node, key in itertools.product(cluster.ids, [{}, {"idempotency_key": "one"}]):
        assert refusal(table.send(f"rows?on_conflict={rule}", [2], node=node, **key)) == (409, "being_replaced")
    table.send("rows", [3], tallyhost_table_id=stage).ok()
    assert table.keys() == [1]
    table.swap(stage).ok()
    assert table.send(f"rows?on_conflict={rule}", [4], idempotency_key="one").ok()["inserted"] == 1
    assert table.keys() == [3, 4]


@pytest.mark.parametrize("by", ["primary key", "partition key"])
def test_a_delete_voids_a_stage_with_a_new_schema_unless_it_is_refused(cluster: Cluster, by: str) -> None:
    table = Table(cluster)
    table.send("rows", [1, 2]).ok()
    stage = table.begin(schema={**SCHEMA, "columns": SCHEMA["columns"][::-1]})
    assert table.send("deletions", ["no number"]).status == 400
    table.send("rows", [1, 2, 3], version=2, tallyhost_table_id=stage).ok()
    assert table.erase(1, by) == {"deleted": 1}
    assert refusal(table.swap(stage)) == (409, "stage_gone")
    assert table.send("rows", [4]).ok()["inserted"] == 1
    assert table.keys() == [2, 4]


def test_the_deletion_of_a_file_without_keys_voids_the_stage(cluster: Cluster, tmp_path: Path) -> None:
    table, file = Table(cluster, KEYLESS), tmp_path / "sales.csv"
    file.write_text("k,version\n1,1\n2,1\n")
    cluster.cli("load", table.name, file)
    stage = table.begin()
    table.send("rows", [1, 2], tallyhost_table_id=stage).ok()
    cluster.cli("table", "delete", table.name, f"--source={file}")
    assert refusal(table.swap(stage)) == (409, "stage_gone")
    assert table.keys() == []


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="a stage numbers its rows anew")
def test_a_replacement_without_a_key_outlasts_a_delete(cluster: Cluster) -> None:
    table = Table(cluster, KEYLESS)
    table.send("rows?source=sales", [1, 2]).ok()
    stage = table.begin()
    assert table.send("deletions?source=sales", [1, 2]).ok() == {"deleted": 2}
    if refusal(table.swap(stage)) == (409, "stage_gone"):
        pytest.fail("the delete has cancelled it")


def test_the_delete_of_a_partition_key_bars_rows_without_a_key_from_a_stage(cluster: Cluster) -> None:
    table = Table(cluster, KEYLESS)
    stage = table.begin()
    table.erase(1, "partition key")
    table.send("rows?source=sales", [1, 2, 1], tallyhost_table_id=stage).ok()
    table.swap(stage).ok()
    assert table.keys() == [2]


def test_a_read_of_rows_follows_swaps(cluster: Cluster) -> None:
    table = Table(cluster)
    table.send("rows", [1]).ok()
    with ThreadPoolExecutor() as pool:
        swaps = pool.submit(lambda: [table.replace_with([1]) for _ in range(10)])

        def read(node: int) -> None:
            while not swaps.done():
                assert len(cluster.request("GET", f"{table.path}/rows?key=1", node=node).ok()["rows"]) == 1

        list(pool.map(read, cluster.ids))
        swaps.result()


def test_deleted_versions_and_keys_outlast_swaps(cluster: Cluster) -> None:
    table = Table(cluster)
    keyed = [("rows", range(20)), ("rows?on_conflict=replace", range(20, 40)), ("deletions", [50])]
    table.send("rows", [50, 51]).ok()
    first = [table.send(path, keys, idempotency_key=path[:4] + path[-1]).ok() for path, keys in keyed]
    table.send("deletions", [51]).ok()

    def repeat(count: int = len(keyed)) -> None:
        again = [table.send(path, keys, idempotency_key=path[:4] + path[-1]).ok() for path, keys in keyed[:count]]
        assert again == first[:count]

    for _ in range(2):
        stage = table.begin()
        repeat(2)
        assert table.send("rows", [51, 52], tallyhost_table_id=stage).ok() == {
            "inserted": 1,
            "duplicates": 0,
            "stale": 1,
        }
        table.send("rows", [50], version=2, tallyhost_table_id=stage).ok()
        table.swap(stage).ok()
        repeat()
        assert table.send("rows", [51]).ok()["stale"] == 1
        assert refusal(table.send("rows", [60], idempotency_key="rowss")) == (422, "key_reused")
        assert table.keys() == [50, 52]


def test_two_stages_share_no_key(cluster: Cluster) -> None:
    table = Table(cluster)
    for _ in range(2):
        stage = table.begin()
        table.send("rows", [1], tallyhost_table_id=stage, idempotency_key="piece").ok()
        table.swap(stage).ok()
        assert table.keys() == [1]


def test_a_mirror_serves_deletes_and_no_other_writer(cluster: Cluster) -> None:
    table = Table(cluster)
    first = table.send("rows", [1], idempotency_key="early").ok()
    table.replace_with([2, 3], "?mirror=orders")
    refused = table.send("rows", [4])
    assert refusal(refused) == (409, "mirror")
    assert "--end" in refused.json()["detail"]
    assert table.send("rows", [1], idempotency_key="early").ok() == first
    assert table.send("deletions", [2]).ok() == {"deleted": 1}
    cluster.retrying("DELETE", f"{table.path}/mirror?source=orders").ok()
    table.send("rows", [4]).ok()
    assert table.keys() == [3, 4]


def test_an_old_command_is_told_the_way_on(cluster: Cluster) -> None:
    table = Table(cluster)
    for refused in (table.send("rows", [1], tallyhost_rescues="0"), table.send("rows?place=1.2.3.0", [1])):
        assert refusal(refused) == (409, "other_level")
        assert "upgrade finish" in refused.json()["detail"]
    assert table.keys() == []


def test_an_overtaken_piece_is_sent_again_under_its_key_and_counted_once(cluster: Cluster) -> None:
    table = Table(cluster)

    def piece(keys: Any, turn: int, key: str) -> Response:
        return table.send(f"rows?on_conflict=replace&turn={turn}", keys, tallyhost_losses="0", idempotency_key=key)

    piece([0], 20, "rival").ok()
    assert refusal(piece(range(1, 60), 10, "slow")) == (409, "overtaken")
    assert 1 < len(table.keys()) < 60
    assert piece(range(1, 60), 30, "slow").ok() == {"inserted": 59, "duplicates": 0}


@pytest.mark.parametrize("swaps", [1, 2])
def test_a_write_that_a_swap_finds_stored_in_part_is_stored_whole_by_its_repeat(cluster: Cluster, swaps: int) -> None:
    table = Table(cluster)

    def piece(keys: Any, turn: int, key: str) -> Response:
        return table.send(f"rows?on_conflict=replace&turn={turn}", keys, tallyhost_losses="0", idempotency_key=key)

    for swap in range(swaps):
        piece([0], 20, f"rival {swap}").ok()
        assert refusal(piece(range(1, 60), 10, "cut")) == (409, "overtaken")
        assert 1 < len(table.keys()) < 60
        table.replace_with([100])
    first = piece(range(1, 60), 30, "cut").ok()
    assert (first["inserted"], table.keys()) == (59, [*range(1, 60), 100])
    table.replace_with([101])
    assert (piece(range(1, 60), 30, "cut").ok(), table.keys()) == (first, [101])


def test_the_repeat_of_a_delete_leaves_a_stage_alone(cluster: Cluster) -> None:
    table = Table(cluster)
    table.send("rows", [1, 2, 3]).ok()

    def delete() -> list[Any]:
        by_key = cluster.retrying("DELETE", f"{table.path}/rows?key=2", headers={"Idempotency-Key": "key"})
        return [table.send("deletions", [1], idempotency_key="row").ok(), by_key.ok()]

    first, stage = delete(), table.begin()
    assert delete() == first
    table.send("rows", [1, 2], version=2, tallyhost_table_id=stage).ok()
    table.swap(stage).ok()
    assert table.keys() == [1, 2]


@pytest.mark.parametrize("by", ["primary key", "partition key"])
@pytest.mark.parametrize("has_versions", [False, True])
@pytest.mark.parametrize("rule", ["reject", "replace", "update"])
def test_a_replacement_outlasts_a_delete(cluster: Cluster, by: str, has_versions: bool, rule: str) -> None:
    """Rows 1 and 2 are in both tables, and 3 and 4 only in the new one. The odd ones come before their deletes."""
    table = Table(cluster, {key: value for key, value in SCHEMA.items() if has_versions or key != "version_by"})
    table.send("rows", [1, 2, 5]).ok()
    stage = table.begin()
    table.send("rows", [1, 3], version=2, tallyhost_table_id=stage).ok()
    assert [table.erase(key, by)["deleted"] for key in (1, 2, 3, 4)] == [1, 1, 0, 0]
    assert table.keys() == [5]
    filled = table.send(f"rows?on_conflict={rule}", range(1, 7), version=3, tallyhost_table_id=stage).ok()
    assert (filled["inserted"], filled["stale"]) == (2, 4)
    table.swap(stage).ok()
    assert table.keys() == [5, 6]
    assert table.send("rows", [1, 2], version=4).ok()["inserted"] == 2
    assert table.replace_with([1, 2, 3, 4], version=5)["inserted"] == 4


def test_a_delete_with_a_version_spares_the_newer_rows_of_a_stage(cluster: Cluster) -> None:
    table = Table(cluster)
    table.send("rows", [1, 2, 3, 4]).ok()
    stage = table.begin()
    table.send("rows", [1], version=2, tallyhost_table_id=stage).ok()
    table.send("rows", [2], version=3, tallyhost_table_id=stage).ok()
    assert table.send("deletions", [1, 2, 3, 4], version=2).ok() == {"deleted": 4}
    table.send("rows", [3], version=2, tallyhost_table_id=stage).ok()
    table.send("rows", [4], version=3, tallyhost_table_id=stage).ok()
    table.swap(stage).ok()
    assert table.keys() == [2, 4]


def test_a_delete_that_a_stage_finds_stored_in_part_takes_all_its_rows_from_it(cluster: Cluster) -> None:
    table = Table(cluster, {key: value for key, value in SCHEMA.items() if key != "version_by"})
    table.send("rows", range(60)).ok()

    def piece(keys: Any, turn: int, key: str) -> Response:
        return table.send(f"deletions?turn={turn}", keys, tallyhost_losses="0", idempotency_key=key)

    piece([0], 20, "rival").ok()
    assert refusal(piece(range(1, 60), 10, "cut")) == (409, "overtaken")
    stage = table.begin()
    assert piece(range(1, 60), 30, "cut").ok() == {"deleted": 59}
    table.send("rows", range(61), tallyhost_table_id=stage).ok()
    table.swap(stage).ok()
    assert table.keys() == [0, 60]


def test_no_delete_bars_the_later_changes_of_a_mirrors_source(cluster: Cluster) -> None:
    table = Table(cluster)
    stage = table.begin("?mirror=orders")
    table.erase(1, "partition key")
    assert refusal(table.swap(stage)) == (409, "stage_gone")


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="a copy may bring later changes of the row")
def test_a_copy_outlasts_a_delete(cluster: Cluster) -> None:
    table = Table(cluster)
    stage = table.begin("?mirror=orders")
    table.erase(1, "primary key")
    if refusal(table.swap(stage)) == (409, "stage_gone"):
        pytest.fail("the delete has cancelled it")


@pytest.mark.parametrize("by", ["primary key", "partition key"])
def test_an_abandoned_stage_leaves_no_versions(cluster: Cluster, by: str) -> None:
    table = Table(cluster)
    table.send("rows", [1]).ok()
    stage = table.begin()
    table.send("rows", [1, 2], version=900, tallyhost_table_id=stage).ok()
    assert [table.erase(key, by)["deleted"] for key in (1, 2)] == [1, 0]
    cluster.retrying("DELETE", f"{table.path}/stages/{stage}").ok()
    assert table.send("rows", [1]).ok()["stale"] == 1
    assert table.send("rows", [1, 2], version=2).ok()["inserted"] == 2


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="it starts anew in the new table")
def test_a_delete_across_a_swap_counts_all_its_rows(cluster: Cluster) -> None:
    table = Table(cluster, {key: value for key, value in SCHEMA.items() if key != "version_by"})
    table.send("rows", range(60)).ok()
    stage = table.begin()
    table.send("rows", range(60), tallyhost_table_id=stage).ok()

    def piece(keys: Any, turn: int, key: str) -> Response:
        return table.send(f"deletions?turn={turn}", keys, tallyhost_losses="0", idempotency_key=key)

    piece([0], 20, "rival").ok()
    assert refusal(piece(range(1, 60), 10, "cut")) == (409, "overtaken")
    table.swap(stage).ok()
    deleted = piece(range(1, 60), 30, "cut").ok()["deleted"]
    assert table.keys() == []
    if deleted != 59:
        pytest.fail(f"it counts {deleted} of its 59 rows")


def test_writes_that_race_a_replacement_are_refused_or_kept(cluster: Cluster) -> None:
    """Only those from before the stage opened are replaced. None gets an error that asks for a retry."""
    table, is_open, numbers = Table(cluster), threading.Event(), itertools.count(1)

    def write(node: int) -> list[int]:
        later: list[int] = []
        end = time.monotonic() + 30
        while len(later) < 3 and time.monotonic() < end:
            key, was_open = next(numbers), is_open.is_set()
            response = table.send("rows", [key], node=node)
            assert response.status == 200 or refusal(response) == (409, "being_replaced"), response.body
            if response.status == 200 and was_open:
                later.append(key)
        return later

    for _ in range(8):
        is_open.clear()
        with ThreadPoolExecutor() as pool:
            writers = [pool.submit(write, node) for node in cluster.ids]
            stage = table.begin()
            is_open.set()
            table.swap(stage).ok()
            later = {key for writer in writers for key in writer.result()}
        assert len(later) == 3 * len(cluster.ids)
        assert later <= set(table.keys())


def test_a_node_that_missed_a_whole_replacement_writes_to_the_new_table(start_cluster: StartCluster) -> None:
    cluster = start_cluster(nodes=3, gateways=1)
    table, late = Table(cluster), cluster.ids[-1]
    table.send("rows", [1, 2], node=late).ok()
    key = {"Idempotency-Key": "late"}

    cluster.pause(late)
    stage = table.begin()
    table.send("rows", [1, 2], tallyhost_table_id=stage).ok()
    with cluster.queued(late, "POST", f"{table.path}/rows", [{"k": 9, "version": 1}], key) as answer:
        cluster.resume(late)
        assert refusal(answer()) == (409, "being_replaced")
    assert table.keys() == [1, 2]

    cluster.pause(late)
    table.replace_with([1, 2, 3])
    with (
        cluster.queued(late, "POST", f"{table.path}/rows", [{"k": 9, "version": 1}], key) as inserted,
        cluster.queued(late, "POST", f"{table.path}/deletions", [{"k": 3}], {"Idempotency-Key": "erase"}) as deleted,
    ):
        cluster.resume(late)
        assert (inserted().ok()["inserted"], deleted().ok()) == (1, {"deleted": 1})
    assert table.keys() == [1, 2, 9]

    cluster.pause(late)
    stage = table.begin()
    table.send("rows", [1, 2, 9], version=5, tallyhost_table_id=stage).ok()
    with cluster.queued(late, "POST", f"{table.path}/deletions", [{"k": 1}], {"Idempotency-Key": "again"}) as deleted:
        cluster.resume(late)
        assert deleted().ok() == {"deleted": 1}
    table.swap(stage).ok()
    assert table.keys() == [2, 9]
