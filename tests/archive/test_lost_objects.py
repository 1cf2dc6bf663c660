"""An archive that loses files while the cluster keeps it says so, and becomes whole again."""

import shutil
from pathlib import Path

import pytest
from archives import now, rows_of
from conftest import StartCluster
from harness import RISK_SERVICE, ROOT, Cluster, eventually, tallyhost
from test_archive import archived, files_in, note, refusal, restored
from test_backup_faults import NOTES


@pytest.mark.parametrize("lost", ["its_latest_state", "logs", "blocks", "bases"])
def test_a_loss_raises_an_alert_and_brings_a_new_base(start_cluster: StartCluster, tmp_path: Path, lost: str) -> None:
    source = archived(start_cluster, folder := tmp_path / "archive")
    source.pause(1)
    shutil.copytree(folder, tmp_path / "snapshot")
    source.resume(1)
    source.insert("notes", [note(1)])
    source.cli("archive", "start", folder)
    assert source.metric("archive_recent_loss", 1) == 0

    source.pause(1)
    if lost == "its_latest_state":
        shutil.rmtree(folder)
        (tmp_path / "snapshot").rename(folder)
    else:
        max(files_in(folder / lost), key=lambda path: path.stat().st_size).unlink()
    source.resume(1)
    source.insert("notes", [note(2)])
    eventually(lambda: "The archive has lost" in str(source.status()["problems"]), "the warning")
    assert source.metric("archive_recent_loss", 1) == 1

    source.cli("archive", "start", folder)
    source.stop(1)
    source.start(1)
    source.insert("notes", [note(3)])
    source.cli("archive", "start", folder)
    assert "The archive has lost" in str(source.status()["problems"]), "a quick repair does not hide it"
    assert rows_of(restored(start_cluster, folder)) == [note(n) for n in range(4)]


@pytest.mark.parametrize("lost", ["blocks", "logs", "bases"])
def test_the_first_time_in_the_status_can_be_restored_after_a_loss(
    start_cluster: StartCluster, tmp_path: Path, lost: str
) -> None:
    source = archived(start_cluster, folder := tmp_path / "archive", limits={"archive_log_bytes": "64KiB"})
    first = source.status()["archive"]["from"]
    source.insert("notes", [note(n, key=2, text="x" * 1000) for n in range(300)])
    eventually(lambda: len(list((folder / "bases").glob("*[0-9]"))) == 2, "the second base")
    source.insert("notes", [note(1)])
    source.cli("archive", "start", folder)
    source.pause(1)
    shutil.rmtree(folder / lost)
    source.resume(1)
    await_loss(source, "")
    assert source.status()["archive"]["from"] != first
    source.cli("archive", "start", folder)
    shown = source.status()["archive"]["from"]
    assert shown > first and f"Its first time is {shown}" in source.cli("status").stdout
    assert rows_of(restored(start_cluster, folder, "--to", shown)) == [note(0), note(1)]
    assert f"only the times from {shown}" in refusal(folder, "--to", "2020-01-01T00:00:00Z")


def test_a_segment_that_was_lost_while_no_node_ran_brings_a_new_base(
    start_cluster: StartCluster, tmp_path: Path
) -> None:
    source = archived(start_cluster, folder := tmp_path / "archive")
    source.insert("notes", [note(1, text="the largest" * 100)])
    source.cli("archive", "start", folder)
    source.stop(1)
    max(files_in(folder / "logs"), key=lambda path: path.stat().st_size).unlink()
    source.start(1)
    source.insert("notes", [note(2)])
    source.cli("archive", "start", folder)
    assert [row["n"] for row in rows_of(restored(start_cluster, folder))] == [0, 1, 2]


def test_a_refusal_names_the_time_before_the_lost_segment(start_cluster: StartCluster, tmp_path: Path) -> None:
    source = archived(start_cluster, folder := tmp_path / "archive")
    for n in (1, 2, 3):
        source.insert("notes", [note(n, text=f"ZQXJ-{n}")])
        source.cli("archive", "start", folder)
    source.down()
    next(path for path in files_in(folder / "logs") if b"ZQXJ-2" in path.read_bytes()).unlink()
    moment = refusal(folder).split("it is whole up to --to ")[1].strip()
    assert [row["n"] for row in rows_of(restored(start_cluster, folder, "--to", moment))] == [0, 1]


def await_loss(source: Cluster, what: str) -> None:
    eventually(lambda: f"The archive has lost {what}" in str(source.status()["problems"]), "the warning")


@pytest.mark.parametrize("lost", ["the times from", "its heads"])
def test_a_folder_that_went_back_while_no_node_ran_raises_an_alert(
    start_cluster: StartCluster, tmp_path: Path, lost: str
) -> None:
    source = archived(start_cluster, folder := tmp_path / "archive")
    source.stop(1)
    shutil.copytree(folder, tmp_path / "snapshot")
    source.start(1)
    source.insert("notes", [note(1)])
    source.cli("table", "purge", "notes")  # It cuts the logs.
    source.stop(1)
    shutil.rmtree(folder)
    (tmp_path / "snapshot").rename(folder)
    if lost == "its heads":
        shutil.rmtree(folder / "heads")
    source.start(1)
    await_loss(source, lost)
    source.cli("archive", "start", folder)
    assert rows_of(restored(start_cluster, folder)) == [note(0), note(1)]


def test_a_folder_that_went_back_within_the_logs_gets_every_time_again(
    start_cluster: StartCluster, tmp_path: Path
) -> None:
    source = archived(start_cluster, folder := tmp_path / "archive")
    source.pause(1)
    shutil.copytree(folder, tmp_path / "snapshot")
    source.resume(1)
    source.insert("notes", [note(1)])
    between = now()
    source.insert("notes", [note(2)])
    source.cli("archive", "start", folder)
    source.kill(1)
    shutil.rmtree(folder)
    (tmp_path / "snapshot").rename(folder)
    source.start(1)
    source.cli("archive", "start", folder)
    assert "The archive has lost" not in str(source.status()["problems"])
    assert rows_of(restored(start_cluster, folder, "--to", between)) == [note(0), note(1)]


@pytest.mark.parametrize("deployed", ["before_the_base", "after_the_base"])
def test_the_lost_module_of_a_removed_service_raises_an_alert(
    start_cluster: StartCluster, tmp_path: Path, deployed: str
) -> None:
    source, folder = start_cluster(nodes=1, partitions=1), tmp_path / "archive"
    source.cli("table", "put", "activity", ROOT / "examples/risk/activity.json")
    if deployed == "after_the_base":
        source.cli("archive", "start", folder)
    source.deploy("risk", RISK_SERVICE)
    source.cli("archive", "start", folder)
    source.retrying("DELETE", "/v1/services/risk").ok()
    source.cli("archive", "start", folder)
    assert source.metric("archive_recent_loss", 1) == 0
    source.stop(1)
    [module] = files_in(folder / "artifacts")
    module.unlink()
    source.start(1)
    await_loss(source, f"artifacts/{module.name}")


@pytest.mark.parametrize("span", ["latest", "earlier"])
def test_a_damaged_file_of_any_span_raises_an_alert(start_cluster: StartCluster, tmp_path: Path, span: str) -> None:
    source = archived(start_cluster, folder := tmp_path / "archive", limits={"archive_log_bytes": "64KiB"})
    source.insert("notes", [note(1, text="ZQXJ")])
    source.cli("archive", "start", folder)
    if span == "earlier":
        source.insert("notes", [note(n, key=2, text="x" * 1000) for n in range(300)])
        eventually(lambda: len(list((folder / "bases").glob("*[0-9]"))) == 2, "the second base")
        source.cli("archive", "start", folder)
    segment = next(path for path in files_in(folder / "logs") if path.exists() and b"ZQXJ" in path.read_bytes())
    segment.write_bytes(segment.read_bytes().replace(b"ZQXJ", b"ZQXK"))
    await_loss(source, str(segment.relative_to(folder)))
    source.cli("archive", "start", folder)
    assert len(files_in(folder / "bases")) == 2
    assert rows_of(restored(start_cluster, folder)) == [note(0), note(1, text="ZQXJ")]


def test_a_cluster_that_went_back_is_not_joined_to_its_earlier_history(
    start_cluster: StartCluster, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setenv("TALLYHOST_BOOT_DIR", str(tmp_path / "boot"))
    source = archived(start_cluster, folder := tmp_path / "archive")
    source.kill(1)
    shutil.copytree(source.data_dir(1), tmp_path / "copy")
    source.start(1)
    source.insert("notes", [note(1)])
    source.cli("archive", "start", folder)

    # The logs grow past the archive's head before it is in reach again.
    source.kill(1)
    source.wipe(1)
    shutil.copytree(tmp_path / "copy", source.data_dir(1))
    shutil.rmtree(tmp_path / "boot")
    folder.rename(tmp_path / "aside")
    source.up()
    for n in range(2, 6):
        source.insert("notes", [note(n)])
        source.create_table(f"table{n}", NOTES)
    (tmp_path / "aside").rename(folder)
    source.cli("archive", "start", folder)
    assert rows_of(restored(start_cluster, folder)) == rows_of(source) == [note(n) for n in (0, 2, 3, 4, 5)]
    await_loss(source, "the times from")


def test_a_purge_removes_the_draft_of_an_earlier_base(start_cluster: StartCluster, tmp_path: Path) -> None:
    source = archived(start_cluster, folder := tmp_path / "archive")
    (draft := folder / "bases/1.draft").write_text("the bounds of erased values")
    source.cli("table", "purge", "notes")
    assert not draft.exists()


def test_a_purge_leaves_no_alert_of_its_own_gap(start_cluster: StartCluster, tmp_path: Path) -> None:
    source = archived(start_cluster, folder := tmp_path / "archive")
    for n in range(1, 5):
        source.insert("notes", [note(n, key=2)])
        source.retrying("DELETE", "/v1/tables/notes/rows?key=2").ok()
        source.cli("table", "purge", "notes")
        source.cli("archive", "start", folder)
        assert "The archive has lost" not in str(source.status()["problems"])


def test_a_running_writer_mends_its_label(start_cluster: StartCluster, tmp_path: Path) -> None:
    source = archived(start_cluster, folder := tmp_path / "archive")
    sound = (folder / "label").read_bytes()
    (folder / "label").write_bytes(sound[:-1] + bytes([sound[-1] ^ 1]))
    source.cli("archive", "stop")
    assert (folder / "label").read_bytes() == sound


def test_a_damaged_label_stops_no_restore_and_no_new_writer(start_cluster: StartCluster, tmp_path: Path) -> None:
    source = archived(start_cluster, folder := tmp_path / "archive")
    source.stop(1)
    sound = (folder / "label").read_bytes()
    (folder / "label").write_bytes(b"damaged")
    tallyhost("restore", "--check", folder)
    other = start_cluster(nodes=1, partitions=2)
    assert "another cluster" in other.cli("archive", "start", folder, check=False).stderr
    source.start(1)
    source.cli("archive", "start", folder)
    assert (folder / "label").read_bytes() == sound
