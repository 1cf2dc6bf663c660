"""A backup saves each partition as it was at the start, whatever happens until that is copied."""

import contextlib
import threading
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import pytest
from conftest import StartCluster
from format_fixtures import NUMBERED
from harness import Cluster, Response, eventually
from test_backup_faults import NOTES, through

ROWS = [{"key": 1, "n": n, "text": f"note-{n:04}"} for n in range(100)]


def rows_of(cluster: Cluster, table: str = "notes", key: int = 1) -> list[Any]:
    rows = cluster.retrying("GET", f"/v1/tables/{table}/rows?key={key}").ok()["rows"]
    return sorted(rows, key=lambda row: row["n"])


def back_up_around(source: Cluster, folder: Path, meanwhile: Callable[[], object]) -> None:
    """Runs `meanwhile` after the backup's start, and before it reads anything."""

    def answer(verb: str, path: str, body: bytes) -> Response:
        if "/groups/" in path:
            with lock:
                while due:
                    due.pop()()
        return source.request(verb, path, body or None)

    lock, due = threading.Lock(), [meanwhile]
    done = through(answer, source, "backup", folder)
    assert done.returncode == 0 and not due, done.stderr


def restored(start_cluster: StartCluster, folder: Path, partitions: int = 1) -> Cluster:
    cluster = start_cluster(nodes=1, partitions=partitions)
    cluster.cli("restore", folder)
    return cluster


@pytest.mark.parametrize("fault", ["restart of all", "new disks"])
def test_the_state_of_the_start_outlasts_the_nodes_that_had_it(
    start_cluster: StartCluster, tmp_path: Path, fault: str
) -> None:
    def meanwhile() -> None:
        source.retrying("DELETE", "/v1/tables/notes").ok()
        if fault == "restart of all":
            source.kill(*source.ids)
        for node in source.ids:
            if fault == "new disks":
                source.kill(node)
                source.wipe(node)
            source.start(node)
            if fault == "new disks":
                source.await_healthy()

    source = start_cluster(partitions=1)
    source.create_table("notes", NOTES)
    source.insert("notes", ROWS, headers={"Idempotency-Key": "before"})
    back_up_around(source, tmp_path / "backup", meanwhile)
    target = restored(start_cluster, tmp_path / "backup")
    assert rows_of(target) == ROWS
    assert target.insert("notes", ROWS, headers={"Idempotency-Key": "before"})["inserted"] == len(ROWS)
    eventually(lambda: all(b"note-0042" not in block for block in blocks_of(source)), "the held blocks to go")


def blocks_of(cluster: Cluster) -> Iterator[bytes]:
    for path in cluster.dir.glob("node-*/groups/*/*.block"):
        with contextlib.suppress(FileNotFoundError):
            yield path.read_bytes()


def test_a_block_with_deleted_rows_is_saved_without_them_under_a_later_schema(
    start_cluster: StartCluster, tmp_path: Path
) -> None:
    source = start_cluster(nodes=1, partitions=1)
    source.create_table("notes", NOTES)
    source.insert("notes", [*ROWS, {"key": 2, "n": 0, "text": "ZQXJ-WKVY"}])
    source.retrying("POST", "/v1/tables/notes/purge").ok()
    assert any(b"ZQXJ-WKVY" in block for block in blocks_of(source))
    source.retrying("DELETE", "/v1/tables/notes/rows?key=2").ok()
    extra = {"name": "extra", "type": "string", "nullable": True}
    source.create_table("notes", {**NOTES, "columns": [*NOTES["columns"], extra]})
    source.cli("backup", tmp_path / "backup")
    assert all(b"ZQXJ" not in path.read_bytes() for path in (tmp_path / "backup").rglob("*") if path.is_file())
    target = restored(start_cluster, tmp_path / "backup")
    assert rows_of(target) == rows_of(source) and len(rows_of(target)) == len(ROWS) and not rows_of(target, key=2)


def test_a_purge_waits_until_the_hold_of_an_abandoned_backup_has_ended(start_cluster: StartCluster) -> None:
    cluster = start_cluster(nodes=1, partitions=1, limits={"write_id_tick": "200ms"})
    cluster.create_table("notes", NOTES)
    cluster.insert("notes", [{"key": 2, "n": 0, "text": "ZQXJ-WKVY"}])
    assert cluster.retrying("POST", "/v1/backup/holds/7?lease_s=3").status == 200
    cluster.retrying("DELETE", "/v1/tables/notes/rows?key=2").ok()
    cluster.retrying("POST", "/v1/tables/notes/purge").ok()
    assert all(b"ZQXJ" not in block for block in blocks_of(cluster))


def test_a_backup_whose_hold_has_ended_fails(start_cluster: StartCluster, tmp_path: Path) -> None:
    def releasing_at_once(verb: str, path: str, body: bytes) -> Response:
        response = source.request(verb, path, body or None)
        if verb == "POST" and "/holds/" in path:
            source.retrying("DELETE", path.split("?")[0]).ok()
        return response

    source = start_cluster(nodes=1, partitions=1)
    done = through(releasing_at_once, source, "backup", tmp_path / "backup")
    assert done.returncode == 1 and "start again" in done.stderr


def test_rows_that_keep_moving_between_tables_are_in_every_backup(start_cluster: StartCluster, tmp_path: Path) -> None:
    def keep_moving() -> None:
        turn = 0
        while not ended.is_set():
            source.create_table(f"t{turn + 1}", NOTES)
            source.insert(f"t{turn + 1}", [{"key": turn + 1, "n": 0, "text": "moving"}])
            source.retrying("DELETE", f"/v1/tables/t{turn}").ok()
            turn += 1

    source, ended = start_cluster(nodes=1, partitions=8), threading.Event()
    source.create_table("t0", NOTES)
    source.insert("t0", [{"key": 0, "n": 0, "text": "moving"}])
    with ThreadPoolExecutor() as pool:
        mover = pool.submit(keep_moving)
        try:
            for number in range(3):
                source.cli("backup", tmp_path / f"backup-{number}")
        finally:
            ended.set()
    mover.result()
    for number in range(3):
        target = restored(start_cluster, tmp_path / f"backup-{number}", partitions=8)
        names = [table["name"] for table in target.retrying("GET", "/v1/tables").ok()["tables"]]
        assert any(rows_of(target, name, int(name[1:])) for name in names), names


def test_an_update_from_during_a_backup_can_be_sent_again_after_one_of_its_rows_was_deleted(
    start_cluster: StartCluster, tmp_path: Path
) -> None:
    def work(cluster: Cluster) -> None:
        for path, rows in (
            ("rows?on_conflict=replace", [{"key": 1, "n": 1, "text": "pending", "cents": 700}]),
            ("rows?on_conflict=update", [{"key": 1, "n": n, "cents": 900} for n in (1, 2)]),
            ("deletions", [{"key": 1, "n": 2}]),
        ):
            cluster.retrying("POST", f"/v1/tables/notes/{path}", rows, headers={"Idempotency-Key": path}).ok()

    schema = {**NOTES, "columns": [*NOTES["columns"], {"name": "cents", "type": "int64", "nullable": True}]}
    source = start_cluster(nodes=1, partitions=1)
    source.create_table("notes", schema)
    source.insert("notes", ROWS[:4])
    before = rows_of(source)
    back_up_around(source, tmp_path / "backup", lambda: work(source))
    target = restored(start_cluster, tmp_path / "backup")
    assert rows_of(target) == before
    work(target)
    assert rows_of(target) == rows_of(source)


def test_a_restore_adds_no_claims_to_a_backup_of_this_release(start_cluster: StartCluster, tmp_path: Path) -> None:
    def block_bytes(folder: Path) -> int:
        return sum(path.stat().st_size for path in folder.rglob("*.block"))

    source = start_cluster(nodes=1, partitions=1)
    source.create_table("notes", NOTES)
    source.create_table("numbered", NUMBERED)
    for row in ROWS:
        source.insert("notes", [row], headers={"Idempotency-Key": row["text"]})
    source.cli("backup", tmp_path / "first")
    restored(start_cluster, tmp_path / "first").cli("backup", tmp_path / "second")
    assert block_bytes(tmp_path / "second") < 1.1 * block_bytes(tmp_path / "first")
