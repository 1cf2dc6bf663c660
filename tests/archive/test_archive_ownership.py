"""One cluster writes an archive, where it began, and no command or status claims more than the archive has."""

import contextlib
import json
import os
import shutil
import subprocess
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from archives import rows_of
from conftest import StartCluster
from harness import TALLYHOST, Cluster, eventually, tallyhost
from test_archive import archived, files_in, note, restored


def test_a_repeated_start_labels_no_empty_mount_point(start_cluster: StartCluster, tmp_path: Path) -> None:
    source = archived(start_cluster, folder := tmp_path / "archive")
    source.stop(1)
    folder.rename(tmp_path / "away")
    folder.mkdir()
    source.start(1)
    source.insert("notes", [note(1)])
    assert source.cli("archive", "start", folder, check=False).returncode != 0
    assert not list(folder.iterdir())
    source.cli("archive", "stop", "--abandon")
    source.cli("archive", "start", folder)


def without_its_folder(start_cluster: StartCluster, folder: Path) -> Cluster:
    source = archived(start_cluster, folder)
    source.stop(1)
    folder.rename(folder.with_name("away"))
    source.start(1)
    source.insert("notes", [note(1)])
    return source


def test_a_stop_leaves_an_archive_running_that_lacks_writes(start_cluster: StartCluster, tmp_path: Path) -> None:
    source = without_its_folder(start_cluster, folder := tmp_path / "archive")
    refused = source.cli("archive", "stop", check=False)
    assert refused.returncode != 0 and "--abandon" in refused.stderr
    (tmp_path / "away").rename(folder)
    source.cli("archive", "stop")
    assert rows_of(restored(start_cluster, folder)) == [note(0), note(1)]


def test_a_stop_gives_up_on_a_fault_that_comes_at_every_try(start_cluster: StartCluster, tmp_path: Path) -> None:
    source = archived(start_cluster, folder := tmp_path / "archive")
    source.stop(1)
    shutil.rmtree(folder / "bases")
    (folder / "bases").symlink_to(tmp_path / "nowhere" / "bases")
    source.start(1)
    source.insert("notes", [note(1)])
    eventually(lambda: source.status()["archive"]["trouble"], "the fault")
    command = [TALLYHOST, "archive", "stop", "--dir", source.dir]
    assert "--abandon" in subprocess.run(command, capture_output=True, text=True, timeout=50, check=False).stderr


def test_a_stop_over_http_waits_for_confirmed_writes(start_cluster: StartCluster, tmp_path: Path) -> None:
    source = without_its_folder(start_cluster, folder := tmp_path / "archive")
    assert source.request("DELETE", "/v1/archive").json().get("reason") == "archive_behind"
    (tmp_path / "away").rename(folder)
    source.insert("notes", [note(2)])
    source.retrying("DELETE", "/v1/archive").ok()
    assert rows_of(restored(start_cluster, folder)) == [note(n) for n in range(3)]


def test_a_keeper_that_has_read_no_head_warns_at_once(start_cluster: StartCluster, tmp_path: Path) -> None:
    source = without_its_folder(start_cluster, tmp_path / "archive")
    eventually(lambda: "unknown number of seconds behind" in str(source.status()["problems"]), "the warning")
    assert source.metric("archive_lag_seconds", 1) == float("inf")


def test_a_hung_folder_blocks_no_other(start_cluster: StartCluster, tmp_path: Path) -> None:
    """To open a named pipe blocks, as a call to a dead server behind a hard mount does."""
    source = archived(start_cluster, hung := tmp_path / "hung")
    os.mkfifo(tmp_path / "pipe")
    (tmp_path / "pipe").rename(hung / "label")
    with ThreadPoolExecutor(300) as pool:  # More than a node has threads for.
        starts = [pool.submit(source.request, "PUT", "/v1/archive", {"destination": str(hung)}) for _ in range(300)]
    assert all(start.result().status != 200 for start in starts)
    source.retrying("DELETE", "/v1/archive", headers={"Tallyhost-Abandon": "1"}).ok()
    source.cli("archive", "start", tmp_path / "sound")
    source.kill(1)
    assert rows_of(restored(start_cluster, tmp_path / "sound")) == [note(0)]


def test_status_names_a_successor_on_which_the_folder_hangs(start_cluster: StartCluster, tmp_path: Path) -> None:
    source = archived(start_cluster, hung := tmp_path / "hung", nodes=3)
    os.mkfifo(tmp_path / "pipe")
    (tmp_path / "pipe").rename(hung / "label")
    eventually(lambda: "could not take the archive over: its folder does not answer" in str(source.status()))
    source.kill(*source.ids)


def test_a_stop_gives_up_on_a_hung_folder_before_its_last_resort(start_cluster: StartCluster, tmp_path: Path) -> None:
    source = archived(start_cluster, hung := tmp_path / "hung")
    shutil.copy(hung / "label", tmp_path / "label")
    os.mkfifo(tmp_path / "pipe")
    (tmp_path / "pipe").rename(hung / "label")
    eventually(lambda: "does not answer" in str(source.status()["archive"]))
    source.insert("notes", [note(1)])
    source.stop(1)
    assert "stopped without waiting any longer for the archive" in source.log(1)
    (tmp_path / "label").rename(hung / "label")
    source.start(1)
    source.cli("archive", "stop")
    assert rows_of(restored(start_cluster, hung)) == [note(0), note(1)]


def rescued_from_before_the_start(start_cluster: StartCluster, folder: Path) -> tuple[Cluster, str]:
    """Also gives what `declare-lost` said."""
    source = archived(start_cluster, folder.with_name("earlier"), nodes=3)
    source.cli("archive", "stop")
    source.cli("table", "purge", "notes")  # It waits for every replica.
    source.stop(1)
    source.cli("archive", "start", folder)
    source.kill(2, 3)
    for node in (2, 3):
        source.wipe(node)
    for node in source.ids:
        source.start(node)
    return source, eventually(lambda: source.cli("declare-lost", 2, 3, "--yes", check=False).stdout)


@pytest.mark.xfail(reason="only the lost disks knew of the archive", raises=AssertionError, strict=True)
def test_an_archive_outlasts_a_rescue_from_before_its_start(start_cluster: StartCluster, tmp_path: Path) -> None:
    source, _ = rescued_from_before_the_start(start_cluster, tmp_path / "archive")
    assert source.status()["archive"] is not None


def test_a_rescue_says_that_it_has_left_no_archive(start_cluster: StartCluster, tmp_path: Path) -> None:
    source, said = rescued_from_before_the_start(start_cluster, folder := tmp_path / "archive")
    assert source.status()["archive"] is None and "The cluster keeps no archive" in said
    source.insert("notes", [note(1)], node=1)
    source.cli("archive", "start", folder)
    assert rows_of(restored(start_cluster, folder)) == [note(0), note(1)]
    eventually(lambda: [one["what"][:20] for one in source.status()["problems"]] == ["The archive has lost"])
    source.kill(3)
    assert f"keeps its archive in {folder}" in source.cli("declare-lost", 3, "--yes").stdout


def test_a_damaged_head_brings_a_new_base(start_cluster: StartCluster, tmp_path: Path) -> None:
    source = archived(start_cluster, folder := tmp_path / "archive")
    source.stop(1)
    for head in (folder / "heads").iterdir():
        head.write_bytes(b"")
    source.start(1)
    source.insert("notes", [note(1)])
    eventually(lambda: "The archive has lost" in str(source.status()["problems"]), "the warning")
    source.cli("archive", "stop")
    assert rows_of(restored(start_cluster, folder)) == [note(0), note(1)]


def test_a_copy_of_a_cluster_starts_without_the_archive(start_cluster: StartCluster, tmp_path: Path) -> None:
    source = archived(start_cluster, folder := tmp_path / "archive")
    source.down()
    before = sorted(folder.rglob("*"))
    shutil.copytree(source.data_dir(1).parent, tmp_path / "copy")
    copy = Cluster(tmp_path / "copy")
    try:
        copy.up()
        assert copy.status()["archive"] is None
        copy.cli("archive", "start", tmp_path / "own")
    finally:
        copy.close()
    assert sorted(folder.rglob("*")) == before


@pytest.mark.parametrize("leaves_link", [False, True])
def test_a_moved_cluster_keeps_its_archive(start_cluster: StartCluster, tmp_path: Path, leaves_link: bool) -> None:
    source = archived(start_cluster, folder := tmp_path / "archive")
    source.down()
    with contextlib.closing(Cluster(source.dir.rename(tmp_path / "moved"))) as moved:
        if leaves_link:
            source.dir.symlink_to(moved.dir)
        moved.up().insert("notes", [note(1)])
        moved.cli("archive", "stop")
    assert rows_of(restored(start_cluster, folder)) == [note(0), note(1)]


@contextlib.contextmanager
def adopted(folder: Path) -> Iterator[Cluster]:
    """Starts a copy of a cluster's folder as if its data had been moved by hand, so that it knows of no original."""
    settings = json.loads((folder / "cluster.json").read_text())
    for node in settings["nodes"]:
        node["data_dir"] = str(folder / f"node-{node['id']}")
        tallyhost("folder", "adopt", node["data_dir"], "--original-is-gone")
    (folder / "cluster.json").write_text(json.dumps(settings))
    with contextlib.closing(Cluster(folder)) as copy:
        yield copy.up()


def start_by_mistake(copy: Cluster, folder: Path) -> None:
    copy.retrying("PUT", "/v1/archive", {"destination": str(folder)}).ok()


def test_a_copy_by_hand_leaves_a_running_archive_alone(start_cluster: StartCluster, tmp_path: Path) -> None:
    source = archived(start_cluster, folder := tmp_path / "archive")
    source.stop(1)
    shutil.copytree(source.dir, tmp_path / "copy")
    source.start(1)
    source.insert("notes", [note(1)])
    source.cli("archive", "start", folder)
    with adopted(tmp_path / "copy") as copy:
        copy.insert("notes", [note(2)])
        start_by_mistake(copy, folder)
        eventually(lambda: "another node writes it" in copy.log(1) or "has lost" in copy.log(1), "its first writer")
        assert "has lost" not in copy.log(1) and "a copy of this cluster" in copy.status()["archive"]["trouble"]
        assert rows_of(restored(start_cluster, folder)) == [note(0), note(1)]


def test_a_copy_with_all_logs_leaves_a_running_archive_alone(start_cluster: StartCluster, tmp_path: Path) -> None:
    source = archived(start_cluster, folder := tmp_path / "archive")
    heads = list((folder / "heads").iterdir())
    source.pause(1)
    shutil.copytree(source.dir, tmp_path / "copy")
    source.resume(1)
    with adopted(tmp_path / "copy") as copy:
        copy.insert("notes", [note(2)])
        start_by_mistake(copy, folder)
        eventually(lambda: "another node writes it" in copy.log(1) + source.log(1), "one of the two to give way")
        assert any(head.exists() for head in heads)
        assert rows_of(restored(start_cluster, folder)) == [note(0)]


def test_a_cluster_says_that_a_copy_has_taken_its_archive(start_cluster: StartCluster, tmp_path: Path) -> None:
    source = archived(start_cluster, folder := tmp_path / "archive")
    source.stop(1)
    shutil.copytree(source.dir, tmp_path / "copy")
    with adopted(tmp_path / "copy") as copy:
        copy.insert("notes", [note(2)])
        copy.cli("archive", "start", folder)
        source.start(1)
        refused = source.cli("archive", "stop", check=False)
        assert refused.returncode != 0 and "a copy of this cluster" in refused.stderr
    source.cli("archive", "start", folder)
    assert rows_of(restored(start_cluster, folder)) == [note(0)]


def await_pause(cluster: Cluster) -> None:
    def is_paused() -> bool:
        problems = cluster.status()["problems"]
        return any(one["severity"] == "critical" and "tallyhost archive start" in one["advice"] for one in problems)

    eventually(is_paused, "the pause")


def test_a_copy_by_hand_leaves_a_stopped_clusters_archive_alone(start_cluster: StartCluster, tmp_path: Path) -> None:
    source = archived(start_cluster, folder := tmp_path / "archive")
    source.stop(1)
    before = {path: path.read_bytes() for path in files_in(folder)}
    shutil.copytree(source.dir, tmp_path / "copy")
    with adopted(tmp_path / "copy") as copy:
        copy.stop(1)
        copy.start(1)
        copy.insert("notes", [note(2)])
        await_pause(copy)
        assert copy.metric("archive_paused", 1) == 1
        assert "--abandon" in copy.cli("archive", "stop", check=False).stderr
        assert copy.request("POST", "/v1/tables/notes/purge").status != 200
        copy.cli("archive", "stop", "--abandon")
    assert {path: path.read_bytes() for path in files_in(folder)} == before
    assert rows_of(restored(start_cluster, folder)) == [note(0)]


def test_a_recovered_cluster_goes_on_with_its_archive_when_told(start_cluster: StartCluster, tmp_path: Path) -> None:
    source = archived(start_cluster, folder := tmp_path / "archive", nodes=3)
    source.down()
    shutil.copytree(source.dir, tmp_path / "copy")
    with adopted(tmp_path / "copy") as copy:
        copy.insert("notes", [note(1)])
        await_pause(copy)
        copy.cli("archive", "start", folder)
        copy.down()
        copy.up().insert("notes", [note(2)])
        copy.cli("archive", "stop")
    assert rows_of(restored(start_cluster, folder)) == [note(n) for n in range(3)]


def test_new_disks_in_a_copy_leave_the_archive_alone(start_cluster: StartCluster, tmp_path: Path) -> None:
    source = archived(start_cluster, folder := tmp_path / "archive", nodes=3)
    source.down()
    before = {path: path.read_bytes() for path in files_in(folder)}
    shutil.copytree(source.dir, tmp_path / "copy")
    with adopted(tmp_path / "copy") as copy:
        for node in copy.ids:
            copy.stop(node)
            copy.wipe(node)
            copy.start(node)
            eventually(lambda: len(copy.status()["catalog"]["sound"]) == 3, "the new disk's catalog")
            eventually(lambda: [one["severity"] for one in copy.status()["problems"]] == ["critical"], "the repair")
        await_pause(copy)
    assert {path: path.read_bytes() for path in files_in(folder)} == before


def test_nodes_that_are_adopted_in_turn_keep_the_archive_going(start_cluster: StartCluster, tmp_path: Path) -> None:
    source = archived(start_cluster, folder := tmp_path / "archive", nodes=3)
    for node in source.ids:
        source.stop(node)
        tallyhost("folder", "adopt", source.data_dir(node), "--original-is-gone")
        mark = source.data_dir(node) / "adopted"
        assert mark.exists()
        source.start(node)
        eventually(lambda mark=mark: not mark.exists(), "a meeting with a peer")
    source.insert("notes", [note(1)])
    source.cli("archive", "stop")
    assert rows_of(restored(start_cluster, folder)) == [note(0), note(1)]


def test_an_unknown_lag_has_no_figure(start_cluster: StartCluster, tmp_path: Path) -> None:
    source = without_its_folder(start_cluster, tmp_path / "archive")
    eventually(lambda: "unknown number of seconds behind" in str(source.status()["problems"]), "the warning")
    assert source.status()["archive"]["lag_us"] is None
