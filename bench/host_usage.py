"""What a pinned host uses of its core, its disk and its memory, by the kernel's counts. They suit any build."""

import contextlib
import itertools
import os
import re
import time
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

from confinement import disk_of
from pinned_cluster import Pinned

TICKS_A_SECOND = os.sysconf("SC_CLK_TCK")
MIB = 1 << 20


def number_after(label: str, file: Path) -> int:
    """Zero if no line starts with this pattern, as for a disk that a group has not used yet."""
    found = re.search(rf"^(?:{label})\s*(\d+)", file.read_text(), re.MULTILINE)
    return int(found[1]) if found else 0


def cpu_s(pid: int) -> float:
    fields = Path(f"/proc/{pid}/stat").read_text().rsplit(")")[-1].split()
    return (int(fields[11]) + int(fields[12])) / TICKS_A_SECOND


def reads(group: Path, disk: str) -> int:
    if (group / "io.stat").exists():
        return number_after(f"{disk} .*rios=", group / "io.stat")
    return number_after(f"{disk} Read", group / "blkio.throttle.io_serviced")


def derived_files(folder: Path) -> Iterator[Path]:
    """Stored sums, and all else that a host can make again from its rows, and its note of which sums to make."""
    return itertools.chain(folder.rglob("*.derived"), folder.glob("sums/*/*/*"), folder.glob("cluster/habits"))


def derived_bytes(folder: Path) -> int:
    total = 0
    for path in derived_files(folder):
        with contextlib.suppress(FileNotFoundError):
            total += path.stat().st_size
    return total


@dataclass(frozen=True)
class Counts:
    at_s: float
    cpu_s: float
    taken_s: float
    withheld_s: float  # of the core, by the hypervisor
    reads: int
    read_bytes: int


def counts(cluster: Pinned, host: int) -> Counts:
    pid, confines = cluster.pid(host), cluster.confines[host]
    return Counts(
        at_s=time.monotonic(),
        cpu_s=cpu_s(pid),
        taken_s=cpu_s(confines.thief_pid) if confines.thief_pid else 0,
        withheld_s=number_after(rf"cpu{cluster.cores(host)[0]} (?:\d+ ){{7}}", Path("/proc/stat")) / TICKS_A_SECOND,
        reads=reads(confines.reads, disk_of(cluster.folder)) if confines.reads else 0,
        read_bytes=number_after("read_bytes:", Path(f"/proc/{pid}/io")),
    )


class Meter:
    """Measures from its creation. Each figure is a list with an entry for each host."""

    def __init__(self, cluster: Pinned) -> None:
        self._cluster = cluster
        self._before = {host: counts(cluster, host) for host in cluster.hosts}

    def read(self) -> dict[str, list[float]]:
        hosts = [self._of(host) for host in self._cluster.hosts]
        return {name: [host[name] for host in hosts] for name in hosts[0]}

    def _of(self, host: int) -> dict[str, float]:
        before, after = self._before[host], counts(self._cluster, host)
        seconds, status = after.at_s - before.at_s, Path(f"/proc/{self._cluster.pid(host)}/status")
        memory = self._cluster.confines[host].memory
        return {
            "core_percent": 100 * (after.cpu_s - before.cpu_s) / seconds,
            "taken_percent": 100 * (after.taken_s - before.taken_s) / seconds,
            "withheld_percent": 100 * (after.withheld_s - before.withheld_s) / seconds,
            "reads_s": (after.reads - before.reads) / seconds,
            "read_mib_s": (after.read_bytes - before.read_bytes) / MIB / seconds,
            "process_mib": number_after("VmRSS:", status) / 1024,
            "process_peak_mib": number_after("VmHWM:", status) / 1024,
            "page_cache_mib": number_after("cache |file ", memory / "memory.stat") / MIB if memory else 0,
        }
