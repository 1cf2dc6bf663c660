"""A purge reaches a stage and a swapped-out generation, on the nodes and in the archive."""

from pathlib import Path

import pytest
from archives import rows_of
from conftest import StartCluster
from harness import Cluster
from test_archive import archived, note, restored
from test_erasure import holders
from test_replacements_in_copies import replace

ERASED = "ZQXJerasedKWVY"


def file_with(folder: Path, text: str) -> Path:
    (file := folder / f"{len(text)}.csv").write_text(f"key,n,text\n1,1,kept\n2,1,{text}\n")
    return file


def holders_in(cluster: Cluster, archive: Path) -> list[str]:
    return [path for folder in (*map(cluster.data_dir, cluster.ids), archive) for path in holders(folder, [ERASED])]


def settle(cluster: Cluster, archive: Path) -> None:
    """Leaves the rows in blocks and in the archive's logs."""
    cluster.cli("backup", archive.with_name("backup"))
    cluster.cli("archive", "start", archive)
    assert any(path.startswith(str(archive)) for path in holders_in(cluster, archive))


@pytest.mark.parametrize("deleted", ["before_the_stage", "beside_the_stage"])
def test_a_purge_voids_a_stage_that_has_the_erased_row(
    start_cluster: StartCluster, tmp_path: Path, deleted: str
) -> None:
    cluster = archived(start_cluster, archive := tmp_path / "archive", nodes=3)
    cluster.cli("load", "notes", file := file_with(tmp_path, ERASED))
    if deleted == "before_the_stage":
        cluster.retrying("DELETE", "/v1/tables/notes/rows?key=2").ok()
    left = []

    def erase() -> None:
        settle(cluster, archive)
        if deleted == "beside_the_stage":
            assert cluster.retrying("DELETE", "/v1/tables/notes/rows?key=2").ok()["deleted"] == 1
        cluster.cli("table", "purge", "notes")
        left.extend(holders_in(cluster, archive))

    refused = replace(cluster, "notes", file, erase)
    assert refused.returncode == 1 and "run it again" in refused.stderr
    assert left == [] and holders_in(cluster, archive) == []
    cluster.cli("archive", "stop")
    for one in (cluster, restored(start_cluster, archive)):
        assert rows_of(one) == [note(0), note(1, text="kept")] and rows_of(one, key=2) == []


def test_a_purge_takes_the_rows_that_a_swap_has_replaced(start_cluster: StartCluster, tmp_path: Path) -> None:
    cluster = archived(start_cluster, archive := tmp_path / "archive", nodes=3)
    cluster.cli("load", "notes", file_with(tmp_path, ERASED))
    settle(cluster, archive)
    cluster.cli("load", "notes", "--replace", file_with(tmp_path, "other"))
    cluster.cli("table", "purge", "notes")
    assert holders_in(cluster, archive) == []
    cluster.cli("archive", "stop")
    for one in (cluster, restored(start_cluster, archive)):
        assert rows_of(one) == [note(1, text="kept")] and rows_of(one, key=2) == [note(1, key=2, text="other")]


def test_a_purge_leaves_the_stage_of_another_table(start_cluster: StartCluster, tmp_path: Path) -> None:
    cluster = archived(start_cluster, archive := tmp_path / "archive")
    done = replace(cluster, "notes", file_with(tmp_path, "new"), lambda: cluster.cli("table", "purge", "other"))
    assert done.returncode == 0
    cluster.cli("archive", "stop")
    for one in (cluster, restored(start_cluster, archive)):
        assert rows_of(one) == [note(1, text="kept")] and rows_of(one, key=2) == [note(1, key=2, text="new")]
