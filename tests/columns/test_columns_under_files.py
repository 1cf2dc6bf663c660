"""Loaded bytes are never sent again because the table has changed."""

import gzip
from pathlib import Path
from typing import Any

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from deltalake import write_deltalake
from exports import table_rows
from feeds import MOVING, NUMBERED, stored
from fees import alter, refusal, rename
from folders import append, await_a_look, put
from harness import Cluster
from servers import catches_up, following
from small_tables import create, create_with, values
from tills import erase, unload, write

IGNORE = "--unknown-columns=ignore"


def narrow(schema: dict[str, Any]) -> dict[str, Any]:
    columns = [{**column, "type": "int32"} if column["name"] == "step" else column for column in schema["columns"]]
    return {**schema, "columns": columns}


@pytest.mark.parametrize("schema", [MOVING, NUMBERED], ids=["key", "no_key"])
@pytest.mark.parametrize("meanwhile", ["runs", "grows", "is_packed"])
def test_a_widening_passes_over_a_rejected_row(
    cluster: Cluster, tmp_path: Path, schema: dict[str, Any], meanwhile: str
) -> None:
    table, folder = create(cluster, narrow(schema)), tmp_path / "in"
    log = write(folder / "log.csv", "id,account,step\n1,1,1\n2,2,3000000000\n3,3,3\n4,4,4\n")
    with following(cluster, table, folder, "--rejects", tmp_path / "rejects") as follower:
        await_a_look(cluster, table, follower)
        erase(cluster, table, 3)
        if meanwhile != "runs":
            follower.stop()
        alter(cluster, table, "step", type="int64").ok()
        append(log, "5,5,5000000000\n")
        if meanwhile == "is_packed":
            (folder / "log.csv.gz").write_bytes(gzip.compress(log.read_bytes()))
            log.unlink()
        if meanwhile != "runs":
            follower.start()
        await_a_look(cluster, table, follower)
    assert stored(cluster, table) == [(1, 1, 1), (4, 4, 4), (5, 5, 5_000_000_000)]
    if schema is NUMBERED:
        (log,) = folder.iterdir()
        assert "stored twice" in cluster.cli("load", table, log, "--resend", check=False).stderr
        assert unload(cluster, table, log) == 3


def test_a_new_column_sends_no_row_of_a_scheduled_load_again(cluster: Cluster, tmp_path: Path) -> None:
    table, file = create_with(cluster), write(tmp_path / "rows.csv", "k,id,v\n1,1,10\n2,2,20\n")
    cluster.cli("load", table, file, IGNORE)
    erase(cluster, table, 2)
    alter(cluster, table, "v", type="int64").ok()
    for _ in range(2):
        assert "values in a new column" in cluster.cli("load", table, file, IGNORE).stderr
    assert table_rows(cluster, table) == [(1, 1, None)]
    cluster.cli("load", table, file, "--on-conflict=fill")
    assert values(cluster, table) == [10]


def test_a_file_for_a_new_column_may_come_at_once(cluster: Cluster, tmp_path: Path) -> None:
    table = create_with(cluster)
    with following(cluster, table, tmp_path, IGNORE) as follower:
        for turn in range(4):
            pq.write_table(pa.table({"k": [1], "id": [turn], f"c{turn}": [7]}), tmp_path / ".next")
            await_a_look(cluster, table, follower)
            alter(cluster, table, f"c{turn}", type="int64").ok()
            (tmp_path / ".next").rename(tmp_path / f"{turn}.parquet")
        await_a_look(cluster, table, follower)
    assert [values(cluster, table, f"c{turn}")[turn] for turn in range(4)] == [7] * 4


def test_so_may_one_for_a_new_name(cluster: Cluster, tmp_path: Path) -> None:
    columns = [
        {**column, "name": "s0", "nullable": True} if column["name"] == "step" else column
        for column in NUMBERED["columns"]
    ]
    table = create(cluster, {**NUMBERED, "columns": columns})
    with following(cluster, table, tmp_path, IGNORE) as follower:
        for turn in range(1, 4):
            await_a_look(cluster, table, follower)
            rename(cluster, table, f"s{turn - 1}", f"s{turn}").ok()
            put(tmp_path / f"{turn}.csv", f"id,account,s{turn}\n{turn},1,7\n")
        await_a_look(cluster, table, follower)
    assert stored(cluster, table) == [(1, 1, 7), (2, 1, 7), (3, 1, 7)]


def test_so_may_a_commit(cluster: Cluster, tmp_path: Path) -> None:
    table = create_with(cluster)
    write_deltalake(tmp_path, pa.table({"k": [1], "id": [0]}))
    for turn in range(1, 4):
        with following(cluster, table, tmp_path) as follower:
            await_a_look(cluster, table, follower)
            alter(cluster, table, f"c{turn}", type="int64").ok()
            write_deltalake(
                tmp_path, pa.table({"k": [1], "id": [turn], f"c{turn}": [7]}), mode="append", schema_mode="merge"
            )
            assert catches_up(cluster, table, follower), follower.said()
        assert values(cluster, table, f"c{turn}")[turn] == 7


def test_a_delta_mirror_is_copied_after_a_rename(cluster: Cluster, tmp_path: Path) -> None:
    table = create_with(cluster, ammount="int64", other="int64")
    write_deltalake(tmp_path, pa.table({"k": [1], "id": [1], "amount": [10]}))
    cluster.cli("load", table, tmp_path, IGNORE)
    rename(cluster, table, "ammount", "amount").ok()
    assert refusal(rename(cluster, table, "other", "ammount")) == (409, "breaks_follower")
    cluster.cli("load", table, tmp_path, IGNORE)
    assert values(cluster, table, "amount") == [10]
