"""Runs cheap calls on three small nodes beside one bad neighbour after another, and prints a line for each.

A case passes if 99.9% of the cheap calls are on time, no node ends or outgrows its memory, and no election is held.
"""

import argparse
import contextlib
import http.client
import json
import os
import re
import shutil
import signal
import subprocess
import tempfile
import threading
import time
import urllib.error
from collections import Counter
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from confinement import memory_group
from local_cluster import BENCH, Cluster, add_cluster_options, build_driver, ledger_cluster, resolve_cluster_options
from overload import pin
from peak_scenarios import describe

MIB = 1 << 20
NUMBERS = {"columns": [{"name": "value", "type": "int64"}], "partition_by": "value", "primary_key": ["value"]}
RUN = "/services/neighbour/run"
ALL_TIME = {"from": "2000-01-01T00:00:00Z", "to": "2100-01-01T00:00:00Z"}
STORED_ANSWER_BYTES = 100_000
WARM_UP_S = 3


@dataclass
class Case:
    """Each client sends its request again and again, at most once in `gap_s`."""

    path: str = RUN
    bodies: tuple[dict[str, Any], ...] = ()
    gap_s: float = 0
    memory_mib: int = 2048  # Of each node.
    cheap_options: tuple[str, ...] = ("--window-scale", "0.03")  # So that a small row cache holds their rows.


def everywhere(**order: object) -> tuple[dict[str, Any], ...]:
    return tuple({"where": where, **order} for where in ("handler", "partition", "reducer"))


YEARS = ({**ALL_TIME, "window_s": 60},) * 2
CASES = {
    "quiet": Case(),
    "n1-large-answers": Case(bodies=({"answer_bytes": 30 * MIB},), gap_s=1),
    "n1-large-partials": Case(bodies=({"partial_kib": 5 << 10, "answer_bytes": 30 * MIB},), gap_s=1),
    "n2-long-scans": Case("/services/risk/velocity", YEARS, memory_mib=512),
    "n2-same-route": Case(
        "/services/risk/velocity", YEARS, memory_mib=512, cheap_options=("--class", "V", "--window-scale", "0.005")
    ),
    "n3-hungry-guests": Case(bodies=everywhere(hold_mib=240) * 4),
    "n4-loops": Case(bodies=everywhere(loop=True) * 4),
    "n5-rebuild": Case(),
}


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="bench/neighbours", description=__doc__, allow_abbrev=False)
    parser.add_argument("--only", nargs="+", choices=CASES, default=list(CASES))
    parser.add_argument("--rate", type=int, default=300, help="of the cheap calls")
    parser.add_argument("--seconds", type=int, default=15, help="of each case")
    parser.add_argument("--memory-mib", type=int, help="of each node (default: 512 beside long scans, else 2048)")
    parser.add_argument("--stored-mib", type=int, default=500, help="of results, before a node is rebuilt")
    parser.add_argument("--driver", type=Path, help="the tallybench to use (default: this checkout's)")
    add_cluster_options(parser)
    parser.set_defaults(ledger="--hours 4", nodes=3, partitions=6)
    args = parser.parse_args()
    resolve_cluster_options(args)
    return args


def post(cluster: Cluster, path: str, body: Any, node: int = 1) -> str:
    """Gives the status, or the reason of a refusal."""
    try:
        with cluster.request(path, body, node, Tallyhost_Deadline_Ms="20000") as response:
            while response.read(MIB):
                pass
            return str(response.status)
    except urllib.error.HTTPError as refusal:
        return str(json.load(refusal)["reason"])
    except (OSError, http.client.HTTPException):
        return "broken"


@contextlib.contextmanager
def neighbours(cluster: Cluster, case: Case) -> Iterator[Counter[str]]:
    stop = threading.Event()
    outcomes: Counter[str] = Counter()

    def client(number: int) -> None:
        for turn in range(number, 1 << 60):
            began = time.monotonic()
            outcome = post(cluster, case.path, case.bodies[number], turn % cluster.args.nodes + 1)
            outcomes[outcome] += 1
            if stop.wait(max(began + case.gap_s - time.monotonic(), 0 if outcome == "200" else 0.1)):
                return

    with ThreadPoolExecutor(len(case.bodies) + 1) as pool:
        clients = pool.map(client, range(len(case.bodies)))
        try:
            yield outcomes
        finally:
            stop.set()
        list(clients)


def nodes_of(cluster: Cluster) -> Any:
    return json.loads((cluster.folder / "cluster.json").read_text())["nodes"]


def pin_nodes(cluster: Cluster) -> None:
    """Gives each node its own cores, as on separate machines."""
    nodes, cores = nodes_of(cluster), cluster.args.server_cores
    for place, node in enumerate(nodes):
        pin(node["pid"], cores[place :: len(nodes)] or cores)


def peak_mib(node: Any) -> int | None:
    """Since the last look, or nothing if the node has ended."""
    with contextlib.suppress(OSError):
        if found := re.search(r"VmHWM:\s+(\d+)", Path(f"/proc/{node['pid']}/status").read_text()):
            Path(f"/proc/{node['pid']}/clear_refs").write_text("5")
            return int(found[1]) // 1024
    return None


def copies_mib(node: Any) -> int:
    total = 0
    for file in Path(node["data_dir"]).glob("groups/*/*.results"):
        with contextlib.suppress(OSError):
            total += file.stat().st_size
    return total // MIB


def prepare_rebuild(cluster: Cluster) -> Callable[[], str]:
    """Stores results and takes the last node's disk away. Gives the function that brings the node back."""
    bodies = [
        {"answer_bytes": STORED_ANSWER_BYTES, "seed": seed}
        for seed in range(cluster.args.stored_mib * MIB // STORED_ANSWER_BYTES)
    ]
    with ThreadPoolExecutor(8) as pool:
        list(pool.map(lambda body: post(cluster, RUN, body), bodies))
    *others, last = nodes_of(cluster)
    cluster.cli("cluster", "stop-node", last["id"])
    shutil.rmtree(last["data_dir"])

    def rebuild() -> str:
        began, led, copies = time.monotonic(), 0, 0
        cluster.cli("cluster", "start-node", last["id"])
        pin_nodes(cluster)
        while True:
            status = cluster.status()
            copies = max(copies, *map(copies_mib, others))
            if status["nodes"][-1]["ready"]:
                return f"ready after {time.monotonic() - began:.0f} s, led {led} before, copies took {copies} MiB"
            groups = [*status["result_groups"], *status["partitions"]]
            led = max(led, sum(group["leader"] == last["id"] for group in groups))
            time.sleep(0.25)

    return rebuild


def measure(cluster: Cluster, name: str, memory_mib: int) -> str:
    args, case = cluster.args, CASES[name]
    options = ["--rate", args.rate, "--seconds", args.seconds, "--check", 20, "--exact", 2, "--min-exact", 0]
    options += ["--warmup", WARM_UP_S, "--write-rate", 2000]
    elections = cluster.total("elections_total")
    pin_nodes(cluster)
    rebuild = None
    if name == "n5-rebuild":
        elections -= cluster.total("elections_total", [args.nodes])
        rebuild = prepare_rebuild(cluster)
        options += ["--through", *range(1, args.nodes)]
        cluster.drive("run", *options, *case.cheap_options)  # The others warm up for their new partitions.
    for node in nodes_of(cluster):
        peak_mib(node)
    with cluster.under_load(*options, *case.cheap_options) as load, neighbours(cluster, case) as outcomes:
        rebuilt = rebuild() if rebuild else ""
        load.sleep_until(args.seconds)
    peaks = [peak_mib(node) for node in nodes_of(cluster)]
    line = f"{describe([load.report])}; neighbour {rebuilt or dict(outcomes)}; load {os.getloadavg()[0]:.0f}"
    if None in peaks:
        raise SystemExit(f"{name}: FAIL: a node ended; {line}")
    elections = cluster.total("elections_total") - elections
    calls, peak = load.report["overall"], max(filter(None, peaks))
    passed = 1000 * sum(calls["misses"].values()) <= calls["offered"] and elections == 0 and peak <= memory_mib
    return f"{name}: {'pass' if passed else 'FAIL'}: {elections:.0f} elections, {peak} of {memory_mib} MiB, {line}"


def deploy_neighbour(cluster: Cluster, folder: Path) -> None:
    folder.mkdir()
    shutil.copy(BENCH.parent / "tests/services/neighbour.cc", folder)
    subprocess.run([cluster.tallyhost, "build", folder, "--output", folder / "neighbour.wasm"], check=True)
    (folder / "numbers.json").write_text(json.dumps(NUMBERS))
    cluster.cli("table", "put", "numbers", folder / "numbers.json")
    cluster.cli("deploy", folder / "neighbour.wasm")


@contextlib.contextmanager
def sized_for(cluster: Cluster, memory_mib: int) -> Iterator[None]:
    """Starts the nodes again with this much memory each, which older builds can learn only from a control group.

    The cap is then lifted, so that a node which outgrows it is measured and not killed.
    """
    args = cluster.args
    cluster.cli("cluster", "down")
    with memory_group(args.nodes * memory_mib * MIB) as group:
        if group is None:
            with cluster.running("--cores", 2, "--memory-mib", memory_mib):
                yield
            return
        own = group.parent / "cgroup.procs"
        (group / "cgroup.procs").write_text(str(os.getpid()))
        with cluster.running("--cores", 2):
            for pid in (group / "cgroup.procs").read_text().split():
                own.write_text(pid)
            yield


def main() -> None:
    args = parse_arguments()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    driver = args.driver or build_driver()
    lines = []
    with (
        tempfile.TemporaryDirectory(prefix="tallybench-", dir=args.scratch) as scratch,
        ledger_cluster(args, driver, args.dir or Path(scratch, "cluster"), args.ledger) as cluster,
    ):
        deploy_neighbour(cluster, Path(scratch, "neighbour"))
        cluster.await_idle()
        try:
            for name in args.only:
                memory_mib = args.memory_mib or CASES[name].memory_mib
                with sized_for(cluster, memory_mib):
                    cluster.await_settled()
                    lines.append(measure(cluster, name, memory_mib))
        finally:
            print(*lines, sep="\n")


if __name__ == "__main__":
    try:
        main()
    except subprocess.CalledProcessError as failure:
        raise SystemExit(failure.returncode) from None
