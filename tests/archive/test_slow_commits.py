"""A write whose commit outlasts a round is in every time after its answer, and changes no earlier point."""

import re
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from archives import now, rows_of
from conftest import StartCluster
from harness import Cluster, eventually, tallyhost
from test_archive import archived, note, restored

# Holds up the syncs of the logs' thread while the file STALL exists.
STALLING_LOG = """
#include <string.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <unistd.h>
int fdatasync(int file) {
  char thread[16] = "";
  prctl(PR_GET_NAME, thread);
  while (strcmp(thread, "log") == 0 && access(STALL, F_OK) == 0) usleep(2000);
  return (int)syscall(SYS_fdatasync, file);
}
"""


@pytest.fixture
def stall(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> Path:
    library, switch = tmp_path / "stall.so", tmp_path / "stall"
    command = ["clang-19", "-shared", "-fPIC", f'-DSTALL="{switch}"', "-xc", "-", "-o", str(library)]
    subprocess.run(command, input=STALLING_LOG, text=True, check=True)
    monkeypatch.setenv("LD_PRELOAD", str(library))
    return switch


def image_of(folder: Path, *flags: str) -> tuple[str, str]:
    """Its id and its time."""
    [(name, moment)] = re.findall(r"state (\S+) of (\S+)", tallyhost("restore", "--check", folder, *flags).stdout)
    return name, moment


def await_round(folder: Path) -> tuple[str, str]:
    last = image_of(folder)
    eventually(lambda: image_of(folder) != last, "a round")
    return image_of(folder)


def write_slowly(source: Cluster, folder: Path, stall: Path, *, idle: bool) -> tuple[tuple[str, str], str]:
    """Returns the latest image from while the write was under way, and a time between its answer and the next round."""
    source.cli("archive", "start", folder)
    await_round(folder)
    if not idle:
        source.insert("notes", [note(0, key=2)])
    with ThreadPoolExecutor() as pool:
        stall.touch()
        try:
            write = pool.submit(source.insert, "notes", [note(1)])
            during = await_round(folder)
            folder.rename(away := folder.with_name("away"))
        finally:
            stall.unlink()
        write.result()
    answered = now()
    time.sleep(2)
    away.rename(folder)
    source.cli("archive", "stop")
    return during, answered


@pytest.mark.parametrize("idle", [False, True])
def test_a_time_after_its_answer_has_a_slow_write(
    start_cluster: StartCluster, tmp_path: Path, stall: Path, idle: bool
) -> None:
    source = archived(start_cluster, folder := tmp_path / "archive")
    _, answered = write_slowly(source, folder, stall, idle=idle)
    assert rows_of(restored(start_cluster, folder, "--to", answered)) == [note(0), note(1)]


@pytest.mark.parametrize("idle", [False, True])
def test_a_printed_time_keeps_its_image(start_cluster: StartCluster, tmp_path: Path, stall: Path, idle: bool) -> None:
    source = archived(start_cluster, folder := tmp_path / "archive")
    during, _ = write_slowly(source, folder, stall, idle=idle)
    assert image_of(folder, "--to", during[1]) == during
