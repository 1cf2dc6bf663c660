"""A restored archive has the rows of the old cluster, however writes, expiry and retentions met after its base."""

import time
from pathlib import Path
from typing import Any

import pytest
from archives import (
    EXPIRING,
    QUICK_EXPIRY,
    RETENTION_S,
    Archived,
    await_expiry,
    confirm_retentions,
    row,
    rows_of,
    send,
    set_time,
    utc,
)
from conftest import StartCluster
from harness import Cluster, eventually
from small_tables import create, stored

DAY_S = 86400
LONGER = {**EXPIRING, "retention_s": 24 * RETENTION_S}
FOREVER = {name: value for name, value in EXPIRING.items() if name != "retention_s"}
SUBSCRIPTIONS = {
    "columns": [
        {"name": "key", "type": "int64"},
        {"name": "n", "type": "int64"},
        {"name": "at", "type": "timestamp"},
        {"name": "plan", "type": "string", "nullable": True},
    ],
    "partition_by": "key",
    "primary_key": ["key", "n"],
    "order_by": "at",
    "retention_s": 3600,
}


@pytest.fixture
def old(start_cluster: StartCluster, tmp_path: Path) -> Archived:
    return Archived(start_cluster, tmp_path)


def start_half_an_hour_ago(old: Archived, schema: dict[str, Any], rows: list[dict[str, Any]]) -> None:
    set_time(old.source, ago_s=1800)
    old.source.create_table("notes", schema)
    old.source.insert("notes", rows)
    old.start()


def come_to_the_present(old: Archived) -> None:
    set_time(old.source, ago_s=0)
    await_expiry(old.source)


def expire_row_1_after_the_base(old: Archived) -> None:
    start_half_an_hour_ago(old, EXPIRING, [row(1, RETENTION_S + 1200, cents=100)])
    come_to_the_present(old)


def keep_for(cluster: Cluster, key: str, retention_s: int) -> None:
    table = {**EXPIRING, "retention_s": retention_s}
    cluster.retrying("PUT", "/v1/tables/notes", table, headers={"Idempotency-Key": key}).ok()


def restored_rows(old: Archived) -> list[Any]:
    """They are the old cluster's, both at once and after the new one's own rounds of expiry."""
    target = old.restore()
    at_once = rows_of(target)
    await_expiry(target)
    assert at_once == rows_of(target) == rows_of(old.source)
    return at_once


def update_both(cluster: Cluster) -> None:
    assert send(cluster, "update", "on_conflict=update", [{"key": 1, "n": n, "cents": 900} for n in (1, 2)]).ok()


@pytest.mark.parametrize("rule", ["replace", "skip", "reject", "update"])
def test_a_key_that_was_used_again_after_its_row_expired_keeps_its_new_row(old: Archived, rule: str) -> None:
    expire_row_1_after_the_base(old)
    rows = [row(1, 0, cents=700), row(2, 0, cents=800)]
    assert send(old.source, "anew", f"on_conflict={rule}", rows).ok()["inserted"] == 2
    assert restored_rows(old) == rows


@pytest.mark.parametrize("order", ["insert_first", "alteration_first"])
def test_a_key_that_was_used_again_after_a_longer_retention_keeps_its_new_row(old: Archived, order: str) -> None:
    expire_row_1_after_the_base(old)
    rows = [row(1, 0, cents=700)]
    steps = [
        lambda: old.source.create_table("notes", LONGER),
        lambda: send(old.source, "anew", "on_conflict=skip", rows).ok(),
    ]
    for step in steps if order == "alteration_first" else reversed(steps):
        step()
    assert restored_rows(old) == rows


@pytest.mark.parametrize("first", ["anew", "history"])
def test_a_reused_key_and_history_that_followed_a_longer_retention_outlive_a_restore(old: Archived, first: str) -> None:
    expire_row_1_after_the_base(old)
    anew, history = [row(1, 0, cents=700)], [row(n, n * RETENTION_S, cents=100) for n in (2, 3, 4)]
    keep_for(old.source, "longer", 24 * RETENTION_S)
    writes = [("anew", "on_conflict=skip", anew), ("history", "", history)]
    for write in writes if first == "anew" else reversed(writes):
        send(old.source, *write).ok()
    assert restored_rows(old) == anew + history


def test_an_old_row_that_followed_a_passing_retention_outlives_a_restore(old: Archived) -> None:
    old.source.create_table("notes", LONGER)
    old.start()
    keep_for(old.source, "short", RETENTION_S)
    await_expiry(old.source)
    keep_for(old.source, "long", 24 * RETENTION_S)
    late = [row(1, 2 * RETENTION_S, cents=100)]
    send(old.source, "first", "", late).ok()
    assert restored_rows(old) == late


def test_rows_that_a_passing_retention_erased_do_not_outlive_a_restore(old: Archived) -> None:
    keep_for(old.source, "days-90", 90 * DAY_S)
    old.source.insert("notes", [row(1, 30 * DAY_S, cents=100)])
    old.start()
    keep_for(old.source, "days-7", 7 * DAY_S)
    await_expiry(old.source)
    keep_for(old.source, "days-60", 60 * DAY_S)
    assert restored_rows(old) == []


def test_rows_that_a_longer_retention_saved_outlive_a_restore(old: Archived) -> None:
    """By the retention of the base, the row is overdue in the new cluster."""
    rows = [row(1, RETENTION_S + 1200, cents=100)]
    start_half_an_hour_ago(old, EXPIRING, rows)
    keep_for(old.source, "keep", 0)
    target = old.restore()
    time.sleep(2)  # Ten rounds of expiry.
    assert rows_of(target) == rows_of(old.source) == rows


@pytest.mark.parametrize("stood_s", [0, DAY_S])
def test_a_spare_cluster_that_had_been_stopped_gets_the_new_row(
    old: Archived, start_cluster: StartCluster, stood_s: int
) -> None:
    """The time of a cluster stands still while it is stopped."""
    target = start_cluster(nodes=1, partitions=1, limits={"expire_rows_interval": "200ms"})
    set_time(target, ago_s=stood_s)
    expire_row_1_after_the_base(old)
    rows = [row(1, 0, cents=700)]
    send(old.source, "anew", "on_conflict=skip", rows).ok()
    old.source.cli("archive", "stop")
    target.cli("restore", old.folder)
    confirm_retentions(target)
    await_expiry(target)
    assert rows_of(target) == rows


@pytest.mark.parametrize("due_in_s", [120, -120])
def test_an_update_is_restored_though_one_of_its_rows_was_due_at_the_base(
    start_cluster: StartCluster, tmp_path: Path, due_in_s: int
) -> None:
    old = Archived(start_cluster, tmp_path, limits={"expire_rows_interval": "24h"})
    old.source.create_table("notes", EXPIRING)
    old.source.insert("notes", [row(1, RETENTION_S - due_in_s, cents=100), row(2, 0, cents=100)])
    old.start()
    update: list[dict[str, Any]] = [{"key": 1, "n": 1, "at": utc(time.time())}, {"key": 1, "n": 2, "cents": 900}]
    assert send(old.source, "update", "on_conflict=update", update).ok()["updated"] == 2
    assert [one["cents"] for one in restored_rows(old)] == [100, 900]


def test_an_update_is_restored_though_one_of_its_rows_has_expired_since(old: Archived) -> None:
    start_half_an_hour_ago(old, EXPIRING, [row(1, 0, cents=100), row(2, RETENTION_S + 1200, cents=100)])
    update_both(old.source)
    come_to_the_present(old)
    assert [one["cents"] for one in restored_rows(old)] == [900]


def test_an_update_is_restored_though_one_of_its_rows_is_due_only_in_the_new_cluster(old: Archived) -> None:
    start_half_an_hour_ago(old, EXPIRING, [row(1, 0, cents=100), row(2, RETENTION_S + 1200, cents=100)])
    update_both(old.source)
    target = old.restore()
    await_expiry(target)
    assert [one["cents"] for one in rows_of(target)] == [900]


@pytest.mark.parametrize("retention", ["before", "after"])
def test_an_update_is_restored_in_a_table_that_got_its_retention_after_the_base(old: Archived, retention: str) -> None:
    rows = [row(1, 0, cents=100), row(2, RETENTION_S + 1200, cents=100)]
    start_half_an_hour_ago(old, EXPIRING if retention == "before" else FOREVER, rows)
    old.source.create_table("notes", EXPIRING)
    await_expiry(old.source)
    update_both(old.source)
    come_to_the_present(old)
    assert [one["cents"] for one in restored_rows(old)] == [900]


def test_an_expired_row_keeps_out_no_later_row_and_a_live_one_still_does(old: Archived) -> None:
    """Rows 1 to 6 are due ten minutes after the base, and row 7 lives. Writes 4 to 6 come in time."""

    def write(n: int, rule: str, age_s: int, version: int, count: str) -> None:
        sent = row(n, age_s, cents=700) | {"version": version}
        assert send(old.source, f"write-{n}", f"on_conflict={rule}", [sent]).ok()[count] == 1, n

    columns = [*EXPIRING["columns"], {"name": "note", "type": "string", "nullable": True}]
    ages_s = dict.fromkeys(range(1, 7), RETENTION_S + 1200) | {7: 1800}
    rows = [row(n, age_s, cents=100) | {"version": 5, "note": "old"} for n, age_s in ages_s.items()]
    start_half_an_hour_ago(old, {**EXPIRING, "columns": columns, "version_by": "version"}, rows)
    write(4, "update", 0, 6, "updated")
    write(5, "update", 3000, 6, "updated")
    write(6, "replace", RETENTION_S + 1300, 4, "stale")
    come_to_the_present(old)
    write(1, "skip", 3000, 0, "inserted")
    write(2, "replace", 3000, 0, "inserted")
    write(3, "update", 3000, 0, "inserted")
    write(7, "skip", 0, 6, "skipped")
    kept = [(one["n"], one["cents"], one["note"]) for one in restored_rows(old)]
    assert kept == [*((n, 700, None) for n in range(1, 4)), (4, 700, "old"), (5, 700, "old"), (7, 100, "old")]


@pytest.mark.parametrize("renewed_by_s", [1800, DAY_S])
def test_a_renewal_keeps_the_other_values_of_its_row(old: Archived, renewed_by_s: int) -> None:
    """`at` is when a subscription ends. It was renewed half an hour ago, ten minutes before its row was due."""
    end = time.time() - 3600 - 1200
    start_half_an_hour_ago(old, SUBSCRIPTIONS, [{"key": 1, "n": 1, "at": utc(end), "plan": "gold"}])
    renewal = {"key": 1, "n": 1, "at": utc(end + renewed_by_s)}
    assert send(old.source, "renew", "on_conflict=update", [renewal]).ok()["updated"] == 1
    assert restored_rows(old) == [renewal | {"plan": "gold"}]


def test_an_update_that_made_an_expired_row_anew_brings_no_old_value_back(old: Archived) -> None:
    start_half_an_hour_ago(old, SUBSCRIPTIONS, [{"key": 1, "n": 1, "at": utc(time.time() - 4800), "plan": "gold"}])
    come_to_the_present(old)
    anew = {"key": 1, "n": 1, "at": utc(time.time())}
    send(old.source, "anew", "on_conflict=update", [anew]).ok()
    assert restored_rows(old) == [anew | {"plan": None}]


def test_a_table_that_was_made_again_keeps_its_rows(old: Archived) -> None:
    old.source.create_table("notes", EXPIRING)
    old.start()
    history = [row(n, 100 * RETENTION_S, cents=1) for n in (1, 2, 3)]
    old.source.create_table("notes", LONGER)
    old.source.retrying("DELETE", "/v1/tables/notes").ok()
    old.source.create_table("notes", FOREVER)
    send(old.source, "history", "", history).ok()
    target = old.restore()
    time.sleep(2)  # Ten rounds of expiry.
    assert rows_of(target) == history


def test_a_later_version_by_stays_set(old: Archived) -> None:
    old.source.create_table("notes", EXPIRING)
    old.start()
    new = row(1, 0, cents=700) | {"version": 5}
    for schema in (LONGER, {**LONGER, "version_by": "version"}):
        old.source.create_table("notes", schema)
    send(old.source, "new", "on_conflict=replace", [new]).ok()
    target = old.restore()
    send(target, "late", "on_conflict=replace", [new | {"version": 4, "cents": 100}]).ok()
    assert rows_of(target) == [new]


@pytest.mark.parametrize("restored", [False, True])
def test_a_file_that_starts_like_one_which_a_shorter_retention_erased_is_stored(old: Archived, restored: bool) -> None:
    def post(cluster: Cluster, item: str, day: str) -> Any:
        body = f"k,item,at\n1,coffee,2020-01-01\n1,{item},{day}\n"
        return cluster.retrying("POST", f"/v1/tables/{table}/rows", body, headers={"Content-Type": "text/csv"}).ok()

    types = {"k": "int64", "item": "string", "_row": "int64", "_digest": "int64", "at": "timestamp"}
    columns = [{"name": name, "type": kind} for name, kind in types.items()]
    timed = {"columns": columns, "partition_by": "k", "primary_key": ["k", "_digest", "_row"], "order_by": "at"}
    table = create(old.source, timed)
    post(old.source, "tea", "2020-01-01")
    old.start()
    cluster = old.restore() if restored else old.source
    cluster.create_table(table, {**timed, "retention_s": 3600})
    eventually(lambda: not stored(cluster, table), "the rows to expire")
    assert post(cluster, "bun", utc(time.time() + DAY_S))["inserted"] == 2


@pytest.mark.parametrize("word", ["longer", "same", "accept-time"])
def test_a_restore_erases_no_row_unasked(start_cluster: StartCluster, tmp_path: Path, word: str) -> None:
    source = start_cluster(nodes=1, partitions=1, limits={"expire_rows_interval": "1000h"})
    for table in ("notes", "events"):
        source.create_table(table, EXPIRING)
    source.insert("events", [row(0, 2 * RETENTION_S, 1)])
    source.cli("backup", tmp_path / "backup")
    target = start_cluster(nodes=1, partitions=1, limits=QUICK_EXPIRY)
    printed = target.cli("restore", tmp_path / "backup").stdout
    target.stop(1)
    target.start(1)
    target.create_table("notes", EXPIRING)
    await_expiry(target)
    assert len(rows_of(target, "events")) == 1
    assert "No row expires yet in events, notes" in printed
    assert "No row expires since the restore or rescue: table events" in str(target.status()["problems"])

    if word == "accept-time":
        target.cli("accept-time")
    else:
        target.create_table("events", LONGER if word == "longer" else EXPIRING)
    await_expiry(target)
    assert len(rows_of(target, "events")) == (1 if word == "longer" else 0)
    assert "No row expires" not in str(target.status()["problems"])
