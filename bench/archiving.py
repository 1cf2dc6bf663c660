"""Measures the archive: its lag and cost under load, the size of a second base, and the time of a restore."""

import argparse
import resource
import shutil
import signal
import statistics
import subprocess
import tempfile
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor, wait
from pathlib import Path

from local_cluster import Cluster, add_cluster_options, build_driver, ledger_cluster, resolve_cluster_options

Say = Callable[[str], None]
LAG_PERIOD_S = 0.7
COARSE_SEARCH = ["--step", 1.4, "--precision", 0.1, "--probe", 3, "--hold", 3, "--unchecked-probes"]
FINE_SEARCH = ["--step", 1.1, "--precision", 0.025, "--probe", 3, "--unchecked-probes"]


def sizes(folder: Path) -> dict[Path, int]:
    return {path: path.stat().st_size for path in folder.rglob("*") if path.is_file()}


def mib(files: dict[Path, int]) -> str:
    results = sum(size for path, size in files.items() if path.suffix == ".results")
    return f"{(sum(files.values()) - results) / 2**20:,.1f} MiB of rows and {results / 2**20:,.1f} MiB of results"


def count_rows(cluster: Cluster) -> int:
    return sum(partition["rows"] for partition in cluster.status()["partitions"])


def steady_load(args: argparse.Namespace) -> list[object]:
    return ["--rate", args.rate, "--seconds", args.seconds, *args.traffic]


def run_load(cluster: Cluster, archived: bool, say: Say) -> float:
    """Returns the cores that the nodes used."""
    args, lags_s = cluster.args, []
    with cluster.under_load(*steady_load(args)) as load:
        while load.elapsed_s() < args.seconds:
            lags_s.append(cluster.total("archive_lag_seconds"))  # Also without one, since asking costs too.
            time.sleep(LAG_PERIOD_S)
    calls, cores = load.report["overall"], float(load.report["cluster_cores"])
    lag = f", lag {statistics.median(lags_s):.1f} s and at most {max(lags_s):.1f} s" if archived else ""
    say(f"{'with' if archived else 'without'}: {cores:.2f} cores, {calls['on_time_share']:.3%} on time{lag}")
    return cores


def search_goodput(cluster: Cluster, archived: bool, say: Say) -> float:
    """The lag is the highest of the whole search, so also of its probes above the goodput."""
    args, lags_s = cluster.args, []
    search = ["goodput", "--start", args.rate, "--hold", args.seconds, *FINE_SEARCH, *args.traffic]
    with ThreadPoolExecutor() as threads:
        running = threads.submit(cluster.drive, *search)
        while wait([running], LAG_PERIOD_S).not_done:
            lags_s.append(cluster.total("archive_lag_seconds"))
    report = running.result()
    lag = f", lag at most {max(lags_s):.1f} s" if archived else ""
    say(f"{'with' if archived else 'without'}: {report['goodput']:,.0f}/s on {report['cluster_cores']:.1f} cores{lag}")
    return float(report["goodput"])


def measure_cost(cluster: Cluster, folder: Path, say: Say) -> None:
    """Runs with and without an archive take turns. Each archive has its base before its run."""
    args = cluster.args
    cluster.drive("run", *steady_load(args))
    if args.goodput:  # So that every search starts from one rate, near its result.
        args.rate = round(cluster.drive("goodput", "--start", args.rate, *COARSE_SEARCH, *args.traffic)["goodput"])
    name, measure = ("Goodput", search_goodput) if args.goodput else ("CPU", run_load)
    figures: dict[bool, list[float]] = {False: [], True: []}
    for pair in range(args.pairs):
        for archived in (pair % 2 == 0, pair % 2 == 1):
            if archived:
                cluster.cli("archive", "start", folder)
            cluster.await_idle()
            figures[archived].append(measure(cluster, archived, say))
            if archived:
                cluster.cli("archive", "stop")
                time.sleep(1)  # For the round that is under way.
                say(f"  its logs: {sum(sizes(folder / 'logs').values()) / 2**20:,.1f} MiB")
                shutil.rmtree(folder)
    say(f"{name} with the archive: {sum(figures[True]) / sum(figures[False]):.3f} times that without")


def measure_bases(cluster: Cluster, folder: Path, say: Say) -> None:
    began = time.monotonic()
    cluster.cli("archive", "start", folder)
    first = sizes(folder / "blocks")
    say(f"first base: {mib(first)} in {time.monotonic() - began:.1f} s")
    rows = count_rows(cluster)
    cluster.drive("run", *steady_load(cluster.args))
    cluster.cli("archive", "stop")
    time.sleep(1)
    shutil.rmtree(folder / "bases")  # The loss brings another base.
    cluster.cli("archive", "start", folder)
    added = {path: size for path, size in sizes(folder / "blocks").items() if path not in first}
    say(f"second base, after {count_rows(cluster) / rows - 1:.2%} more rows: {mib(added)}")


def measure_restore(target: Cluster, partitions: int, folder: Path, rows: int, say: Say) -> None:
    args = target.args
    with target.running("--nodes", args.nodes, "--partitions", partitions, *args.up):
        began, cpu_s = time.monotonic(), sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2])
        target.cli("restore", folder)
        cpu_s = sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2]) - cpu_s
        took_s = time.monotonic() - began
        say(f"{rows:,} rows restored into {partitions} partitions: {took_s:.1f} s, {cpu_s:.1f} s of the command's CPU")
        if (restored := count_rows(target)) != rows:
            raise SystemExit(f"{restored:,} rows were restored")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("--rate", type=int, default=2000, help="calls a second, beside 20,000 new rows")
    parser.add_argument("--seconds", type=int, default=60, help="of each run")
    parser.add_argument("--pairs", type=int, default=3, help="of runs with and without the archive")
    parser.add_argument("--goodput", action="store_true", help="only compare the goodputs, each held for --seconds")
    parser.add_argument("--also-into", type=int, nargs="*", default=[], help="other numbers of partitions to restore")
    add_cluster_options(parser)
    args, of_driver = parser.parse_known_args()
    resolve_cluster_options(args)
    args.traffic += of_driver
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    driver = build_driver()
    lines: list[str] = []
    try:
        with tempfile.TemporaryDirectory(prefix="tallybench-", dir=args.scratch) as scratch:
            folder, source = Path(scratch, "archive"), Path(scratch, "source")
            with ledger_cluster(args, driver, args.dir or source, args.ledger) as cluster:
                if args.pairs:
                    measure_cost(cluster, folder, lines.append)
                if args.goodput:
                    return
                measure_bases(cluster, folder, lines.append)
                run_load(cluster, True, lines.append)  # So that the restore has logs to replay.
                cluster.cli("archive", "start", folder)
                rows = count_rows(cluster)
                cluster.cli("archive", "stop")
            shutil.rmtree(source, ignore_errors=True)
            for partitions in [args.partitions, *args.also_into]:
                measure_restore(Cluster(args, driver, Path(scratch, "target")), partitions, folder, rows, lines.append)
                shutil.rmtree(Path(scratch, "target"), ignore_errors=True)
    finally:
        print("", *lines, sep="\n")


if __name__ == "__main__":
    try:
        main()
    except subprocess.CalledProcessError as failure:
        raise SystemExit(failure.returncode) from None
