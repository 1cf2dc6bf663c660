"""Exports the ledger in each format, as DuckDB then does with the same rows, or over and over beside calls."""

import argparse
import json
import os
import resource
import shutil
import tempfile
import time
from collections.abc import Callable
from functools import partial
from pathlib import Path

import duckdb
from local_cluster import Cluster, add_cluster_options, build_driver, execute, resolve_cluster_options
from pinned_cluster import LAYOUTS, add_pinning_options, split_cores
from runner import open_cluster

CASES = {
    "parquet": [],
    "csv": ["--format=csv"],
    "ndjson": ["--format=ndjson"],
    "parquet, half of the rows": ["--where=risk_score < 500"],
    "parquet, 1 row in 1,000": ["--where=risk_score = 999"],
}


def cpu_s(cluster: Cluster) -> tuple[float, float]:
    """So far: of this process with its children, and of the nodes."""
    own = sum(sum(resource.getrusage(whose)[:2]) for whose in (resource.RUSAGE_SELF, resource.RUSAGE_CHILDREN))
    nodes = json.loads((cluster.folder / "cluster.json").read_text())["nodes"]
    stats = [Path(f"/proc/{node['pid']}/stat").read_text().rsplit(")")[-1].split() for node in nodes]
    return own, sum(int(field) for stat in stats for field in stat[11:13]) / os.sysconf("SC_CLK_TCK")


def measure(cluster: Cluster, name: str, out: Path, work: Callable[[], object]) -> str:
    """Its figures are for each row of the table, also if fewer are written."""
    rows = sum(partition["rows"] for partition in cluster.status()["partitions"])
    shutil.rmtree(out, ignore_errors=True)
    before, start = cpu_s(cluster), time.monotonic()
    work()
    rate = rows / (time.monotonic() - start) / 1e6
    own_ns, nodes_ns = ((later - earlier) / rows * 1e9 for earlier, later in zip(before, cpu_s(cluster), strict=True))
    size = sum(file.stat().st_size for file in out.iterdir()) / rows
    return f"| {name} | {rate:.1f} | {own_ns:.0f} | {nodes_ns:.0f} | {size:.1f} |"


def time_formats(cluster: Cluster, out: Path, jobs: int) -> list[str]:
    lines = ["| Export | M rows/s | The command's ns a row | The nodes' | Bytes a row |", "|---|---|---|---|---|"]
    peer = duckdb.connect(out.parent / "peer.db", config={"threads": jobs})
    for name, flags in CASES.items():
        export = partial(cluster.cli, "export", "activity", out, f"--jobs={jobs}", *flags)
        lines.append(measure(cluster, name, out, export))
        if not flags:
            peer.execute(f"CREATE TABLE activity AS FROM '{out}/*.parquet'; CHECKPOINT")
    for options in ("parquet, COMPRESSION zstd, COMPRESSION_LEVEL 1", "csv", "json"):
        copy = partial(peer.execute, f"COPY activity TO '{out}' (PER_THREAD_OUTPUT, FORMAT {options})")
        lines.append(measure(cluster, f"DuckDB's own table as {options.split(',')[0]}", out, copy))
    return lines


def time_calls(cluster: Cluster, out: Path, args: argparse.Namespace) -> list[str]:
    lines = []
    traffic = ["--rate", args.rate, *(["--mix", "history", "--menu-seed", 1] if args.size in LAYOUTS else [])]
    cluster.drive("run", *traffic, "--seconds", args.warmup, "--unchecked")
    export = [cluster.tallyhost, "export", "activity", out, f"--jobs={args.jobs}", "--dir", cluster.folder]
    for exporting in (False, True) * args.runs:
        rows = 0
        with cluster.under_load(*traffic, "--seconds", args.seconds) as load:
            while exporting and load.elapsed_s() < args.seconds:
                shutil.rmtree(out, ignore_errors=True)
                execute(*export, cores=args.driver_cores)
                rows += json.loads((out / "_export.json").read_text())["rows"]
            rate = rows / max(load.elapsed_s(), args.seconds) / 1e6
        calls = load.report["overall"]
        lines.append(
            f"Beside {rate:.1f} M exported rows/s, {sum(calls['misses'].values())} calls missed, "
            f"and their p99 was {calls['latency']['p99_ms']:.0f} ms."
        )
    return lines


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("what", choices=["formats", "calls"])
    add_cluster_options(parser, list(LAYOUTS))
    add_pinning_options(parser)
    parser.add_argument("--warmup", type=int, default=60, help="seconds of calls first")
    parser.add_argument("--jobs", type=int, default=4)
    parser.add_argument("--rate", type=int, default=2000, help="calls a second")
    parser.add_argument("--seconds", type=int, default=30)
    parser.add_argument("--runs", type=int, default=3, help="of calls, each without and with exports")
    args = parser.parse_args()
    resolve_cluster_options(args)
    if args.size in LAYOUTS:
        split_cores(args)
    with (
        tempfile.TemporaryDirectory(dir=args.scratch) as scratch,
        open_cluster(args, build_driver(), Path(scratch)) as cluster,
    ):
        cluster.await_idle()
        out = Path(scratch) / "out"
        lines = time_formats(cluster, out, args.jobs) if args.what == "formats" else time_calls(cluster, out, args)
    print("", *lines, sep="\n")


if __name__ == "__main__":
    main()
