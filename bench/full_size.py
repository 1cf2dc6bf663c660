"""Measures one node with its share of 40 billion rows, a year of 12 partitions in 1,200, in four cores and 4 GiB."""

import argparse
import contextlib
import json
import os
import signal
import subprocess
import tempfile
import time
from collections.abc import Iterator
from datetime import UTC, datetime, timedelta
from pathlib import Path

from confinement import confined, forget_pages, memory_group
from local_cluster import BENCH, PATIENCE_S, Cluster, build_driver

PARTITIONS = 12
SLICE = 100
MIB = 1 << 20
ORIGIN = datetime(2026, 1, 1, tzinfo=UTC)
ROWS_A_DAY = 24 * 4_560_000 // SLICE


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="bench/full-size", description=__doc__)
    parser.add_argument("--rows", type=int, default=PARTITIONS * 33_000_000)
    parser.add_argument("--memory-mib", type=int, default=4096)
    parser.add_argument("--rates", type=int, nargs="+", default=[400, 2000], help="calls a second")
    parser.add_argument("--seconds", type=float, default=30)
    parser.add_argument("--base-port", type=int, default=8100)
    parser.add_argument("--build", type=Path, default=BENCH.parent / "build", help="the build folder to measure")
    parser.add_argument("--dir", type=Path, help="keep the loaded node in this folder, and reuse it next time")
    args = parser.parse_args()
    allowed = sorted(os.sched_getaffinity(0))
    args.server_cores, args.driver_cores = allowed[:4], allowed[4:] or allowed
    return args


class Node(Cluster):
    group: Path | None = None

    def start(self) -> None:
        command = [self.tallyhost, "cluster", "up", "--dir", self.folder, "--base-port", self.args.base_port]
        command += ["--nodes", 1, "--replicas", 1, "--partitions", PARTITIONS]
        if not self.group:
            command += ["--set", f"row_cache_bytes={self.args.memory_mib // 4}MiB"]
        subprocess.run(list(map(str, command)), preexec_fn=confined(self.args.server_cores, self.group), check=True)

    def peak_mib(self) -> int:
        status = Path(f"/proc/{self._read('cluster.json')['nodes'][0]['pid']}/status").read_text()
        return int(status.split("VmHWM:")[1].split()[0]) // 1024

    def rows(self) -> int:
        return int(self._read("tallybench.json")["rows"])

    def files(self) -> list[Path]:
        return [path for path in (self.folder / "node-1").rglob("*") if path.is_file()]

    def count(self, first_day: int, days: int) -> int:
        window = {"from": ORIGIN + timedelta(first_day), "to": ORIGIN + timedelta(first_day + days)}
        body = {name: moment.isoformat() for name, moment in window.items()}
        with self.request("/services/risk/summary", body, Tallyhost_Deadline_Ms="60000") as response:
            return int(json.load(response)["count"])


def restart_cold(node: Node) -> str:
    node.send_signal(1, signal.SIGKILL)
    node.cli("cluster", "down")
    forget_pages(node.folder / "node-1")
    began = time.monotonic()
    node.start()
    while time.monotonic() < began + PATIENCE_S:
        with contextlib.suppress(OSError):
            node.count(node.rows() // ROWS_A_DAY - 1, 2)
            return f"{time.monotonic() - began:.2f} s to the first summary of the last day"
        time.sleep(0.02)
    raise SystemExit("the node did not serve again")


def offer(node: Node, rate: int) -> str:
    report = node.drive("run", "--rate", rate, "--seconds", node.args.seconds, "--warmup", 0)
    overall = report["overall"]
    return (
        f"{overall['on_time_s'] * PARTITIONS:,.0f} invocations/s, {overall['on_time_share']:.3%} on time, "
        f"p50 {overall['latency']['p50_ms']:.1f} ms, p99 {overall['latency']['p99_ms']:.1f} ms, "
        f"{overall['rows_matched']:,} rows a call, {report['cluster_cores']:.2f} cores"
    )


def read_everything(node: Node) -> str:
    began = time.monotonic()
    counted = sum(node.count(day, 7) for day in range(-1, node.rows() // ROWS_A_DAY + 1, 7))
    if counted != node.rows():
        raise SystemExit(f"the weeks add up to {counted} rows, not {node.rows()}")
    return f"{counted:,} rows in {time.monotonic() - began:.1f} s"


def measure(node: Node) -> Iterator[tuple[str, str]]:
    node.start()
    if not (node.folder / "tallybench.json").exists():
        report = node.drive("load", "--rows", node.args.rows, "--slice", SLICE, "--accounts", 10_000_000 // SLICE)
        yield "Load", f"{report['rows_s']:,} rows/s"
    node.cli("deploy", node.risk_service)
    yield "Peak resident, so far", f"{node.peak_mib()} MiB"
    yield "Restart after kill -9, cold", restart_cold(node)
    for rate in node.args.rates:
        yield f"The mix at {rate} calls/s", offer(node, rate)
    yield "Every week once", read_everything(node)
    yield "Peak resident, since the restart", f"{node.peak_mib()} MiB"
    node.cli("cluster", "down")
    yield (
        "On disk, with log and results",
        f"{sum(f.stat().st_size for f in node.files()) / node.rows():.1f} bytes a row",
    )


def main() -> None:
    args = parse_arguments()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    with tempfile.TemporaryDirectory(prefix="tallybench-") as scratch, memory_group(args.memory_mib * MIB) as group:
        node = Node(args, build_driver(), args.dir or Path(scratch))
        node.group = group
        lines = [("Memory cap", f"{args.memory_mib} MiB" if group else "none")]
        try:
            for line in measure(node):
                lines.append(line)
        finally:
            subprocess.run([node.tallyhost, "cluster", "down", "--dir", node.folder], check=False)
            print("", *(f"{name:<34}{figure}" for name, figure in lines), sep="\n")


if __name__ == "__main__":
    main()
