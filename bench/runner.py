"""Runs the benchmark on Tallyhost, its peers or both, and prints one table. Further options go to tallybench."""

import argparse
import contextlib
import json
import os
import secrets
import shlex
import signal
import subprocess
import tempfile
from collections.abc import Iterator
from pathlib import Path
from typing import Any, NamedTuple

import install
from local_cluster import (
    BENCH,
    Cluster,
    add_cluster_options,
    build_driver,
    execute,
    ledger_cluster,
    resolve_cluster_options,
)
from pinned_cluster import LAYOUTS, Pinned, add_pinning_options, pinned_cluster, split_cores

TRAFFIC = {name: ["--class", name] for name in ("mix", *"ABCDEFGHIJKL")} | {
    "whales": ["--class", "A", "--whales"],
    "mix-whales": ["--class", "mix", "--whales"],
}
WARM_UP_RATE = 200
HISTORY_WARM_UP_S = 60
FIRST_RATE = 2000
QUICK_HOLD_S, QUICK_PEER_S = 8, 3
QUICK_SEARCH = ["--probe", 2, "--precision", 0.1, "--unchecked-probes", "--check", 1000, "--exact", 100]
CACHES_OFF = ["partial_cache_bytes=0", "forecast_bytes=0"]
PROBES = ["curve", "new-filters", "writes"]  # commands of tallybench that print their own table
PEERS = ["tarantool", "clickhouse", "duckdb"]


class Line(NamedTuple):
    system: str
    traffic: str
    calls_s: float
    p50_ms: float
    p99_ms: float
    cores: float
    checked: int
    note: str


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="bench/run", description=__doc__, allow_abbrev=False)
    parser.add_argument("what", choices=["product", "peers", "all", *PROBES])
    parser.add_argument("--mix", choices=["recent", "history", "desk"], default="recent")
    parser.add_argument("--warmup", type=float, help="untimed seconds first (default: 1, and 60 for history)")
    parser.add_argument("--classes", nargs="+", choices=TRAFFIC, default=["mix"])
    load = parser.add_mutually_exclusive_group()
    load.add_argument("--rate", default="2000", help="calls a second, or a schedule (default: 2000)")
    load.add_argument("--goodput", action="store_true", help="search for the highest rate that holds")
    load.add_argument("--quick", action="store_true", help="a coarse search with short holds, and short runs of peers")
    parser.add_argument("--caches", nargs="+", choices=["on", "off"], default=["on"], help="work shared between calls")
    parser.add_argument("--seconds", type=float, help="length of a run (default: 10, and 60 to hold a goodput)")
    parser.add_argument("--start", type=int, help="the first rate of a search for the goodput")
    parser.add_argument("--menu-seed", type=int, default=secrets.randbits(48), help="of the filters and lists")
    parser.add_argument("--idle", action="store_true", help="first time single calls on the idle cluster")
    parser.add_argument("--peers", nargs="+", choices=PEERS, default=PEERS)
    parser.add_argument("--out", type=Path, help="a folder in which to keep the JSON results")
    add_cluster_options(parser, list(LAYOUTS))
    add_pinning_options(parser)
    args, driver_options = parser.parse_known_args()
    args.driver_options = driver_options
    resolve_cluster_options(args)
    if args.size in LAYOUTS:
        split_cores(args)
    return args


def product_line(system: str, traffic: str, report: dict[str, Any]) -> Line:
    overall, latency = report["overall"], report["overall"]["latency"]
    checked = sum(tally["exact"] + tally["bounds"] for tally in report["check"]["classes"].values())
    note = (
        f"{overall['on_time_share']:.3%} on time, p99.9 {latency['p999_ms']:.1f} ms, "
        f"{overall['rows_matched']:,} rows a call, write p99 {report['writes']['latency']['p99_ms']:.1f} ms"
    )
    for name, role in report["roles"].items():
        note += f", {name} {role.get('cpu_us_a_call', 0):,.0f} us a call"
    if "disk_bytes_a_row" in report:
        note += f", {report['disk_bytes_a_row']:.1f} bytes a row"
    rate, cores = report.get("goodput", overall["on_time_s"]), report["cluster_cores"]
    return Line(system, traffic, rate, latency["p50_ms"], latency["p99_ms"], cores, checked, note)


def load_options(args: argparse.Namespace, start_rate: float) -> list[object]:
    if args.quick:
        return [
            "goodput",
            "--hold",
            args.seconds or QUICK_HOLD_S,
            "--start",
            args.start or round(start_rate),
            *QUICK_SEARCH,
        ]
    if args.goodput:
        return ["goodput", "--hold", args.seconds or 60, "--start", args.start or 500]
    return ["run", "--rate", args.rate, "--seconds", args.seconds or 10]


@contextlib.contextmanager
def open_cluster(args: argparse.Namespace, driver: Path, scratch: Path, *limits: str) -> Iterator[Cluster]:
    folder = args.dir or scratch / "cluster"
    if args.size in LAYOUTS:
        with pinned_cluster(Pinned(args, driver, folder, limits)) as pinned:
            yield pinned
    else:
        with (
            ledger_cluster(args, driver, folder, args.ledger) as cluster,
            cluster.restarted_with(*limits) if limits else contextlib.nullcontext(),
        ):
            yield cluster


def keep(file: Path, report: dict[str, Any]) -> None:
    file.write_text(json.dumps(report | {"load_average": round(os.getloadavg()[0], 1)}))


def run_probe(args: argparse.Namespace, driver: Path, scratch: Path, out: Path) -> list[Line]:
    with open_cluster(args, driver, scratch) as cluster:
        if args.warmup:
            usual = ["--mix", args.mix, "--menu-seed", args.menu_seed, *args.traffic]
            cluster.drive("run", *usual, "--rate", args.rate, "--seconds", args.warmup, "--unchecked")
        length = ["--seconds", args.seconds] if args.seconds else []
        keep(out / f"{args.what}.json", cluster.drive(args.what, *length, *args.driver_options))
    return []


def run_product(args: argparse.Namespace, driver: Path, scratch: Path, out: Path) -> list[Line]:
    lines: list[Line] = []
    usual_warm_up_s = HISTORY_WARM_UP_S if args.mix != "recent" else 1
    options = ["--mix", args.mix, "--warmup", usual_warm_up_s if args.warmup is None else args.warmup]
    options += ["--menu-seed", args.menu_seed] if args.mix != "recent" else []
    options += args.traffic + args.driver_options
    for caches in args.caches:
        system = "tallyhost" if caches == "on" else "tallyhost-uncached"
        with open_cluster(args, driver, scratch, *(CACHES_OFF if caches == "off" else [])) as cluster:
            if (args.goodput or args.quick) and args.mix == "recent":
                cluster.warm_up(WARM_UP_RATE)
            if args.idle:
                (out / f"{system}-idle.json").write_text(json.dumps(cluster.drive("idle")))
            start_rate = float(FIRST_RATE)
            for name in args.classes:
                report = cluster.drive(*load_options(args, start_rate), *TRAFFIC[name], *options)
                if isinstance(cluster, Pinned):
                    report["disk_bytes_a_row"] = cluster.disk_bytes_a_row()
                keep(out / f"{system}-{name}.json", report)
                lines.append(product_line(system, name, report))
                if name == "mix":
                    start_rate = max(lines[-1].calls_s, WARM_UP_RATE)
    return lines


def run_peers(args: argparse.Namespace, driver: Path, scratch: Path, out: Path) -> list[Line]:
    peers, cores = args.peers, args.server_cores
    if args.mix == "history":
        peers = [f"{peer}-rollups" for peer in peers if peer != "tarantool"]
    if args.size in LAYOUTS:
        cores = args.host_cores
    if "clickhouse-rollups" in peers:
        os.environ["TALLYBENCH_CHDB"] = str(install.ensure_chdb())
    install.ensure_debian_peers(peers)
    python = install.ensure_peer_python()
    execute(driver, "export", scratch / "export", "--mix", args.mix, *args.ledger, *args.traffic)
    seconds = args.seconds or (QUICK_PEER_S if args.quick else 10)
    options = ["--classes", *args.classes, "--seconds", seconds, "--base-port", args.base_port]
    options += ["--server-cores", *cores, "--client-cores", *args.driver_cores]
    lines = []
    for peer in peers:
        file = out / f"{peer}.json"
        execute(python, "-m", "peers", peer, scratch / "export", *options, "--json", file, folder=BENCH)
        report = json.loads(file.read_text())
        for name, point in report["classes"].items():
            figures = [point[key] for key in ("calls_s", "p50_ms", "p99_ms", "cores", "checked")]
            note = f"closed loop, {point['clients']} clients, threads={point['threads']}"
            lines.append(Line._make([f"{peer} {report['version']}", name, *figures, note]))
    return lines


def print_table(lines: list[Line]) -> None:
    print(f"\n{'system':<30}{'class':<11}{'calls/s':>8}{'p50 ms':>8}{'p99 ms':>8}{'cores':>6}{'checked':>8}")
    for line in lines:
        print("{:<30}{:<11}{:>8.0f}{:>8.1f}{:>8.1f}{:>6.1f}{:>8}  {}".format(*line))


def main() -> None:
    args = parse_arguments()
    if args.what == "peers" and args.driver_options:
        raise SystemExit(f"the peers do not take {shlex.join(args.driver_options)}")
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    driver, lines = build_driver(), []
    for name, measure in (("product", run_product), ("peers", run_peers), *((probe, run_probe) for probe in PROBES)):
        if args.what == name or (args.what == "all" and name not in PROBES):
            with tempfile.TemporaryDirectory(prefix="tallybench-", dir=args.scratch) as folder:
                scratch = Path(folder).resolve()
                out = (args.out or scratch).resolve()
                out.mkdir(parents=True, exist_ok=True)
                lines += measure(args, driver, scratch, out)
    if lines:
        print_table(lines)


if __name__ == "__main__":
    try:
        main()
    except subprocess.CalledProcessError as failure:
        raise SystemExit(failure.returncode) from None
