"""A copy that starts by itself brings back no row that a client has deleted from a mirror."""

import shutil
from decimal import Decimal
from pathlib import Path
from typing import Any

import pyarrow as pa
import pytest
from deltalake import DeltaTable, write_deltalake
from exports import table_rows
from fees import alter
from harness import Cluster
from pairs import NOTED, PARTITIONED, PLAIN, Pair, migrated_unwatched
from pairs import server as server
from servers import Follower, Postgres, catches_up, following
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
        assert after(pair, follower, "vacuum full $") == ([1, 3] if versions else [1, 2, 3, 4])


def test_a_copy_that_is_asked_for_needs_a_greater_version(cluster: Cluster, server: Postgres) -> None:
    pair = Pair(cluster, server, {**NOTED, "version_by": "step"})
    pair.run("insert into $ values (1, 1, 4), (2, 2, 5), (3, 3, 6)")
    rows = [{"id": n, "account": n, "step": 5} for n in (1, 2, 3)]
    cluster.retrying("POST", f"/v1/tables/{pair.name}/rows", rows).ok()
    erase(cluster, pair.name, 2)
    erase(cluster, pair.name, 3)
    with pair.follow("--copy-again") as follower:
        follower.await_following()
        assert after(pair, follower, "vacuum full $") == [1, 3]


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


@pytest.mark.parametrize("versions", [{}, {"version_by": "step"}], ids=["plain", "versions"])
@pytest.mark.parametrize(
    ("backlog", "kept"),
    [
        ("update $ set note = 'new' where id = 2; vacuum full $", [1, 2]),
        ("delete from $ where id = 3; insert into $ values (3, 3, 1); alter table $ alter id type int8", [1, 3]),
        ("alter table $ alter step set default 1; update $ set id = 5 where id = 1; vacuum full $", [5]),
    ],
    ids=["update", "new row", "other row"],
)
def test_a_change_that_a_copy_overtakes_lets_its_row_in(
    cluster: Cluster, server: Postgres, versions: dict[str, Any], backlog: str, kept: list[int]
) -> None:
    pair = Pair(cluster, server, {**NOTED, **versions})
    with pair.follow() as follower:
        follower.await_following()
        assert after(pair, follower, "insert into $ select n, n, 5 from generate_series(1, 3) n") == [1, 2, 3]
    erase(cluster, pair.name, 2)
    erase(cluster, pair.name, 3)
    pair.run(backlog)
    with pair.follow() as follower:
        assert after(pair, follower, "") == kept
        assert after(pair, follower, "vacuum full $") == kept


def names(cluster: Cluster, table: str) -> list[str]:
    return [row[2] for row in sorted(table_rows(cluster, table))]


def write_people(root: Path, *people: str) -> None:
    numbers = list(range(1, len(people) + 1))
    write_deltalake(root, pa.table({"k": numbers, "id": numbers, "v": people}), mode="overwrite")


@pytest.mark.parametrize("is_erased_there", [False, True])
def test_a_delta_row_with_other_values_stops_the_mirror(
    cluster: Cluster, tmp_path: Path, is_erased_there: bool
) -> None:
    table = create_with(cluster, v="string")
    write_people(tmp_path, "Ann", "Bob", "Eve")
    cluster.cli("load", table, tmp_path)
    erase(cluster, table, 2)
    write_people(tmp_path, "Cy", "Di", "Flo")
    assert "the key of its row 2 was deleted here, and the Delta table has" in refusal(cluster, table, tmp_path)
    with following(cluster, table, tmp_path) as follower:
        assert "--copy-again" in follower.failure()
    assert names(cluster, table) == ["Ann", "Eve"]
    if is_erased_there:
        DeltaTable(tmp_path).delete("k = 2")
    cluster.cli("load", table, tmp_path, *([] if is_erased_there else ["--copy-again"]))
    assert names(cluster, table) == (["Cy", "Flo"] if is_erased_there else ["Cy", "Di", "Flo"])


def test_changes_of_its_neighbours_leave_it_out(cluster: Cluster, tmp_path: Path) -> None:
    table = create_with(cluster, v="string")
    write_people(tmp_path, "Ann", "Bob")
    cluster.cli("load", table, tmp_path)
    erase(cluster, table, 2)
    write_deltalake(tmp_path, pa.table({"k": [3], "id": [3], "v": ["Eve"]}), mode="append")
    DeltaTable(tmp_path).optimize.compact()
    cluster.cli("load", table, tmp_path)
    DeltaTable(tmp_path).vacuum(retention_hours=0, enforce_retention_duration=False, dry_run=False)
    write_people(tmp_path, 'C"y', "Bob", "Di", "Flo")
    DeltaTable(tmp_path).create_checkpoint()
    cluster.cli("load", table, tmp_path)
    assert names(cluster, table) == ['C"y', "Di", "Flo"]


def test_a_vacuum_hides_no_change_of_a_deleted_row(cluster: Cluster, tmp_path: Path) -> None:
    table = create_with(cluster, v="string")
    write_people(tmp_path, "Ann", "Bob")
    cluster.cli("load", table, tmp_path)
    erase(cluster, table, 2)
    write_people(tmp_path, "Ann", "Di")
    DeltaTable(tmp_path).vacuum(retention_hours=0, enforce_retention_duration=False, dry_run=False)
    assert "may have changed it since version 0" in refusal(cluster, table, tmp_path)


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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only a kept hash of the erased values could tell")
def test_a_change_that_no_log_has_lets_its_row_in(cluster: Cluster, server: Postgres) -> None:
    pair = migrated_unwatched(cluster, server, PARTITIONED, "")
    cluster.retrying("POST", f"/v1/tables/{pair.name}/deletions", [{"account": 1, "id": 6}]).ok()
    pair.run("""alter table $ detach partition $_new; update $_new set step = 2;
        alter table $ attach partition $_new for values from (5) to (50)""")
    with pair.follow() as follower:
        assert not catches_up(cluster, pair.name, follower) or ids(cluster, pair.name) == [1, 6]


@pytest.mark.parametrize("has_key", [True, False])
def test_a_deleted_file_of_a_delta_table_stays_out(cluster: Cluster, tmp_path: Path, has_key: bool) -> None:
    def append(key: int) -> None:
        more = {"id": [key]} if has_key else {"item": ["tea"]}
        write_deltalake(tmp_path, pa.table({"k": [key], **more}), mode="append")

    table = create_with(cluster) if has_key else create(cluster, schema())
    append(1)
    (file,) = tmp_path.glob("*.parquet")
    cluster.cli("load", table, tmp_path)
    shutil.copy(file, copy := tmp_path.parent / f"{table}.parquet")
    cluster.cli("table", "delete", table, "--source", file, *(["--rows", copy] if has_key else []))
    append(2)
    cluster.cli("load", table, tmp_path)
    append(3)
    DeltaTable(tmp_path).delete("k = 3")
    done = cluster.cli("load", table, tmp_path, check=False)
    assert done.returncode == 0 if has_key else "--copy-again" in done.stderr
    assert ids(cluster, table) == [2]
    cluster.cli("load", table, tmp_path, "--copy-again")
    assert ids(cluster, table) == [1, 2]


def test_a_cleaned_log_leaves_out_the_row_of_an_untouched_file(cluster: Cluster, tmp_path: Path) -> None:
    table = create_with(cluster)
    for keys in [1, 2], [3]:
        write_deltalake(tmp_path, pa.table({"k": keys, "id": keys}), mode="append")
    cluster.cli("load", table, tmp_path)
    erase(cluster, table, 2)
    DeltaTable(tmp_path).delete("k = 3")
    DeltaTable(tmp_path).create_checkpoint()
    for version in 0, 1:
        (tmp_path / "_delta_log" / f"{version:020}.json").unlink()
    cluster.cli("load", table, tmp_path)
    assert ids(cluster, table) == [1]


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="the log goes by names, which two columns may have swapped"
)
def test_a_change_before_the_renaming_of_a_key_lets_its_row_in(cluster: Cluster, server: Postgres) -> None:
    pair = migrated_unwatched(cluster, server, PLAIN, "")
    cluster.retrying("POST", f"/v1/tables/{pair.name}/deletions", [{"account": 1, "id": 6}]).ok()
    pair.run("update $ set step = 2 where id = 6; alter table $ rename id to number")
    with pair.follow() as follower:
        assert after(pair, follower, "") == [1, 6]


def test_a_change_that_was_read_and_not_stored_lets_its_row_in(cluster: Cluster, server: Postgres) -> None:
    pair = migrated_unwatched(cluster, server, PLAIN, "")
    cluster.retrying("POST", f"/v1/tables/{pair.name}/deletions", [{"account": 1, "id": 6}]).ok()
    pair.run("begin; update $ set step = 2 where id = 6; insert into $ values (7, 1, null); commit")
    assert "--rejects" in pair.refusal()
    pair.run("alter table $ alter step type bigint using coalesce(step, 0)")
    with pair.follow() as follower:
        assert after(pair, follower, "") == [1, 6, 7]
