"""Holds a node to some cores or a part of one, to some memory, page cache included, and to some reads a second."""

import contextlib
import os
import subprocess
from collections.abc import Callable, Iterator, Sequence
from pathlib import Path

Cap = tuple[str, str]  # a control file and what to write to it


@contextlib.contextmanager
def capped_group(what: str, controller: str, number: int, v1: Cap, v2: Cap) -> Iterator[Path | None]:
    """A capped control group inside this process's own, where the kernel and our rights allow one.

    In version 2 of control groups, all caps with one number are those of one group.
    """
    paths = dict(line.split(":", 2)[1:] for line in Path("/proc/self/cgroup").read_text().splitlines())
    controller, (cap_file, cap) = (controller, v1) if controller in paths else ("", v2)
    group = Path("/sys/fs/cgroup", controller, paths[controller].lstrip("/"), f"tallybench-{os.getpid()}-{number}")
    with contextlib.ExitStack() as cleanup:
        try:
            if not group.exists():
                group.mkdir()
                cleanup.callback(group.rmdir)
            (group / cap_file).write_text(cap)
            capped = True
        except OSError as error:
            print(f"{what} NOT capped: {error}")
            capped = False
        yield group if capped else None


def memory_group(cap_bytes: int, number: int = 0) -> contextlib.AbstractContextManager[Path | None]:
    cap = str(cap_bytes)
    return capped_group("Memory is", "memory", number, ("memory.limit_in_bytes", cap), ("memory.max", cap))


def disk_of(folder: Path) -> str:
    """The numbers of the whole disk, as in 254:0. A folder that lies on none has numbers that no cap accepts."""
    device = folder.stat().st_dev
    numbers = f"{os.major(device)}:{os.minor(device)}"
    entry = Path("/sys/dev/block", numbers).resolve()
    return (entry.parent / "dev").read_text().strip() if (entry / "partition").exists() else numbers


def reads_group(folder: Path, reads_s: int, number: int) -> contextlib.AbstractContextManager[Path | None]:
    disk = disk_of(folder)
    v1, v2 = ("blkio.throttle.read_iops_device", f"{disk} {reads_s}"), ("io.max", f"{disk} riops={reads_s}")
    return capped_group("Reads are", "blkio", number, v1, v2)


def confined(cores: Sequence[int], *groups: Path | None) -> Callable[[], None]:
    """What a child process runs before its program."""

    def confine() -> None:
        os.sched_setaffinity(0, cores)
        for group in filter(None, groups):
            (group / "cgroup.procs").write_text(str(os.getpid()))

    return confine


@contextlib.contextmanager
def thief(program: Path, core: int, percent: int) -> Iterator[int | None]:
    """The id of a process of steal.c on that core, where our rights allow one."""
    with subprocess.Popen([program, str(percent)], stdout=subprocess.PIPE, preexec_fn=confined([core])) as process:
        try:
            assert process.stdout
            if not (steals := process.stdout.readline()):
                print(f"NOTHING is taken of core {core}")
            yield process.pid if steals else None
        finally:
            process.kill()


def forget_pages(folder: Path) -> None:
    for path in filter(Path.is_file, folder.rglob("*")):
        with path.open("rb") as file:
            os.fsync(file.fileno())
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
