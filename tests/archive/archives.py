"""What the tests of archives share: tables, the time of a cluster, and the way through an archive."""

import subprocess
import time
from collections.abc import Mapping
from datetime import UTC, datetime
from pathlib import Path
from typing import Any

from conftest import StartCluster
from harness import Cluster, Response, eventually

PLAIN = {
    "columns": [{"name": name, "type": "int64"} for name in ("key", "n", "version", "cents")],
    "partition_by": "key",
    "primary_key": ["key", "n"],
}
VERSIONED = {**PLAIN, "version_by": "version"}
WIDER = {**PLAIN, "columns": [*PLAIN["columns"], {"name": "extra", "type": "string", "nullable": True}]}
RETENTION_S = 3600
EXPIRING = {
    **PLAIN,
    "columns": [*PLAIN["columns"], {"name": "at", "type": "timestamp"}],
    "order_by": "at",
    "retention_s": RETENTION_S,
}
QUICK_EXPIRY = {"expire_rows_interval": "200ms"}


def send(cluster: Cluster, key: str, query: str, rows: list[dict[str, Any]]) -> Response:
    return cluster.retrying("POST", f"/v1/tables/notes/rows?{query}", rows, headers={"Idempotency-Key": key})


def rows_of(cluster: Cluster, table: str = "notes", key: int = 1) -> list[Any]:
    rows = cluster.retrying("GET", f"/v1/tables/{table}/rows?key={key}&limit=100000").ok()["rows"]
    return sorted(rows, key=lambda one: one["n"])


def utc(seconds: float) -> str:
    return time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(seconds))


def now() -> str:
    return datetime.now(UTC).isoformat()


def row(n: int, age_s: int, cents: int) -> dict[str, Any]:
    return {"key": 1, "n": n, "version": 0, "cents": cents, "at": utc(time.time() - age_s)}


def await_expiry(cluster: Cluster) -> None:
    """Waits for two rounds, since the first may have read the cluster's time before the call."""
    for _ in range(2):
        probe = [{"key": 2, "n": 0, "version": 0, "cents": 0, "at": "2001-01-01T00:00:00Z"}]
        cluster.retrying("POST", "/v1/tables/notes/rows?unknown_columns=ignore", probe).ok()
        eventually(lambda: not rows_of(cluster, key=2), "a round of expiry")


def set_time(cluster: Cluster, ago_s: int) -> None:
    cluster.retrying("POST", "/v1/cluster/time", {"time_us": int((time.time() - ago_s) * 1e6)}).ok()


def confirm_retentions(cluster: Cluster) -> None:
    for table in cluster.retrying("GET", "/v1/tables").ok()["tables"]:
        cluster.create_table(table["name"], table["schema"])


class Archived:
    """A cluster of one partition, and its way through an archive into another."""

    def __init__(self, start_cluster: StartCluster, folder: Path, limits: Mapping[str, str] = QUICK_EXPIRY) -> None:
        self._start_cluster = start_cluster
        self.folder = folder / "archive"
        self.source = start_cluster(nodes=1, partitions=1, limits=limits)

    def start(self) -> None:
        self.source.cli("archive", "start", self.folder)

    def restore(self, limits: Mapping[str, str] = QUICK_EXPIRY) -> Cluster:
        self.source.cli("archive", "stop")
        target = self._start_cluster(nodes=1, partitions=1, limits=limits)
        target.cli("restore", self.folder)
        confirm_retentions(target)
        return target


FAST_CLOCK = """
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t id, struct timespec* now) {
  const long failed = syscall(SYS_clock_gettime, id, now);
  if (!failed && id == CLOCK_REALTIME) now->tv_sec += AHEAD_S;
  return (int)failed;
}
"""


def fast_clock(folder: Path, ahead_s: int) -> str:
    library = folder / "fast_clock.so"
    command = ["clang-19", "-shared", "-fPIC", f"-DAHEAD_S={ahead_s}", "-xc", "-", "-o", str(library)]
    subprocess.run(command, input=FAST_CLOCK, text=True, check=True)
    return str(library)
