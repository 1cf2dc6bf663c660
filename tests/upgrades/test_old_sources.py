"""Records of files that earlier releases have left."""

import gzip
import tarfile
from pathlib import Path

import pytest
from conftest import StartCluster
from format_fixtures import FIXTURES
from harness import Cluster, eventually, tallyhost
from small_tables import refusal
from test_old_keys import upgrade
from tills import CHANGED, OTHER, RENAME, items, load, sources, unload, write


def test_a_deletion_of_an_old_source_leaves_no_row(start_cluster: StartCluster, tmp_path: Path) -> None:
    """The fixture is a folder of 0.7.0 with the source `till`, of whose two rows one brought its numbers."""
    cluster, token = upgrade(start_cluster, tmp_path, "own-numbers")
    access = ("--url", cluster.url(1), "--token", token)
    eventually(lambda: tallyhost("upgrade", "finish", *access, check=False).returncode == 0)
    assert "--rows" in tallyhost("table", "delete", "sales", "--source=till", *access, check=False).stderr


@pytest.fixture
def restored(start_cluster: StartCluster, tmp_path: Path) -> Cluster:
    """A backup of 0.8.0, whose files were in /tmp/tills. Every row has k = 1.

    Table      Key  Was loaded with
    packed     no   a.csv.gz (tea, bun)
    keyed      yes  the same, after which tea was erased
    copied     no   a.csv (tea, bun), and b.csv (tea, bun, jam) as its copy
    rotated    no   a.csv (tea, bun), and a.csv (pie) as the next log
    corrected  no   a.csv (tea, bun), and a.csv (pie) as a correction, which was cut before it sent a row
    cut        yes  a.csv (tea, bun) as at level 1, cut after its rows were stored, after which tea was erased
    own        no   likewise, without the erasure. Its tea brought its `_row` and `_digest`"""
    with tarfile.open(FIXTURES / "logs" / "file-records-0.8.0.tar.xz") as archive:
        archive.extractall(tmp_path, filter="tar")
    cluster = start_cluster(nodes=1, partitions=2)
    cluster.cli("restore", tmp_path / "backup")
    for table in ("packed", "keyed", "copied", "rotated", "corrected", "cut", "own"):
        cluster.cli("source", "rename", table, "/tmp/tills/", tmp_path)
    return cluster


def till(path: Path, *sold: str) -> Path:
    text = "k,item\n" + "".join(f"1,{item}\n" for item in sold)
    path.write_bytes(gzip.compress(text.encode()) if path.suffix == ".gz" else text.encode())
    return path


def test_a_record_is_found_with_and_without_its_extension(restored: Cluster, tmp_path: Path) -> None:
    for table in ("packed", "keyed"):
        assert load(restored, table, till(tmp_path / "a.csv.gz", "tea", "bun")) == (0, 2)
        assert load(restored, table, till(tmp_path / "a.csv", "tea", "bun", "jam")) == (1, 2)
        assert sources(restored, table) == {"a.csv.gz": (3, 3)}
    assert (items(restored, "packed"), items(restored, "keyed")) == (["bun", "jam", "tea"], ["bun", "jam"])


def test_a_copys_record_skips_its_unchanged_file(restored: Cluster, tmp_path: Path) -> None:
    first, copy = till(tmp_path / "a.csv", "tea", "bun"), till(tmp_path / "b.csv", "tea", "bun", "jam")
    assert load(restored, "copied", first, copy) == (0, 5)
    advice = refusal(restored, "copied", till(copy, "tea", "bun", "jam", "pie")).split("`")[1]
    assert advice.startswith(RENAME)
    restored.cli(*advice.split()[1:])
    assert load(restored, "copied", first, copy) == (1, 5)
    assert unload(restored, "copied", copy) == 4 and "source forget" in refusal(restored, "copied", first)


def test_a_rotated_source_can_still_be_deleted(restored: Cluster, tmp_path: Path) -> None:
    assert load(restored, "rotated", till(tmp_path / "a.csv", "pie", "jam")) == (1, 1)
    assert RENAME in refusal(restored, "rotated", till(tmp_path / "a.csv.1", "tea", "bun"))
    assert CHANGED in refusal(restored, "rotated", till(tmp_path / "a.csv", "cake"))
    (retired,) = (name for name in sources(restored, "rotated") if "@" in name)
    restored.cli("table", "delete", "rotated", "--source", tmp_path / retired)
    assert items(restored, "rotated") == ["jam", "pie"]


@pytest.mark.parametrize("end", ["resend", "delete"])
def test_a_cut_correction_is_finished_before_anything_else(restored: Cluster, tmp_path: Path, end: str) -> None:
    file, old = till(tmp_path / "a.csv", "pie"), till(tmp_path / "old.csv", "tea", "bun")
    assert all("--resend" in refusal(restored, "corrected", one) for one in (file, old))
    assert "has not ended" in restored.cli("source", "forget", "corrected", file, check=False).stderr
    if end == "delete":
        restored.cli("table", "delete", "corrected", "--source", file)
    assert load(restored, "corrected", file, "--resend") == (1, 0) and items(restored, "corrected") == ["pie"]
    assert load(restored, "corrected", old, OTHER) == (2, 0)


@pytest.mark.parametrize("end", ["adopt", "resend"])
def test_a_keyed_load_that_level_1_left_unfinished_brings_no_row_back_unasked(
    restored: Cluster, tmp_path: Path, end: str
) -> None:
    file = till(tmp_path / "a.csv", "tea", "bun")
    assert "--resend" in refusal(restored, "cut", file) and items(restored, "cut") == ["bun"]
    if end == "adopt":
        restored.cli("source", "adopt", "cut", file, "--some-gone")
    load(restored, "cut", file, *["--resend"] * (end == "resend"))
    assert items(restored, "cut") == (["bun"] if end == "adopt" else ["bun", "tea"])


def test_a_deletion_of_an_unfinished_source_of_level_1_leaves_no_row(restored: Cluster, tmp_path: Path) -> None:
    file = write(tmp_path / "a.csv", "k,item,_row,_digest\n1,tea,7,7\n1,bun,,\n")
    assert "--rows" in restored.cli("table", "delete", "own", "--source", file, check=False).stderr
    assert unload(restored, "own", file) == 2 and items(restored, "own") == []
