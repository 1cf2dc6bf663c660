"""Runs the benchmark on Tallyhost, its peers or both, and prints one table. Further options go to tallybench."""

import argparse
import json
import os
import shlex
import signal
import subprocess
import tempfile
from collections.abc import Sequence
from pathlib import Path
from typing import Any, NamedTuple

import install

BENCH = Path(__file__).resolve().parent
TRAFFIC = {name: ["--class", name] for name in ("mix", "A", "B", "C", "D")} | {
    "whales": ["--class", "A", "--whales"],
    "mix-whales": ["--class", "mix", "--whales"],
}
PEERS = ["tarantool", "clickhouse", "duckdb"]
DRIVER_CORE_SHARE = 8  # the driver gets one core in eight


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
    parser.add_argument("what", choices=["product", "peers", "all"])
    parser.add_argument("--size", choices=["hour", "day", "full"], default="day")
    parser.add_argument("--ledger", default="", help="more ledger options, as in --ledger='--account-skew 0'")
    parser.add_argument("--classes", nargs="+", choices=TRAFFIC, default=["mix"])
    load = parser.add_mutually_exclusive_group()
    load.add_argument("--rate", default="2000", help="calls a second, or a schedule (default: 2000)")
    load.add_argument("--goodput", action="store_true", help="search for the highest rate that holds")
    parser.add_argument("--seconds", type=float, help="length of a run (default: 10, and 60 to hold a goodput)")
    parser.add_argument("--idle", action="store_true", help="first time single calls on the idle cluster")
    parser.add_argument("--nodes", type=int, default=12)
    parser.add_argument("--partitions", type=int, default=1200)
    parser.add_argument("--peers", nargs="+", choices=PEERS, default=PEERS)
    parser.add_argument("--cores", type=int, help="cores for the servers (default: 7 in 8; the driver gets the rest)")
    parser.add_argument("--base-port", type=int, default=8100)
    parser.add_argument("--build", type=Path, default=BENCH.parent / "build", help="the build folder to measure")
    parser.add_argument("--scratch", type=Path, help="where the data goes; it is removed afterwards")
    parser.add_argument("--out", type=Path, help="a folder in which to keep the JSON results")
    args, driver_options = parser.parse_known_args()
    args.driver_options = driver_options
    args.ledger = shlex.split(args.ledger)
    if not any(option.startswith(("--hours", "--rows")) for option in args.ledger):
        args.ledger += ["--size", args.size]
    allowed = sorted(os.sched_getaffinity(0))
    count = args.cores or len(allowed) - len(allowed) // DRIVER_CORE_SHARE
    args.server_cores, args.driver_cores = allowed[:count], allowed[count:] or allowed
    return args


def execute(*command: object, cores: Sequence[int] = (), folder: Path | None = None) -> None:
    pinning = ["taskset", "--cpu-list", ",".join(map(str, cores))] if cores else []
    print("$", shlex.join(map(str, command)), flush=True)
    subprocess.run([*pinning, *map(str, command)], cwd=folder, check=True)


def build_driver() -> Path:
    """Always this checkout's driver, so that two builds are measured in the same way."""
    folder = BENCH.parent / "build" / "tallybench"
    if not (folder / "build.ninja").exists():
        execute("cmake", "-S", BENCH / "load", "-B", folder, "-G", "Ninja", "--log-level=WARNING")
    execute("ninja", "-C", folder, "--quiet")
    return folder / "bin" / "tallybench"


def product_line(traffic: str, report: dict[str, Any]) -> Line:
    overall, latency = report["overall"], report["overall"]["latency"]
    checked = sum(tally["exact"] + tally["bounds"] for tally in report["check"]["classes"].values())
    note = (
        f"{overall['on_time_share']:.3%} on time, p99.9 {latency['p999_ms']:.1f} ms, "
        f"{overall['rows_matched']:,} rows a call, write p99 {report['writes']['latency']['p99_ms']:.1f} ms"
    )
    rate, cores = report.get("goodput", overall["on_time_s"]), report["cluster_cores"]
    return Line("tallyhost", traffic, rate, latency["p50_ms"], latency["p99_ms"], cores, checked, note)


def run_product(args: argparse.Namespace, driver: Path, scratch: Path, out: Path) -> list[Line]:
    tallyhost, service = args.build / "bin/tallyhost", args.build / "services/risk.wasm"
    if not (tallyhost.exists() and service.exists()):
        raise SystemExit(f"{args.build} lacks bin/tallyhost or services/risk.wasm: run ./dev build")
    cluster = ["--dir", scratch / "cluster"]

    def drive(name: str, *arguments: object) -> Any:
        execute(driver, *arguments, *cluster, "--json", out / f"tallyhost-{name}.json", cores=args.driver_cores)
        return json.loads((out / f"tallyhost-{name}.json").read_text())

    mode = ["run", "--rate", args.rate, "--seconds", args.seconds or 10]
    if args.goodput:
        mode = ["goodput", "--hold", args.seconds or 60]
    shape = ["--nodes", args.nodes, "--partitions", args.partitions, "--base-port", args.base_port]
    try:
        execute(tallyhost, "cluster", "up", *cluster, *shape, cores=args.server_cores)
        drive("load", "load", *args.ledger)
        execute(tallyhost, "deploy", *cluster, service)
        if args.idle:
            drive("idle", "idle")
        return [product_line(name, drive(name, *mode, *TRAFFIC[name], *args.driver_options)) for name in args.classes]
    finally:
        subprocess.run([tallyhost, "cluster", "down", *map(str, cluster)], check=False)


def run_peers(args: argparse.Namespace, driver: Path, scratch: Path, out: Path) -> list[Line]:
    install.ensure_debian_peers(args.peers)
    python = install.ensure_peer_python()
    execute(driver, "export", scratch / "export", *args.ledger)
    options = ["--classes", *args.classes, "--seconds", args.seconds or 10, "--base-port", args.base_port]
    options += ["--server-cores", *args.server_cores, "--client-cores", *args.driver_cores]
    lines = []
    for peer in args.peers:
        file = out / f"{peer}.json"
        execute(python, "-m", "peers", peer, scratch / "export", *options, "--json", file, folder=BENCH)
        report = json.loads(file.read_text())
        for name, point in report["classes"].items():
            figures = [point[key] for key in ("calls_s", "p50_ms", "p99_ms", "cores", "checked")]
            note = f"closed loop, {point['clients']} clients, threads={point['threads']}"
            lines.append(Line._make([f"{peer} {report['version']}", name, *figures, note]))
    return lines


def print_table(lines: list[Line]) -> None:
    print(f"\n{'system':<20}{'class':<11}{'calls/s':>8}{'p50 ms':>8}{'p99 ms':>8}{'cores':>6}{'checked':>8}")
    for line in lines:
        print("{:<20}{:<11}{:>8.0f}{:>8.1f}{:>8.1f}{:>6.1f}{:>8}  {}".format(*line))


def main() -> None:
    args = parse_arguments()
    if args.what == "peers" and args.driver_options:
        raise SystemExit(f"the peers do not take {shlex.join(args.driver_options)}")
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    driver, lines = build_driver(), []
    for name, measure in (("product", run_product), ("peers", run_peers)):
        if args.what in (name, "all"):
            with tempfile.TemporaryDirectory(prefix="tallybench-", dir=args.scratch) as folder:
                scratch = Path(folder).resolve()
                out = (args.out or scratch).resolve()
                out.mkdir(parents=True, exist_ok=True)
                lines += measure(args, driver, scratch, out)
    print_table(lines)


if __name__ == "__main__":
    try:
        main()
    except subprocess.CalledProcessError as failure:
        raise SystemExit(failure.returncode) from None
