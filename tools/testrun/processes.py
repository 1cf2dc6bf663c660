"""Finds the processes of steps in /proc."""

import contextlib
import os
from pathlib import Path


def naming(folder: Path) -> dict[int, str]:
    """The command lines that name something within the folder, by process."""
    found = {}
    for pid in filter(str.isdigit, os.listdir("/proc")):
        with contextlib.suppress(OSError):
            command = Path(f"/proc/{pid}/cmdline").read_text(errors="replace").replace("\0", " ")
            if f"{folder}/" in command:
                found[int(pid)] = command
    return found


def move_family(pid: int, old_cores: set[int], new_cores: set[int]) -> None:
    """Moves the threads of a process and of its descendants, but for those that have chosen other cores."""
    with contextlib.suppress(OSError):
        for thread in Path(f"/proc/{pid}/task").iterdir():
            with contextlib.suppress(OSError):
                if os.sched_getaffinity(int(thread.name)) == old_cores:
                    os.sched_setaffinity(int(thread.name), new_cores)
                for child in (thread / "children").read_text().split():
                    move_family(int(child), old_cores, new_cores)
