"""Known faults of the archive."""

import random
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from conftest import StartCluster
from test_archive import archived, files_in, note


@pytest.mark.xfail(reason="only the label says whose an archive is", raises=AssertionError, strict=True)
def test_a_new_writer_mends_the_label(start_cluster: StartCluster, tmp_path: Path) -> None:
    source = archived(start_cluster, folder := tmp_path / "archive")
    source.stop(1)
    (folder / "label").write_bytes(b"damaged")
    source.start(1)
    source.cli("archive", "start", folder)


@pytest.mark.xfail(reason="a stopped archive never hears of a purge", raises=AssertionError, strict=True)
def test_an_archive_that_is_started_again_drops_purged_rows(start_cluster: StartCluster, tmp_path: Path) -> None:
    source = archived(start_cluster, folder := tmp_path / "archive")
    source.insert("notes", [note(0, key=2, text="ZQXJ")])
    source.retrying("DELETE", "/v1/tables/notes/rows?key=2").ok()
    source.cli("archive", "stop")
    source.cli("table", "purge", "notes")
    source.cli("archive", "start", folder)
    source.down()
    assert not [path for path in files_in(folder) if b"ZQXJ" in path.read_bytes()]


@pytest.mark.xfail(reason="the logs are cut wherever the archive is", raises=AssertionError, strict=False)
def test_a_burst_of_writes_leaves_no_gap(start_cluster: StartCluster, tmp_path: Path) -> None:
    limits = {"log_keep_bytes": "8MiB", "log_segment_bytes": "1MiB"}
    source, noise = archived(start_cluster, folder := tmp_path / "archive", limits=limits), random.Random(1)
    batches = [[note(n, key, noise.randbytes(2000).hex()) for n in range(250)] for key in range(150)]
    with ThreadPoolExecutor(8) as pool:
        list(pool.map(lambda rows: source.insert("notes", rows[1:]), batches))
    source.cli("archive", "start", folder)
    assert "The archive has lost" not in str(source.status()["problems"])
