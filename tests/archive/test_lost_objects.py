"""An archive that loses files while the cluster keeps it says so, and becomes whole again."""

import shutil
from pathlib import Path

import pytest
from archives import rows_of
from conftest import StartCluster
from harness import eventually
from test_archive import archived, files_in, note, refusal, restored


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
