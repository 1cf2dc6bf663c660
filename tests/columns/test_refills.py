"""A replacement from the table's own export loses no write, and keeps the records of the table's sources."""

import json
import subprocess
from datetime import UTC, datetime, timedelta
from pathlib import Path
from typing import Any

import pytest
from broker import Broker
from exports import table_rows
from feeds import NUMBERED
from fees import drop
from harness import TALLYHOST, Cluster
from relay import relay
from servers import catches_up, following
from small_tables import create, refusal
from test_kafka_history import broker
from tills import erase, load, post, unload, write

__all__ = ["broker"]

TILL = "k,price\n1,1.50\n2,2.50\n3,3.50\n"


def prices(kind: str = "decimal(6,2)", *, keyed: bool = True, **more: Any) -> dict[str, Any]:
    numbers = [] if keyed else ["_row", "_digest"]
    columns = [{"name": name, "type": "int64"} for name in ("k", *numbers)]
    columns.insert(1, {"name": "price", "type": kind})
    return {"columns": columns, "partition_by": "k", "primary_key": ["k", *numbers], **more}


def refill(cluster: Cluster, table: str, rows: Path, schema: Any, *flags: str) -> subprocess.CompletedProcess[str]:
    file = write(rows.with_name("schema.json"), json.dumps(schema))
    return cluster.cli("load", table, rows, "--replace", "--schema", file, *flags, check=False)


def export_and_refill(cluster: Cluster, table: str, rows: Path, schema: Any, *flags: str) -> None:
    cluster.cli("export", table, rows, *flags)
    done = refill(cluster, table, rows, schema)
    assert done.returncode == 0, done.stderr


def keys(cluster: Cluster, table: str) -> list[int]:
    return sorted(row[0] for row in table_rows(cluster, table))


@pytest.mark.parametrize("change", ["insert", "update", "delete"])
def test_a_write_since_the_export_refuses_it(cluster: Cluster, tmp_path: Path, change: str) -> None:
    table = create(cluster, prices())
    post(cluster, table, TILL).ok()
    cluster.cli("export", table, tmp_path / "rows")
    if change == "delete":
        erase(cluster, table, 2)
    else:
        post(cluster, table, f"k,price\n{4 if change == 'insert' else 2},9\n", "?on_conflict=replace").ok()
    rows = sorted(table_rows(cluster, table))
    assert "have changed since the export" in refill(cluster, table, tmp_path / "rows", prices("decimal(7,3)")).stderr
    assert sorted(table_rows(cluster, table)) == rows
    post(cluster, table, "k,price\n5,9\n").ok()
    cluster.cli("load", table, tmp_path / "rows", "--replace", "--undo-changes")
    assert keys(cluster, table) == [1, 2, 3]


@pytest.mark.parametrize("kind", ["parquet", "csv", "ndjson"])
def test_what_changes_no_exported_row_does_not(cluster: Cluster, tmp_path: Path, kind: str) -> None:
    schema = prices()
    schema["columns"].insert(1, {"name": "gone", "type": "string", "nullable": True})
    table = create(cluster, schema)
    post(cluster, table, TILL).ok()
    drop(cluster, table, "gone").ok()
    cluster.cli("export", table, tmp_path / "rows", "--where=k < 3", f"--format={kind}")
    post(cluster, table, TILL).ok()
    erase(cluster, table, 7)
    cluster.cli("table", "purge", table)
    done = refill(cluster, table, tmp_path / "rows", prices("decimal(7,3)"))
    assert keys(cluster, table) == [1, 2], done.stderr


def test_nor_does_a_row_that_has_expired(cluster: Cluster, tmp_path: Path) -> None:
    schema = prices(order_by="at", retention_s=30 * 86400)
    schema["columns"].append({"name": "at", "type": "timestamp"})
    table = create(cluster, schema)
    times = [(datetime.now(UTC) - timedelta(days=days)).isoformat() for days in (1, 20)]
    post(cluster, table, f"k,price,at\n1,1,{times[0]}\n2,2,{times[1]}\n").ok()
    cluster.cli("export", table, tmp_path / "rows")
    cluster.cli(
        "table", "put", table, write(tmp_path / "shorter.json", json.dumps({**schema, "retention_s": 10 * 86400}))
    )
    erase(cluster, table, 2)  # As the next expiry would.
    cluster.cli("load", table, tmp_path / "rows", "--replace")


@pytest.mark.parametrize("keyed", [(False, False), (True, True), (True, False)], ids=str)
@pytest.mark.parametrize("kind", ["decimal(8,2)", "decimal(7,3)"])
def test_a_loaded_file_goes_on(cluster: Cluster, tmp_path: Path, kind: str, keyed: tuple[bool, bool]) -> None:
    table, till = create(cluster, prices(keyed=keyed[0])), write(tmp_path / "till.csv", TILL)
    load(cluster, table, till)
    erase(cluster, table, 2)
    export_and_refill(cluster, table, tmp_path / "rows", prices(kind, keyed=keyed[1], order_by="price"))
    if keyed[0] == keyed[1]:
        cluster.cli("load", table, tmp_path / "rows", "--replace")
    if not keyed[1]:
        assert "begins like the source" in refusal(cluster, table, write(tmp_path / "copy.csv", TILL))
    assert load(cluster, table, write(till, TILL + "4,4.50\n")) == (1, 3)
    assert keys(cluster, table) == [1, 3, 4]
    if keyed[0] == keyed[1]:
        assert unload(cluster, table, till) == 3


def test_a_new_key_sends_no_file_with_folder_values_again(cluster: Cluster, tmp_path: Path) -> None:
    old, new = prices(keyed=False), prices()
    for schema in old, new:
        schema["columns"].append({"name": "year", "type": "int64"})
    table, lake = create(cluster, old), tmp_path / "lake"
    (lake / "year=2026").mkdir(parents=True)
    write(lake / "year=2026" / "till.csv", TILL)
    cluster.cli("load", table, lake, "--folders=columns")
    erase(cluster, table, 2)
    cluster.cli("export", table, tmp_path / "rows")
    assert refill(cluster, table, tmp_path / "rows", new, "--unknown-columns=ignore").returncode == 0
    cluster.cli("load", table, lake, "--folders=columns")
    assert keys(cluster, table) == [1, 3]


@pytest.mark.parametrize("first_is_erased", [False, True])
def test_a_pipe_in_another_order_is_still_refused(cluster: Cluster, tmp_path: Path, first_is_erased: bool) -> None:
    def pipe(rows: str) -> str:
        command = [str(TALLYHOST), "load", table, "-", "--dir", str(cluster.dir)]
        return subprocess.run(command, input="k,price\n" + rows, text=True, capture_output=True, check=False).stderr

    table = create(cluster, prices(keyed=False))
    pipe("1,1.50\n2,2.50\n")
    if first_is_erased:
        erase(cluster, table, 1)
    export_and_refill(cluster, table, tmp_path / "rows", prices("decimal(7,3)", keyed=False))
    assert ("begins like" if first_is_erased else "has the first row of") in pipe("2,2.50\n1,1.50\n")
    pipe("3,3.50\n")
    assert keys(cluster, table) == ([2, 3] if first_is_erased else [1, 2, 3])


def test_a_loaded_file_is_still_known_in_another_format(cluster: Cluster, tmp_path: Path) -> None:
    table = create(cluster, prices(keyed=False))
    cluster.cli("load", table, write(tmp_path / "till.csv", TILL))
    export_and_refill(cluster, table, tmp_path / "rows", prices("decimal(7,3)", keyed=False))
    assert "begins like" in refusal(cluster, table, write(tmp_path / "till.json", '{"k": 1, "price": 1.5}\n'))
    cluster.cli("load", table, write(tmp_path / "till.csv", TILL + "4,4.50\n"))
    assert keys(cluster, table) == [1, 2, 3, 4]


@pytest.mark.parametrize("way", ["links", "release 0.9.0"])
def test_an_outdated_export_is_known_in_other_forms(cluster: Cluster, tmp_path: Path, way: str) -> None:
    table = create(cluster, prices())
    post(cluster, table, TILL).ok()
    cluster.cli("export", table, rows := tmp_path / "rows")
    (manifest,) = (file for file in rows.iterdir() if b'"table_id"' in file.read_bytes())
    if way == "links":
        (rows := tmp_path / "links").mkdir()
        for file in set(manifest.parent.iterdir()) - {manifest}:
            (rows / file.name).symlink_to(file)
    else:
        fields = json.loads(manifest.read_text())
        del fields["table_id"]
        manifest.write_text(json.dumps(fields))
    post(cluster, table, "k,price\n4,4.50\n").ok()
    assert "--undo-changes" in refusal(cluster, table, rows, "--replace")
    assert keys(cluster, table) == [1, 2, 3, 4]


def test_no_file_is_sent_again_for_the_lost_column_of_its_folder(cluster: Cluster, tmp_path: Path) -> None:
    table = create(cluster, {**prices(), "columns": [*prices()["columns"], {"name": "day", "type": "int64"}]})
    (tmp_path / "in" / "day=3").mkdir(parents=True)
    write(tmp_path / "in" / "day=3" / "till.csv", TILL)
    cluster.cli("load", table, tmp_path / "in", "--folders=columns", "--unknown-columns=ignore")
    erase(cluster, table, 2)
    cluster.cli("export", table, tmp_path / "rows")
    assert refill(cluster, table, tmp_path / "rows", prices(), "--unknown-columns=ignore").returncode == 0
    cluster.cli("load", table, tmp_path / "in", "--folders=columns", "--unknown-columns=ignore")
    assert keys(cluster, table) == [1, 3]


def test_a_load_that_has_stopped_refuses_it(cluster: Cluster, tmp_path: Path) -> None:
    table = create(cluster, prices())
    till = write(tmp_path / "till.csv", TILL + "3,9.99\n")
    refusal(cluster, table, till)
    stored = keys(cluster, table)
    cluster.cli("export", table, tmp_path / "rows")
    assert "only in part" in refill(cluster, table, tmp_path / "rows", prices(keyed=False)).stderr
    assert keys(cluster, table) == stored
    cluster.cli("load", table, till, "--on-conflict=skip")
    export_and_refill(cluster, table, tmp_path / "more", prices(keyed=False))
    for flags in [], ["--resend"]:
        assert "may never have been stored" in refusal(cluster, table, till, *flags)
    cluster.cli("load", table, write(till, TILL + "3,9.99\n4,4.50\n"), "--on-conflict=skip")
    assert keys(cluster, table) == [1, 2, 3, 4]


def test_a_batch_beyond_the_position_of_a_topic_refuses_it(cluster: Cluster, broker: Broker, tmp_path: Path) -> None:
    table = create(cluster, NUMBERED)
    url = broker.create(table)
    for number in 1, 2:
        broker.topics[table][0].add({"id": number, "account": number, "step": 1})
    with (
        relay(cluster, lambda *_: not keys(cluster, table)) as place,
        following(cluster, table, url, "--url", place, "--token", cluster.token) as follower,
    ):
        assert "cut short" in follower.failure()
    erase(cluster, table, 1)
    cluster.cli("export", table, tmp_path / "rows")
    assert "amid a batch" in refill(cluster, table, tmp_path / "rows", NUMBERED).stderr
    for folder in "more", "last":
        with following(cluster, table, url) as follower:
            assert catches_up(cluster, table, follower), follower.said()
            follower.stop()
        export_and_refill(cluster, table, tmp_path / folder, NUMBERED)
    assert keys(cluster, table) == [2]


def test_a_topic_goes_on(cluster: Cluster, broker: Broker, tmp_path: Path) -> None:
    table = create(cluster, NUMBERED)
    url = broker.create(table)

    def follow(*numbers: int) -> None:
        for number in numbers:
            broker.topics[table][0].add({"id": number, "account": number, "step": 1})
        with following(cluster, table, url) as follower:
            follower.await_following()
            assert catches_up(cluster, table, follower), follower.said()
            follower.stop()

    follow(1, 2)
    erase(cluster, table, 2)
    export_and_refill(cluster, table, tmp_path / "rows", {**NUMBERED, "order_by": "step"})
    follow(3)
    assert keys(cluster, table) == [1, 3]
