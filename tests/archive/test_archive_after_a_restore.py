"""An archive that was begun before its cluster was restored has the restored rows too."""

from pathlib import Path

from archives import rows_of
from conftest import StartCluster
from test_archive import archived, note, restored


def test_an_archive_that_was_stopped_for_a_restore_takes_a_new_base(
    start_cluster: StartCluster, tmp_path: Path
) -> None:
    archived(start_cluster, tmp_path / "first").cli("archive", "stop")
    second = start_cluster(nodes=1, partitions=2)
    second.cli("archive", "start", tmp_path / "second")
    second.cli("archive", "stop")
    second.cli("restore", tmp_path / "first")
    second.cli("archive", "start", tmp_path / "second")
    second.insert("notes", [note(1)])
    second.cli("archive", "stop")
    assert [row["n"] for row in rows_of(restored(start_cluster, tmp_path / "second"))] == [0, 1]
