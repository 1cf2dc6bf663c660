"""What a machine of bench/machines.py does with its time, by the kernel's counts and the node's."""

import contextlib
import json
import os
import re
import time
from collections import Counter
from collections.abc import Callable
from pathlib import Path
from typing import Any, NoReturn

TICKS_A_SECOND = os.sysconf("SC_CLK_TCK")
NAP_S = 0.05  # A machine that stands still for twice as long is sure to be seen.
METRICS_EVERY_S = 5
# A series is added up over its labels.
SERIES = re.compile(
    r"^tallyhost_((?:sums|shard|top|peer|coordinator|key_files?|replicas|elections|hand_overs|background|moving)\w*)"
    r"(?:\{.*\})? (\S+)$",
    re.MULTILINE,
)


def process_usage(pid: int) -> tuple[float, float, int]:
    """Its seconds in its own code and in the kernel, and its resident bytes."""
    try:
        fields = Path(f"/proc/{pid}/stat").read_text().rsplit(")", 1)[1].split()
    except OSError:
        return 0, 0, 0
    user, kernel, pages = (int(fields[i]) for i in (11, 12, 21))
    return user / TICKS_A_SECOND, kernel / TICKS_A_SECOND, pages * os.sysconf("SC_PAGESIZE")


def counts(pid: int) -> Counter[str]:
    """Times are in milliseconds. The node's threads are added up by their names."""
    ticks = map(int, Path("/proc/stat").read_text().split()[1:9])
    user, nice, system, idle, disk, irq, softirq, stolen = (1000 * each // TICKS_A_SECOND for each in ticks)
    total = Counter(busy=user + nice + system + irq + softirq, idle=idle, disk=disk, stolen=stolen)
    total["user"], total["kernel"] = (round(1000 * seconds) for seconds in process_usage(pid)[:2])
    for thread in Path(f"/proc/{pid}/task").glob("*"):
        with contextlib.suppress(OSError):
            name = "loop" if thread.name == str(pid) else (thread / "comm").read_text().strip()
            total[f"thread {name}"] += int((thread / "schedstat").read_text().split()[0]) // 1_000_000
    for device in Path("/sys/block").glob("*/device"):
        fields = list(map(int, device.with_name("stat").read_text().split()))
        total.update(reads=fields[0], read_kib=fields[2] // 2, read_ms=fields[3], written_kib=fields[6] // 2)
    return total


def series(metrics: str) -> dict[str, float]:
    totals: dict[str, float] = {}
    for name, value in SERIES.findall(metrics):
        totals[name] = round(totals.get(name, 0) + float(value), 3)
    return totals


def oversleep_s() -> float:
    """Next to nothing, unless the whole machine stands still."""
    start = time.monotonic()
    time.sleep(NAP_S)
    return time.monotonic() - start - NAP_S


def spin_us() -> int:
    """The time of a fixed piece of work, which tells a slow processor from a busy one."""
    start = time.thread_time_ns()
    sum(range(20_000))
    return (time.thread_time_ns() - start) // 1000


def sample(path: Path, who: dict[str, Any], node_pid: Callable[[], int], metrics: Callable[[], str]) -> NoReturn:
    """Writes a line a second, with the growth of each count since the last."""
    before_s, before, metrics_due_s = time.time(), counts(node_pid()), 0.0
    with path.open("a", buffering=1) as file:
        while True:
            stood_s = max(oversleep_s() for _ in range(round(1 / NAP_S)))
            pid = node_pid()
            now_s, now = time.time(), counts(pid)
            line = who | {"unix_s": round(now_s, 1), "ms": round(1000 * (now_s - before_s))} | (now - before)
            line |= {"mib": process_usage(pid)[2] >> 20, "stood_ms": round(1000 * stood_s), "spin_us": spin_us()}
            if pid and now_s >= metrics_due_s:
                metrics_due_s = now_s + METRICS_EVERY_S
                with contextlib.suppress(OSError):
                    line["series"] = series(metrics())
            print(json.dumps(line), file=file)
            before_s, before = now_s, now
