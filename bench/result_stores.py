"""Compares calls on empty result stores with calls on full ones, and has a gateway catch up after an hour away.

Full is a day of results and 30 days of keys at the peak. The stores, their memory and the hour are all divided
by --one-in, and the rate of calls is not. With the default, the stores hold one result group's share and take 8 GB.
"""

import argparse
import contextlib
import os
import shutil
import signal
import statistics
import time
from collections.abc import Iterator
from pathlib import Path

from confinement import forget_pages, memory_group
from local_cluster import add_cluster_options, build_driver, execute, resolve_cluster_options
from pinned_cluster import LAYOUTS, Confines, Layout, Pinned, add_pinning_options, pinned_cluster, split_cores

PEAK = 2000
DAY_S = 86400
MEMORY_BYTES = 4 << 30
FIXED_MEMORY_BYTES = 256 << 20  # what a gateway needs however little it stores
CACHE_BYTES, LOG_BYTES = 256 << 20, 512 << 20  # the defaults
LAYOUTS["result-stores"] = Layout(partitions=3, hosts=3, replicas=3, gateways=3, gateway_cores=2)


class Gateways(Pinned):
    def start(self, node: int) -> None:
        if node in self.gateways and node not in self.confines:
            forget_pages(self.data_folder(node))
            cap_bytes = FIXED_MEMORY_BYTES + MEMORY_BYTES // self.args.one_in
            self.confines[node] = Confines(self._cleanup.enter_context(memory_group(cap_bytes, node)))
        up = self.args.up
        self.args.up = [*up, "--memory", MEMORY_BYTES] if node in self.gateways else up
        super().start(node)
        self.args.up = up

    def fill(self) -> None:
        """One store is filled and linked into the others' folders, so it must be ahead of their checkpoints."""
        first, *others = self.gateways
        self.warm_up(PEAK)
        self.cli("table", "purge", "activity")  # Each group makes a checkpoint.
        self.stop([first])
        self._limits += ["log_keep_bytes=2MiB", "log_segment_bytes=256KiB"]
        self.start(first)
        self.await_settled()
        self.warm_up(PEAK)
        self.stop(self.gateways, signal.SIGKILL)
        store, results = self.data_folder(first) / "results", PEAK * DAY_S // self.args.one_in
        execute("ninja", "-C", self.args.build, "--quiet", "fill_results")
        execute(self.args.build / "bin/fill_results", store, results, 30 * results)
        for node in others:
            shutil.rmtree(self.data_folder(node) / "results")
            shutil.copytree(store, self.data_folder(node) / "results", copy_function=link_if_immutable)

    def cpu_s(self) -> float:
        files = [Path(f"/proc/{self._processes[node].pid}/stat") for node in self.gateways]
        ticks = sum(int(field) for file in files for field in file.read_text().rsplit(")")[-1].split()[11:13])
        return ticks / os.sysconf("SC_CLK_TCK")


def link_if_immutable(source: str, target: str) -> None:
    os.link(source, target) if source.endswith(".sst") else shutil.copy2(source, target)


@contextlib.contextmanager
def running(args: argparse.Namespace, driver: Path, name: str, *limits: str) -> Iterator[Gateways]:
    cluster = Gateways(args, driver, args.dir / name, [f"result_cache_bytes={CACHE_BYTES // args.one_in}", *limits])
    with pinned_cluster(cluster):
        yield cluster


def cost_us(cluster: Gateways) -> float:
    """The CPU of all three gateways for a call."""
    with cluster.under_load(
        "--mix", "history", "--rate", PEAK, "--warmup", 5, "--seconds", cluster.args.seconds
    ) as load:
        before_s = cluster.cpu_s()
        load.sleep_until(cluster.args.seconds)
        return (cluster.cpu_s() - before_s) * 1e6 / (PEAK * load.elapsed_s())


def absence(cluster: Gateways) -> str:
    node, away_s = cluster.gateways[-1], 3600 / cluster.args.one_in
    with cluster.under_load("--mix", "history", "--rate", PEAK, "--hedge-ms", 400, "--seconds", away_s + 45) as load:
        load.sleep_until(5)
        cluster.stop([node], signal.SIGKILL)
        time.sleep(away_s)
        back_s = load.elapsed_s()
        cluster.start(node)
        cluster.await_settled()
        took_s = load.elapsed_s() - back_s
    missed = sum(second["missed"] for second in load.report["timeline"])
    copied_mb = cluster.total("snapshot_sent_bytes_total") / 1e6
    return f"away for {away_s:.0f} s: leads again after {took_s:.0f} s and {copied_mb:.0f} MB, {missed} missed"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add_cluster_options(parser)
    add_pinning_options(parser)
    parser.add_argument("--one-in", type=int, default=24)
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument("--seconds", type=int, default=300, help="of a run, which should span several compactions")
    parser.set_defaults(ledger="--hours 2 --one-in 1200")
    args = parser.parse_args()
    if not args.dir:
        parser.error("give --dir, which keeps the filled stores")
    args.size = "result-stores"
    resolve_cluster_options(args)
    split_cores(args)
    if len(args.all_gateway_cores) < 3:  # Their cost cannot be measured on a core that is full.
        args.all_gateway_cores = args.server_cores[:3]
        args.host_cores = args.driver_cores = args.server_cores[3:] or args.server_cores
    driver = build_driver()
    if not (args.dir / "full").exists():
        with running(args, driver, "full") as cluster:
            cluster.fill()
    costs: dict[str, list[float]] = {}
    for name in ["empty", "full"] * args.runs:
        with running(args, driver, name) as cluster:
            costs.setdefault(name, []).append(cost_us(cluster))
    # Only here, as a short log makes the store flush and compact that many times more often.
    short_log = [f"log_keep_bytes={LOG_BYTES // args.one_in}", "log_segment_bytes=4MiB"]
    with running(args, driver, "full", *short_log) as cluster:
        caught_up = absence(cluster)
    for name, runs in costs.items():
        print(f"{name}: {statistics.median(runs):.0f} us of the gateways' CPU a call, of", *map(round, runs))
    print(caught_up)


if __name__ == "__main__":
    main()
