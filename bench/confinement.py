"""Holds a node to some cores and some memory, page cache included."""

import contextlib
import os
from collections.abc import Callable, Iterator, Sequence
from pathlib import Path


@contextlib.contextmanager
def memory_group(cap_bytes: int, number: int = 0) -> Iterator[Path | None]:
    """A capped control group inside this process's own, where the kernel and our rights allow one."""
    paths = dict(line.split(":", 2)[1:] for line in Path("/proc/self/cgroup").read_text().splitlines())
    controller, cap_file = ("memory", "memory.limit_in_bytes") if "memory" in paths else ("", "memory.max")
    group = Path("/sys/fs/cgroup", controller, paths[controller].lstrip("/"), f"tallybench-{os.getpid()}-{number}")
    with contextlib.ExitStack() as cleanup:
        try:
            group.mkdir()
            cleanup.callback(group.rmdir)
            (group / cap_file).write_text(str(cap_bytes))
            capped = True
        except OSError as error:
            print(f"Memory is NOT capped: {error}")
            capped = False
        yield group if capped else None


def confined(cores: Sequence[int], group: Path | None) -> Callable[[], None]:
    """What a child process runs before its program."""

    def confine() -> None:
        os.sched_setaffinity(0, cores)
        if group:
            (group / "cgroup.procs").write_text(str(os.getpid()))

    return confine


def forget_pages(folder: Path) -> None:
    for path in filter(Path.is_file, folder.rglob("*")):
        with path.open("rb") as file:
            os.fsync(file.fileno())
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
