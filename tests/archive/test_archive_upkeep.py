"""The archive through stops, purges and loads."""

import errno
import random
import shutil
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from archives import now, rows_of
from conftest import StartCluster
from failing_calls import HANG, FailingCalls
from harness import eventually, tallyhost
from test_archive import archived, files_in, note, restored


def test_an_archive_that_is_started_again_drops_purged_rows(start_cluster: StartCluster, tmp_path: Path) -> None:
    source = archived(start_cluster, folder := tmp_path / "archive")
    source.insert("notes", [note(0, key=2, text="ZQXJ")])
    source.retrying("DELETE", "/v1/tables/notes/rows?key=2").ok()
    source.cli("archive", "stop")
    source.cli("table", "purge", "notes")
    source.cli("archive", "start", folder)
    source.stop(1)
    assert not [path for path in files_in(folder) if b"ZQXJ" in path.read_bytes()]

    # It drops its past only once.
    source.start(1)
    source.cli("archive", "start", folder)
    moment = now()
    source.cli("archive", "stop")
    source.cli("archive", "start", folder)
    tallyhost("restore", "--check", folder, "--to", moment)


def test_a_running_purge_raises_no_alert(start_cluster: StartCluster, tmp_path: Path) -> None:
    source = archived(start_cluster, tmp_path / "archive")
    for n in range(1, 4):
        source.insert("notes", [note(n, key=2)])
        source.retrying("DELETE", "/v1/tables/notes/rows?key=2").ok()
        source.cli("table", "purge", "notes")
    assert "the archive has lost" not in source.log(1)


def test_a_burst_of_writes_leaves_no_gap(start_cluster: StartCluster, tmp_path: Path) -> None:
    limits = {"log_keep_bytes": "8MiB", "log_segment_bytes": "1MiB"}
    source, noise = archived(start_cluster, folder := tmp_path / "archive", limits=limits), random.Random(1)
    batches = [[note(n, key, noise.randbytes(2000).hex()) for n in range(250)] for key in range(150)]
    with ThreadPoolExecutor(8) as pool:
        list(pool.map(lambda rows: source.insert("notes", rows[1:]), batches))
    source.cli("archive", "start", folder)
    assert "The archive has lost" not in str(source.status()["problems"])


def test_an_archive_drops_rows_that_were_purged_under_another(start_cluster: StartCluster, tmp_path: Path) -> None:
    source = archived(start_cluster, folder := tmp_path / "archive")
    source.insert("notes", [note(0, key=2, text="ZQXJ")])
    source.retrying("DELETE", "/v1/tables/notes/rows?key=2").ok()
    source.cli("archive", "stop")
    source.cli("archive", "start", tmp_path / "other")
    source.cli("table", "purge", "notes")
    moment = now()
    source.cli("archive", "stop")
    source.cli("archive", "start", tmp_path / "other")
    tallyhost("restore", "--check", tmp_path / "other", "--to", moment)
    source.cli("archive", "stop")
    source.cli("archive", "start", folder)
    source.stop(1)
    assert not [path for path in files_in(folder) if b"ZQXJ" in path.read_bytes()]


@pytest.mark.parametrize("restarts", [False, True])
@pytest.mark.parametrize("too_much", ["blocks/*/26/*", "bases/*"])
def test_a_purge_that_does_not_fit_gives_its_room_back(
    start_cluster: StartCluster, tmp_path: Path, monkeypatch: pytest.MonkeyPatch, too_much: str, restarts: bool
) -> None:
    calls = FailingCalls(tmp_path, monkeypatch)
    source = archived(start_cluster, folder := tmp_path / "archive")
    source.insert("notes", [note(0, key) for key in range(2, 50)])
    source.cli("archive", "start", folder)
    moment = now()
    (first_era,) = (folder / "blocks").iterdir()
    with calls.failing("open", errno.ENOSPC, folder / f"{too_much}.draft"):
        assert b"No space" in source.request("POST", "/v1/tables/notes/purge").body
        if restarts:
            source.kill(1)
    with calls.failing("open", errno.ENOSPC, folder / "*.draft"):
        if restarts:
            source.start(1)
        eventually(lambda: list((folder / "blocks").iterdir()) == [first_era], "the half copy to go")
    source.insert("notes", [note(1)])
    source.cli("archive", "stop")
    assert rows_of(restored(start_cluster, folder)) == [note(0), note(1)]
    tallyhost("restore", "--check", folder, "--to", moment)


def test_a_missed_purge_that_cannot_remove_copies_only_once(
    start_cluster: StartCluster, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    calls = FailingCalls(tmp_path, monkeypatch)
    source = archived(start_cluster, folder := tmp_path / "archive")
    source.insert("notes", [note(0, key=2, text="ZQXJ")])
    source.retrying("DELETE", "/v1/tables/notes/rows?key=2").ok()
    source.cli("archive", "stop")
    source.cli("table", "purge", "notes")
    (first_era,) = (folder / "blocks").iterdir()
    with calls.failing("remove-within", errno.EACCES, f"{first_era}*"):
        source.retrying("PUT", "/v1/archive", {"destination": str(folder)}).ok()
        eventually(lambda: source.log(1).count("failed on purpose") >= 4, "some attempts")
        assert len(files_in(folder / "bases")) == 2
        assert all("Permission denied" in source.status()["archive"]["trouble"] for _ in range(20))
        source.insert("notes", [note(1)])
    source.cli("archive", "stop")
    assert len(files_in(folder / "bases")) == 1
    assert not [path for path in files_in(folder) if b"ZQXJ" in path.read_bytes()]
    assert rows_of(restored(start_cluster, folder)) == [note(0), note(1)]


@pytest.mark.parametrize("restarts", [False, True])
def test_what_arrives_only_after_a_purge_is_removed_too(
    start_cluster: StartCluster, tmp_path: Path, restarts: bool
) -> None:
    source = archived(start_cluster, folder := tmp_path / "archive")
    source.insert("notes", [note(0, key=2, text="ZQXJ")])
    source.cli("archive", "stop")
    late = {path: path.read_bytes() for name in ("blocks", "logs") for path in files_in(folder / name)}
    assert any(b"ZQXJ" in content for content in late.values())
    source.cli("archive", "start", folder)
    source.retrying("DELETE", "/v1/tables/notes/rows?key=2").ok()
    source.cli("table", "purge", "notes")
    source.insert("notes", [note(1)])
    source.cli("archive", "start", folder)
    moment = now()
    source.stop(1) if restarts else source.pause(1)
    for path, content in late.items():
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_bytes(content)
    source.start(1) if restarts else source.resume(1)
    eventually(lambda: not any(path.exists() for path in late), "the late objects to go")
    source.cli("archive", "stop")
    assert rows_of(restored(start_cluster, folder, "--to", moment)) == [note(0), note(1)]


@pytest.mark.parametrize("refusal", [errno.ETIMEDOUT, errno.ENOSPC])
def test_a_whole_era_stays_while_a_head_that_names_it_may_arrive(
    start_cluster: StartCluster, tmp_path: Path, monkeypatch: pytest.MonkeyPatch, refusal: int
) -> None:
    calls = FailingCalls(tmp_path, monkeypatch)
    source = archived(start_cluster, folder := tmp_path / "archive")
    name = str(source.status()["archive"]["epoch"] + 1)
    (folder / "bases" / name).touch()  # As a purge leaves them just before its head.
    (era := folder / "blocks" / name).mkdir()
    with calls.failing("open", refusal, folder / "heads/*.draft"):
        eventually(lambda: source.log(1).count("failed on purpose") >= 3, "three writers to fail")
        assert era.exists() == (refusal == errno.ETIMEDOUT)
    eventually(lambda: not era.exists(), "the era to go once a later head is stored")


def test_a_keeper_that_stood_still_removes_nothing_of_a_new_archive(
    start_cluster: StartCluster, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    with monkeypatch.context() as patch:
        calls = FailingCalls(tmp_path, patch)
        old = archived(start_cluster, folder := tmp_path / "archive")
    old.cli("table", "purge", "notes")
    with calls.failing("read", HANG, folder / "label"):
        eventually(lambda: "failed on purpose" in old.log(1), "a round to hang")
        folder.rename(tmp_path / "aside")
        archived(start_cluster, folder).cli("archive", "stop")
        time.sleep(10)  # Then a sweep is due.
    eventually(lambda: "another cluster" in old.status()["archive"]["trouble"])
    assert rows_of(restored(start_cluster, folder)) == [note(0)]


def test_a_removal_that_stood_still_takes_nothing_of_a_new_archive(
    start_cluster: StartCluster, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    with monkeypatch.context() as patch:
        calls = FailingCalls(tmp_path, patch)
        old = archived(start_cluster, folder := tmp_path / "archive")
    with ThreadPoolExecutor(1) as pool, calls.failing("remove-within", HANG, folder / "blocks/*"):
        pool.submit(old.request, "POST", "/v1/tables/notes/purge")
        eventually(lambda: "failed on purpose" in old.log(1), "the removal to hang")
        shutil.rmtree(folder)
        archived(start_cluster, folder).cli("archive", "stop")
    eventually(lambda: "another cluster" in old.status()["archive"]["trouble"])
    assert rows_of(restored(start_cluster, folder)) == [note(0)]


@pytest.mark.xfail(reason="a deposed writer's head may yet name that base", raises=AssertionError, strict=True)
def test_a_new_keeper_frees_the_room_of_a_base_whose_head_did_not_fit(
    start_cluster: StartCluster, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    calls = FailingCalls(tmp_path, monkeypatch)
    source = archived(start_cluster, folder := tmp_path / "archive")
    name = str(source.status()["archive"]["epoch"] + 1)
    source.kill(1)
    (folder / "bases" / name).touch()  # As a purge leaves them just before its head.
    (era := folder / "blocks" / name).mkdir()
    with calls.failing("open", errno.ENOSPC, folder / "*.draft"):
        source.start(1)
        eventually(lambda: source.log(1).count("failed on purpose") >= 3, "three writers to fail")
        assert not era.exists()


@pytest.mark.xfail(reason="an archive has no retention", raises=AssertionError, strict=True)
def test_an_archive_can_drop_its_oldest_base_without_a_purge(start_cluster: StartCluster, tmp_path: Path) -> None:
    source = archived(start_cluster, folder := tmp_path / "archive")
    assert source.retrying("PUT", "/v1/archive", {"destination": str(folder), "retention": "1s"}).status == 200
