"""Measures hosts that have the handicaps of a real fleet, and prints the figures last."""

import argparse
import json
import os
import secrets
import signal
import subprocess
import time
from collections.abc import Callable, Iterable, Sequence
from pathlib import Path

from confinement import disk_of
from fault_scenarios import ON_TIME_SHARE, traffic
from host_usage import MIB, Meter, derived_bytes, derived_files
from local_cluster import add_cluster_options, build_driver, resolve_cluster_options
from peak_scenarios import Report
from pinned_cluster import FLEET_HOSTS, LAYOUTS, READS_A_SECOND, Pinned, add_pinning_options, prepare, split_cores

CALM_S = 10  # in a row, after which a cold start counts as on time
SPAN_S = 30  # of a cold start, for each share that is printed
LOOK_EVERY_S = 5
MADE_SHARE = 0.95  # of the derived bytes at the end of a cold start
AFTER_CALLS_S = 5  # for the work that they left behind
SEARCH = ["--step", 1.5, "--precision", 0.05, "--unchecked-probes"]


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="bench/true-host", description=__doc__, allow_abbrev=False)
    parser.add_argument("--only", nargs="*", choices=PARTS, default=list(PARTS), help="with no part, it only loads")
    parser.add_argument("--peak", type=int, default=2000, help="calls a second")
    parser.add_argument("--cold-seconds", type=int, default=300)
    parser.add_argument("--warmup", type=int, default=60, help="untimed seconds at the peak, unless `cold` has run")
    parser.add_argument("--seconds", type=int, default=60, help="at the peak")
    parser.add_argument("--idle-seconds", type=int, default=15)
    parser.add_argument("--hold", type=int, default=60, help="seconds for which the goodput must hold")
    parser.add_argument("--menu-seed", type=int, help="of the filters and lists (default: that of the stored sums)")
    parser.add_argument("--unchecked", action="store_true", help="check no answers at the peak, for quick trials")
    parser.add_argument("--out", type=Path, help="a folder in which to keep the figures and the JSON results")
    add_cluster_options(parser, list(LAYOUTS))
    add_pinning_options(parser)
    parser.set_defaults(size="true-host", handicaps=True)
    args = parser.parse_args()
    if not args.dir or args.size not in LAYOUTS:
        parser.error(f"it needs a --dir on a disk, and one of the sizes {', '.join(LAYOUTS)}")
    resolve_cluster_options(args)
    split_cores(args)
    return args


def each(figures: Iterable[float]) -> str:
    return "/".join(f"{figure:.0f}" for figure in figures)


def first_calm_second(timeline: Sequence[Report]) -> int | None:
    spans = (timeline[start : start + CALM_S] for start in range(len(timeline) - CALM_S + 1))
    return next((start for start, span in enumerate(spans) if on_time_share(span) >= ON_TIME_SHARE), None)


def on_time_share(seconds: Sequence[Report]) -> float:
    return float(sum(second["on_time"] for second in seconds) / max(1, sum(second["offered"] for second in seconds)))


def describe_calls(report: Report) -> str:
    overall, latency, check = report["overall"], report["overall"]["latency"], report["check"]
    causes = "".join(f", {cause} {count}" for cause, count in overall["misses"].items())
    bad_seconds = sum(second["missed"] > 0 for second in report["timeline"])
    exact, bounds = (sum(tally[way] for tally in check["classes"].values()) for way in ("exact", "bounds"))
    checked = f"{exact} exact, {bounds} by bounds, {check['wrong']} wrong" if check["classes"] else "NOT CHECKED"
    return (
        f"{overall['on_time_share']:.3%} on time ({overall['missed']} of {overall['offered']} missed{causes}), "
        f"{bad_seconds} bad seconds of {len(report['timeline'])}\n"
        f"  p50 {latency['p50_ms']:.1f}, p99 {latency['p99_ms']:.1f}, p99.9 {latency['p999_ms']:.1f} ms; "
        f"write p99 {report['writes']['latency']['p99_ms']:.0f} ms; "
        f"gateways {report['roles']['gateways']['cores']:.2f} cores; answers: {checked}"
    )


def describe_hosts(cluster: Pinned, hosts: dict[str, list[float]]) -> str:
    count = each(hosts["reads_s"]) if all(held.reads for held in cluster.confines.values()) else "UNCAPPED, UNCOUNTED"
    return (
        f"{each(hosts['core_percent'])}% of the core beside {each(hosts['taken_percent'])}% taken "
        f"(hypervisor {each(hosts['withheld_percent'])}%); {count} reads/s, {each(hosts['read_mib_s'])} MiB/s"
    )


def metered(cluster: Pinned, rate: int, seconds: int, warmup_s: int, checked: bool = True) -> Report:
    options = ["--rate", rate, "--seconds", seconds, "--warmup", warmup_s, "--timeline"]
    with cluster.under_load(*traffic(cluster, checked), *options) as load:
        meter = Meter(cluster)
        load.sleep_until(seconds)
        hosts = meter.read()
        leaders = [partition["leader"] for partition in cluster.status()["partitions"]]
    return load.report | {"hosts": hosts | {"leads": [leaders.count(host) for host in cluster.hosts]}}


class Gate:
    """The parts of a measurement on hosts that have just been started. Each returns its report and its lines."""

    def __init__(self, cluster: Pinned, started_unix_s: float) -> None:
        self._cluster, self._args, self._started_unix_s = cluster, cluster.args, started_unix_s
        self._warmup_s: int = cluster.args.warmup

    def _take_warmup_s(self) -> int:
        """Only the first part that offers calls needs all of it."""
        seconds, self._warmup_s = self._warmup_s, min(self._warmup_s, CALM_S)
        return seconds

    def cold(self) -> tuple[Report, str]:
        cluster, seconds, made = self._cluster, self._args.cold_seconds, {}
        self._take_warmup_s()
        options = ["--rate", self._args.peak, "--seconds", seconds, "--warmup", 0, "--timeline"]
        with cluster.under_load(*traffic(cluster), *options) as load:
            for second in [*range(0, seconds, LOOK_EVERY_S), seconds]:
                load.sleep_until(second)
                made[second] = [derived_bytes(cluster.data_folder(host)) for host in cluster.hosts]
        timeline = load.report["timeline"]
        calm = first_calm_second(timeline)
        shares = (100 * on_time_share(timeline[start : start + SPAN_S]) for start in range(0, seconds, SPAN_S))
        made_s = next(second for second, sizes in made.items() if sum(sizes) >= MADE_SHARE * sum(made[seconds]))
        return load.report | {"derived_bytes": made}, (
            f"{'NEVER on time' if calm is None else f'on time after {calm} s'} "
            f"(calls began {load.started_unix_s - self._started_unix_s:.0f} s after the hosts); "
            f"by {SPAN_S} s: {each(shares)}%\n"
            f"  derived files {each(size / MIB for size in made[seconds])} MiB, {MADE_SHARE:.0%} of that after "
            f"{made_s} s; {describe_calls(load.report)}"
        )

    def peak(self) -> tuple[Report, str]:
        report = metered(self._cluster, self._args.peak, self._args.seconds, self._take_warmup_s())
        hosts = report["hosts"]
        return report, (
            f"{self._args.peak}/s, {describe_calls(report)}\n  {describe_hosts(self._cluster, hosts)}\n"
            f"  process {each(hosts['process_mib'])} MiB (most {max(hosts['process_peak_mib']):.0f}), "
            f"page cache {each(hosts['page_cache_mib'])} MiB; leads {each(hosts['leads'])}; "
            f"{self._cluster.disk_bytes_a_row():.1f} bytes a row"
        )

    def idle(self) -> tuple[Report, str]:
        report = metered(self._cluster, 0, self._args.idle_seconds, AFTER_CALLS_S, checked=False)
        return report, f"writes alone, {describe_hosts(self._cluster, report['hosts'])}"

    def goodput(self) -> tuple[Report, str]:
        options = ["--start", self._args.peak, "--hold", self._args.hold, "--warmup", self._take_warmup_s(), *SEARCH]
        report = self._cluster.drive("goodput", *traffic(self._cluster), *options)
        return report, f"{report['goodput']:.0f} calls/s; its last trial had {describe_calls(report)}"


PARTS: dict[str, Callable[[Gate], tuple[Report, str]]] = {
    part.__name__: part for part in (Gate.cold, Gate.peak, Gate.idle, Gate.goodput)
}


def describe_conditions(cluster: Pinned) -> str:
    held, cores = cluster.confines.values(), cluster.args.host_cores
    lacks = {
        "MEMORY IS NOT CAPPED": not all(host.memory for host in held),
        "READS ARE NOT CAPPED": not all(host.reads for host in held),
        "NOTHING IS TAKEN OF THE CORE": not all(host.thief_pid for host in held),
        "HOSTS SHARE CORES": len(cores) < len(held) or bool({*cores} & {*cluster.args.all_gateway_cores}),
    }
    caps = ", ".join(lack for lack, holds in lacks.items() if holds) or f"all caps hold ({READS_A_SECOND} reads/s)"
    queue = Path("/sys/dev/block", disk_of(cluster.folder), "queue/read_ahead_kb")
    disk = f"read-ahead {queue.read_text().strip()} KiB" if queue.exists() else "NO DISK"
    rows = json.loads((cluster.folder / "tallybench.json").read_text())["rows"]
    return (
        f"{cluster.args.size}, {rows / 1e6:.0f} M rows, load average {os.getloadavg()[0]:.0f}: {caps}; {disk}\n"
        f"  approximated: waves are spaced as for {FLEET_HOSTS} hosts, but replies to tops are those of {len(held)}"
    )


def choose_menu(cluster: Pinned) -> None:
    """Stored sums serve one menu of filters, so the folder remembers it. A cold start removes both."""
    args, note = cluster.args, cluster.folder / "menu-seed"
    if "cold" in args.only:
        note.unlink(missing_ok=True)
        folders = map(cluster.data_folder, cluster.hosts + cluster.gateways)  # any node's menu would spread again
        for path in [path for folder in folders for path in derived_files(folder)]:
            path.unlink()
    if args.menu_seed is None:
        args.menu_seed = int(note.read_text()) if note.exists() else secrets.randbits(48)
    note.write_text(str(args.menu_seed))


def measure(cluster: Pinned, lines: list[str]) -> None:
    choose_menu(cluster)
    os.sched_setaffinity(0, cluster.args.driver_cores)
    started_unix_s = time.time()
    with cluster.confined():
        cluster.deploy_risk()
        lines.append(describe_conditions(cluster))
        gate = Gate(cluster, started_unix_s)
        for name in filter(cluster.args.only.__contains__, PARTS):
            report, text = PARTS[name](gate)
            lines.append(f"{name}: {text}")
            if cluster.args.out:
                (cluster.args.out / f"{name}.json").write_text(json.dumps(report))


def main() -> None:
    args = parse_arguments()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    cluster = Pinned(args, build_driver(), args.dir, [])
    prepare(cluster)
    if not args.only:
        return
    if args.out:
        args.out.mkdir(parents=True, exist_ok=True)
    lines: list[str] = []
    try:
        measure(cluster, lines)
    except BaseException as failure:
        lines.append(f"VOID: the run ended with {failure!r:.120}")
        raise
    finally:
        print("", *lines, sep="\n")
        if args.out:
            (args.out / "figures.txt").write_text("\n".join(lines) + "\n")


if __name__ == "__main__":
    try:
        main()
    except subprocess.CalledProcessError as failure:
        raise SystemExit(failure.returncode) from None
