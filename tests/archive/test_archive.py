"""`archive start`, `archive stop` and `restore --to`, with damage, gaps, purges and a folder that goes away."""

import os
import random
from pathlib import Path
from typing import Any

import pytest
from archives import now, rows_of
from conftest import StartCluster
from harness import Cluster, eventually, tallyhost
from test_backup_faults import NOTES


def note(n: int, key: int = 1, text: str = "") -> dict[str, Any]:
    return {"key": key, "n": n, "text": text}


def archived(start_cluster: StartCluster, folder: Path | str, **options: Any) -> Cluster:
    cluster = start_cluster(**{"nodes": 1, "partitions": 2, **options})
    cluster.create_table("notes", NOTES)
    cluster.insert("notes", [note(0)])
    cluster.cli("archive", "start", folder)
    return cluster


def restored(start_cluster: StartCluster, folder: Path | str, *flags: str) -> Cluster:
    cluster = start_cluster(nodes=1, partitions=2)
    cluster.cli("restore", folder, *flags)
    return cluster


def refusal(folder: Path | str, *flags: str) -> str:
    done = tallyhost("restore", "--check", folder, *flags, check=False)
    assert done.returncode == 1, done.stdout
    return done.stderr


def files_in(folder: Path) -> list[Path]:
    return sorted(path for path in folder.rglob("*") if path.is_file())


def test_a_dropped_table_is_restored_to_the_moment_before(start_cluster: StartCluster, tmp_path: Path) -> None:
    source = archived(start_cluster, folder := tmp_path / "archive", nodes=3)
    source.insert("notes", [note(1)], headers={"Idempotency-Key": "one"})
    before = now()
    source.retrying("DELETE", "/v1/tables/notes").ok()
    assert f"The archive in {folder} reaches to" in source.cli("status").stdout
    assert "ends at" in source.cli("archive", "stop").stdout and source.status()["archive"] is None

    assert restored(start_cluster, folder).retrying("GET", "/v1/tables").ok() == {"tables": []}
    target = restored(start_cluster, folder, "--to", before)
    assert rows_of(target) == [note(0), note(1)] and target.status()["archive"] is None
    assert target.insert("notes", [note(1)], headers={"Idempotency-Key": "one"})["inserted"] == 1
    assert target.insert("notes", [note(2)])["inserted"] == 1
    for outside in ("2020-01-01T00:00:00Z", now()):
        assert "but only the times from" in refusal(folder, "--to", outside)
    assert "--to takes a time" in refusal(folder, "--to", "noon")


def test_any_damaged_or_missing_file_is_refused_before_anything_changes(
    start_cluster: StartCluster, tmp_path: Path
) -> None:
    source, target = archived(start_cluster, folder := tmp_path / "archive"), start_cluster(nodes=1, partitions=2)
    for n in (1, 2):
        source.insert("notes", [note(n)])
        source.cli("archive", "start", folder)  # Waits until it has caught up.
    source.cli("archive", "stop")
    source.down()
    unused = ("spare-label", "stopped")  # By a restore.
    needed = [path for path in files_in(folder) if path.suffix != ".draft" and path.name not in unused]
    assert {path.relative_to(folder).parts[0] for path in needed} == {"label", "bases", "blocks", "heads", "logs"}
    whole = tallyhost("restore", "--check", folder).stdout
    for path in needed:
        sound = path.read_bytes()
        path.unlink()
        if tallyhost("restore", "--check", folder, check=False).stdout == whole:
            assert path == needed[-1], "only a last segment may have come too late for the head"
            continue
        middle = len(sound) // 2
        for damaged in (None, sound[:-1], sound[:middle] + bytes([sound[middle] ^ 1]) + sound[middle + 1 :]):
            if damaged is not None:
                path.write_bytes(damaged)
            if damaged is not None and path.name == "label":  # The spare stands in.
                assert tallyhost("restore", "--check", folder).stdout == whole
            else:
                assert "cannot use" in target.cli("restore", folder, check=False).stderr, path
        path.write_bytes(sound)
    assert target.retrying("GET", "/v1/tables").ok() == {"tables": []}
    target.cli("restore", folder)
    assert rows_of(target) == [note(n) for n in range(3)]


@pytest.mark.parametrize("fault", ["gone", "hanging"])
def test_a_folder_out_of_reach_stalls_no_write_and_is_reported(
    start_cluster: StartCluster, tmp_path: Path, fault: str
) -> None:
    source = archived(start_cluster, folder := tmp_path / "archive")
    label, aside = folder / "label", tmp_path / "aside"
    if fault == "gone":
        folder.rename(aside)
    else:  # A pipe without a writer keeps its reader waiting.
        label.rename(aside)
        os.mkfifo(label)
    try:
        source.insert("notes", [note(1)])
        eventually(lambda: "The archive is" in str(source.status()["problems"]), "the warning")
        eventually(lambda: source.metric("archive_lag_seconds", 1) > 10, "the metric")
        assert source.status()["archive"]["trouble"]
        source.insert("notes", [note(2)])
        source.cli("backup", tmp_path / "backup")
    finally:
        pipe = os.open(label, os.O_RDWR) if fault == "hanging" else None
        aside.rename(folder if fault == "gone" else label)
        if pipe is not None:
            os.close(pipe)
    source.cli("archive", "start", folder)
    assert "The archive is" not in str(source.status()["problems"])
    assert len(files_in(folder / "bases")) == 1, "the logs have bridged it"
    assert rows_of(restored(start_cluster, folder)) == [note(n) for n in range(3)]


def test_a_purge_fails_without_the_archive_and_then_leaves_no_erased_byte_in_it(
    start_cluster: StartCluster, tmp_path: Path
) -> None:
    def places_with_erased_bytes() -> set[str]:
        files = (path for path in files_in(folder) if path.suffix != ".draft" or "blocks" in path.parts)
        return {path.relative_to(folder).parts[0] for path in files if b"ZQXJ" in path.read_bytes()}

    source, folder = start_cluster(partitions=2), tmp_path / "archive"
    source.create_table("notes", NOTES)
    source.insert("notes", [note(0), note(0, key=2, text="ZQXJ-in-the-base")])
    source.cli("archive", "start", folder)
    source.insert("notes", [note(1, key=2, text="ZQXJ-in-the-log")])
    before = now()
    source.retrying("DELETE", "/v1/tables/notes/rows?key=2").ok()
    source.cli("archive", "stop")
    assert places_with_erased_bytes() == {"blocks", "logs"}
    source.cli("archive", "start", folder)

    folder.rename(tmp_path / "aside")
    purge = ("POST", "/v1/tables/notes/purge")
    eventually(lambda: source.request(*purge).json()["reason"] == "archive_unreached", "the refusal")
    (tmp_path / "aside").rename(folder)
    assert "no earlier time can be restored" in source.cli("table", "purge", "notes").stderr
    source.insert("notes", [note(1)])
    source.cli("archive", "stop")
    assert not places_with_erased_bytes() and "does not hold" in refusal(folder, "--to", before)
    target = restored(start_cluster, folder)
    assert rows_of(target) == [note(0), note(1)] and not rows_of(target, key=2)


def test_a_gap_starts_a_new_base_and_both_sides_of_it_are_restored(start_cluster: StartCluster, tmp_path: Path) -> None:
    limits = {"log_keep_bytes": "8MiB", "log_segment_bytes": "1MiB"}
    source = archived(start_cluster, folder := tmp_path / "archive", limits=limits)
    before = now()
    source.cli("archive", "stop")
    source.insert("notes", [note(1)])
    within = now()
    source.stop(1)  # A running node would keep its log for the archive a little longer.
    source.start(1)
    source.create_table("filler", NOTES)
    for key in range(40):  # That cuts the logs.
        source.insert("filler", [note(n, key, "x" * 4000) for n in range(250)])
    source.cli("archive", "start", folder)
    assert ", and from" in refusal(folder, "--to", within)
    assert rows_of(restored(start_cluster, folder, "--to", before)) == [note(0)]
    assert rows_of(restored(start_cluster, folder)) == [note(0), note(1)]


def test_a_lost_disk_starts_a_new_base(start_cluster: StartCluster, tmp_path: Path) -> None:
    source = archived(start_cluster, folder := tmp_path / "archive", nodes=3)
    keeper = source.await_healthy()["catalog"]["leader"]
    source.kill(keeper)
    source.cli("declare-lost", keeper, "--yes")
    source.insert("notes", [note(1)])
    source.cli("archive", "start", folder)
    assert len(files_in(folder / "bases")) == 2
    assert rows_of(restored(start_cluster, folder)) == [note(0), note(1)]


def test_logs_that_outgrow_their_base_bring_another_which_shares_its_blocks(
    start_cluster: StartCluster, tmp_path: Path
) -> None:
    def rows(key: int, count: int) -> list[dict[str, Any]]:
        return [note(n, key, random.Random(key * n).randbytes(500).hex()) for n in range(count)]

    source, folder = start_cluster(nodes=1, partitions=2, limits={"archive_log_bytes": "64KiB"}), tmp_path / "archive"
    for table in ("old", "notes"):
        source.create_table(table, NOTES)
    source.insert("old", rows(1, 100))
    source.cli("archive", "start", folder)
    block = max((path.read_bytes() for path in files_in(folder / "blocks")), key=len)
    source.insert("notes", rows(2, 300))
    eventually(lambda: len(list((folder / "bases").glob("*[0-9]"))) == 2, "the second base")
    source.cli("archive", "stop")
    assert len(block) > 50_000 and sum(path.read_bytes() == block for path in files_in(folder / "blocks")) == 1
    files_in(folder / "bases")[0].unlink()
    target = restored(start_cluster, folder)
    assert rows_of(target, "old") == rows(1, 100) and rows_of(target, key=2) == rows(2, 300)


def test_a_wrong_destination_is_refused(start_cluster: StartCluster, tmp_path: Path) -> None:
    def start(cluster: Cluster, place: object) -> str:
        return cluster.cli("archive", "start", place, check=False).stderr

    source, other = archived(start_cluster, folder := tmp_path / "archive"), start_cluster(nodes=1, partitions=2)
    assert "another cluster" in start(other, folder)
    assert "new or empty folder" in start(other, tmp_path)
    assert "cannot create" in start(other, tmp_path / "no" / "parent")
    assert other.request("PUT", "/v1/archive", {"destination": "relative"}).json()["reason"] == "bad_destination"
    assert other.status()["archive"] is None and "keeps no archive" in other.cli("archive", "stop").stdout
    assert "stop that one first" in start(source, tmp_path / "second") and not (tmp_path / "second").exists()
    other.cli("archive", "start", tmp_path / "own")
    assert "keeps an archive" in other.cli("restore", folder, check=False).stderr
