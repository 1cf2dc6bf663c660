"""A copy of many small files waits for their syncs together."""

import subprocess
from pathlib import Path

import pytest
from archives import rows_of
from conftest import StartCluster
from harness import eventually
from test_archive import NOTES, note, restored

# The syncs of the files under FOLDER wait until six are under way, or for five seconds.
GATHERED_SYNCS = r"""
#include <fcntl.h>
#include <stdio.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>
static _Atomic int waiting;
int fdatasync(int fd) {
  char link[64], path[512] = {0};
  struct stat file;
  snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
  if (readlink(link, path, sizeof path - 1) > 0 && strstr(path, FOLDER) && !fstat(fd, &file) && S_ISREG(file.st_mode)) {
    if (++waiting >= 6) close(creat(MARK, 0600));
    for (int turn = 0; turn < 500 && access(MARK, F_OK) != 0; ++turn) usleep(10000);
    --waiting;
  }
  return syscall(SYS_fdatasync, fd);
}
int fsync(int fd) { return fdatasync(fd); }
"""


def gather_syncs(folder: str, tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> Path:
    """Gives the file that appears once a node has had that many."""
    library, mark = tmp_path / "gather.so", tmp_path / "many"
    command = ["clang-19", "-shared", "-fPIC", f'-DMARK="{mark}"', f'-DFOLDER="{folder}"', "-xc", "-", "-o", library]
    subprocess.run(command, input=GATHERED_SYNCS, text=True, check=True)
    monkeypatch.setenv("LD_PRELOAD", str(library))
    return mark


def test_a_base_does(start_cluster: StartCluster, tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    mark = gather_syncs("/archive/blocks/", tmp_path, monkeypatch)
    source = start_cluster(nodes=1, partitions=12)
    source.create_table("notes", NOTES)
    source.insert("notes", rows := [note(0, key) for key in range(100)])
    source.cli("archive", "start", folder := tmp_path / "archive")
    assert mark.exists()
    target = restored(start_cluster, folder)
    assert [row for key in range(100) for row in rows_of(target, key=key)] == rows


def test_a_rebuild_does(start_cluster: StartCluster, tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    mark = gather_syncs("/incoming/", tmp_path, monkeypatch)
    cluster = start_cluster(nodes=3, partitions=1)
    for table in range(12):
        cluster.create_table(f"notes{table}", NOTES)
        cluster.insert(f"notes{table}", [note(0)])
    cluster.cli("table", "purge", "notes0")  # That cuts the logs.
    cluster.stop(3)
    cluster.wipe(3)
    cluster.start(3)
    eventually(lambda: "group 25 was copied" in cluster.log(3), "the copy")
    assert mark.exists()
