"""A copy that starts by itself brings back no row that a client has deleted from a mirror."""

from decimal import Decimal
from pathlib import Path
from typing import Any

import pyarrow as pa
import pytest
from deltalake import DeltaTable, write_deltalake
from exports import table_rows
from fees import alter
from harness import Cluster
from pairs import NOTED, Pair
from pairs import server as server
from servers import Follower, Postgres, catches_up
from small_tables import create, create_with, refusal
from tills import erase, schema, today


def ids(cluster: Cluster, table: str) -> list[int]:
    return sorted(row[0] for row in table_rows(cluster, table))


def after(pair: Pair, follower: Follower, statements: str) -> list[int]:
    pair.run(statements)
    assert catches_up(pair.cluster, pair.name, follower), follower.said()
    return ids(pair.cluster, pair.name)


@pytest.mark.parametrize("versions", [{}, {"version_by": "step"}], ids=["plain", "versions"])
def test_a_row_stays_out_until_postgres_changes_it(
    cluster: Cluster, server: Postgres, versions: dict[str, Any]
) -> None:
    pair = Pair(cluster, server, {**NOTED, **versions})
    pair.run("insert into $ select n, n, 5 from generate_series(1, 4) n")
    with pair.follow() as follower:
        pair.await_equal(follower)
        erase(cluster, pair.name, 2)
        erase(cluster, pair.name, 3)
        cluster.retrying("POST", f"/v1/tables/{pair.name}/deletions", [{"account": 4, "id": 4}]).ok()
        assert after(pair, follower, "vacuum full $") == [1]
        assert after(pair, follower, "update $ set note = 'new' where id = 3") == [1, 3]
        assert after(pair, follower, "vacuum full $") == [1, 3]
        assert follower.said().count(" anew, as ") == 2
    with pair.follow("--copy-again") as follower:
        follower.await_following()
        assert after(pair, follower, "vacuum full $") == [1, 2, 3, 4]


def test_a_first_copy_has_the_rows_that_were_deleted_before(cluster: Cluster, server: Postgres) -> None:
    pair = Pair(cluster, server, {**NOTED, "version_by": "step"})
    pair.run("insert into $ values (1, 1, 5)")
    cluster.retrying("POST", f"/v1/tables/{pair.name}/rows", [{"id": 1, "account": 1, "step": 5}]).ok()
    erase(cluster, pair.name, 1)
    with pair.follow() as follower:
        follower.await_following()
        assert ids(cluster, pair.name) == [1]
        assert after(pair, follower, "vacuum full $") == [1]


@pytest.mark.parametrize("gains", [True, False])
def test_it_stays_out_after_a_change_of_version_by(cluster: Cluster, server: Postgres, gains: bool) -> None:
    versioned = {**NOTED, "version_by": "step"}
    pair = Pair(cluster, server, NOTED if gains else versioned)
    pair.run("insert into $ select n, n, 5 from generate_series(1, 3) n")
    with pair.follow() as follower:
        pair.await_equal(follower)
        erase(cluster, pair.name, 2)
        cluster.retrying("POST", f"/v1/tables/{pair.name}/deletions", [{"account": 3, "id": 3}]).ok()
        cluster.create_table(pair.name, versioned if gains else NOTED)
        assert after(pair, follower, "vacuum full $") == [1]
        assert after(pair, follower, "update $ set step = 6 where id = 3") == [1, 3]
        assert after(pair, follower, "vacuum full $") == [1, 3]


@pytest.mark.parametrize("versions", [{}, {"version_by": "step"}], ids=["plain", "versions"])
def test_a_row_that_is_inserted_after_a_truncation_comes(
    cluster: Cluster, server: Postgres, versions: dict[str, Any]
) -> None:
    pair = Pair(cluster, server, {**NOTED, **versions})
    fill = "insert into $ select n, n, 5 from generate_series(1, 3) n"
    pair.run(fill)
    with pair.follow() as follower:
        pair.await_equal(follower)
        erase(cluster, pair.name, 2)
        assert after(pair, follower, f"begin; truncate $; {fill}; commit") == [1, 2, 3]
        assert after(pair, follower, "vacuum full $") == [1, 2, 3]


@pytest.mark.xfail(strict=True, reason="a copy of a Delta table does not know which rows its commits have changed")
def test_a_delta_row_with_other_values_comes(cluster: Cluster, tmp_path: Path) -> None:
    table = create_with(cluster, v="string")
    write_deltalake(tmp_path, pa.table({"k": [1, 2], "id": [1, 2], "v": ["Ann", "Bob"]}))
    cluster.cli("load", table, tmp_path)
    erase(cluster, table, 2)
    write_deltalake(tmp_path, pa.table({"k": [1, 2], "id": [1, 2], "v": ["Cy", "Di"]}), mode="overwrite")
    cluster.cli("load", table, tmp_path)
    assert ids(cluster, table) == [1, 2]


@pytest.mark.parametrize(
    "later",
    [{"v": [Decimal("1.5")] * 2}, {"v": [Decimal("1.500")] * 2, "note": ["a", "b"]}],
    ids=["dropped column", "other scale"],
)
def test_another_schema_of_a_delta_table_leaves_it_out(
    cluster: Cluster, tmp_path: Path, later: dict[str, list[object]]
) -> None:
    table = create_with(cluster, v="string")
    alter(cluster, table, "note", type="string").ok()
    keys = {"k": [1, 2], "id": [1, 2]}
    write_deltalake(tmp_path, pa.table({**keys, "v": [Decimal("1.5")] * 2, "note": ["a", "b"]}))
    cluster.cli("load", table, tmp_path)
    erase(cluster, table, 2)
    write_deltalake(tmp_path, pa.table({**keys, **later}), mode="overwrite", schema_mode="overwrite")
    cluster.cli("load", table, tmp_path)
    assert ids(cluster, table) == [1]


def test_a_rewrite_of_a_delta_table_leaves_it_out(cluster: Cluster, tmp_path: Path) -> None:
    table = create_with(cluster)
    write_deltalake(tmp_path, pa.table({"k": [1, 2, 3], "id": [1, 2, 3]}))
    cluster.cli("load", table, tmp_path)
    erase(cluster, table, 2)
    DeltaTable(tmp_path).delete("k = 3")
    cluster.cli("load", table, tmp_path)
    assert ids(cluster, table) == [1]
    cluster.cli("load", table, tmp_path, "--copy-again")
    assert ids(cluster, table) == [1, 2]


def test_without_a_key_a_rewrite_stops_the_mirror(cluster: Cluster, tmp_path: Path) -> None:
    table = create(cluster, schema())
    write_deltalake(tmp_path, pa.table({"k": [1, 2, 3], "item": ["tea"] * 3}))
    cluster.cli("load", table, tmp_path)
    erase(cluster, table, 2)
    DeltaTable(tmp_path).delete("k = 3")
    assert "--copy-again" in refusal(cluster, table, tmp_path)
    assert ids(cluster, table) == [1, 3]
    cluster.cli("load", table, tmp_path, "--copy-again")
    assert ids(cluster, table) == [1, 2]


def test_without_a_key_but_with_a_retention_it_stays_out(cluster: Cluster, tmp_path: Path) -> None:
    columns = [*schema()["columns"], {"name": "at", "type": "timestamp"}]
    table = create(cluster, {**schema(), "columns": columns, "order_by": "at", "retention_s": 3650 * 86400})
    write_deltalake(tmp_path, pa.table({"k": [1, 2, 3, 4, 5], "item": ["tea"] * 5, "at": [today()] * 5}))
    cluster.cli("load", table, tmp_path)
    erase(cluster, table, 9)  # It has no such row.
    DeltaTable(tmp_path).delete("k = 5")
    cluster.cli("load", table, tmp_path)
    erase(cluster, table, 2)
    DeltaTable(tmp_path).delete("k = 3")
    assert "--copy-again" in refusal(cluster, table, tmp_path)
    assert ids(cluster, table) == [1, 3, 4]
    cluster.cli("load", table, tmp_path, "--copy-again")
    DeltaTable(tmp_path).delete("k = 4")
    cluster.cli("load", table, tmp_path)
    assert ids(cluster, table) == [1, 2]
