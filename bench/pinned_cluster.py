"""Hosts with their true part of the ledger, each on one core and in 4 GiB, behind gateways with cores of their own."""

import argparse
import contextlib
import functools
import json
import math
import os
import signal
import subprocess
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from pathlib import Path

from confinement import confined, forget_pages, memory_group, reads_group, thief
from local_cluster import BENCH, Cluster, core_list, execute

HOST_MEMORY_BYTES = 4 << 30
# The handicaps: what a host of a real fleet has to bear.
TAKEN_PERCENT = 20
READS_A_SECOND = 3000
FLEET_HOSTS = 300
WAVE_GAP_US = 1250  # the default, which a gateway multiplies by the square root of the hosts that a wave reaches


@dataclass(frozen=True)
class Layout:
    partitions: int
    hosts: int = 1
    replicas: int = 1  # each in a zone of its own
    gateways: int = 1
    gateway_cores: int = 4
    handicaps: bool = False


@dataclass(frozen=True)
class Confines:
    """Of one node. Each is None where it was not asked for, or the machine refused it."""

    memory: Path | None = None
    reads: Path | None = None
    thief_pid: int | None = None


LAYOUTS = {
    "share": Layout(partitions=4),
    "hot-share": Layout(partitions=1),
    "three-shares": Layout(partitions=12, hosts=3, replicas=3),
    "true-host": Layout(partitions=12, hosts=3, replicas=3, gateways=3, gateway_cores=2, handicaps=True),
    "rack": Layout(partitions=24, hosts=6, replicas=3, gateways=3, gateway_cores=2),
}


def add_pinning_options(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--gateway-cores", type=int, help="of each gateway (default: 4, and 2 where there are three)")
    parser.add_argument("--host-cpus", type=core_list, help="the hosts' cores (default: the first ones)")
    parser.add_argument("--relays", action="store_true", help="gather through relays, as a large cluster does")
    parser.add_argument("--handicaps", action="store_true", help="give the hosts those of true-host")


def split_cores(args: argparse.Namespace, growth: int = 1) -> None:
    """Each host gets a core, also those that `growth` adds. The gateways get the next, and the driver what is left.

    If there are too few, the gateways get fewer, and then the nodes share.
    """
    layout, allowed = LAYOUTS[args.size], sorted(os.sched_getaffinity(0))
    args.host_cores = args.host_cpus or allowed[: min(growth * layout.hosts, max(1, len(allowed) // 2))]
    rest = [core for core in allowed if core not in args.host_cores] or allowed
    wanted = layout.gateways * (args.gateway_cores or layout.gateway_cores)
    args.all_gateway_cores = rest[: min(wanted, max(1, len(rest) - 1))]
    args.server_cores, args.driver_cores = allowed, rest[len(args.all_gateway_cores) :] or rest
    if len(args.host_cores) < layout.hosts or len(args.all_gateway_cores) < wanted:
        print(f"TOO FEW CORES: the hosts get {args.host_cores}, and the gateways {args.all_gateway_cores}")


class Pinned(Cluster):
    """`cluster up` gives all its nodes the same cores and memory, so this starts the nodes itself."""

    def __init__(self, args: argparse.Namespace, driver: Path, folder: Path, limits: Sequence[str]) -> None:
        super().__init__(args, driver, folder)
        self.layout = LAYOUTS[args.size]
        self.hosts = list(range(1, self.layout.hosts + 1))
        self.gateways = [self.layout.hosts + 1 + each for each in range(self.layout.gateways)]
        self.environment: dict[str, str] = {}  # of the nodes that start from now on
        self.handicaps: bool = self.layout.handicaps or args.handicaps
        self.confines: dict[int, Confines] = {}
        self._limits = [*limits, *(["relay_from_hosts=3"] if args.relays else [])]
        if self.handicaps:
            self._limits.append(f"wave_gap={round(WAVE_GAP_US * math.sqrt(FLEET_HOSTS / self.layout.hosts))}us")
        self._processes: dict[int, subprocess.Popen[bytes]] = {}
        self._cleanup = contextlib.ExitStack()

    def _driver_command(self, arguments: Sequence[object]) -> list[str]:
        through = [] if arguments[0] == "load" else ["--through", *self.gateways]
        has_zones = "--zone-minutes" in arguments or "--reports" in arguments
        zones = ["--moving-zones"] if self.handicaps and arguments[0] in ("run", "goodput") and not has_zones else []
        return super()._driver_command([*arguments, *through, *zones])

    def _port(self, node: int) -> int:
        return int(self.args.base_port + 2 * (node - 1))

    def cores(self, node: int) -> list[int]:
        if node in self.hosts:
            return [self.args.host_cores[self.hosts.index(node) % len(self.args.host_cores)]]
        cores, place = self.args.all_gateway_cores, self.gateways.index(node)
        return list(cores[place % len(cores) :: len(self.gateways)])

    def data_folder(self, node: int) -> Path:
        return self.folder.resolve() / f"node-{node}"

    def zone(self, node: int) -> int:
        return (node - 1) % self.layout.replicas + 1

    def pid(self, node: int) -> int:
        return self._processes[node].pid

    @functools.cached_property
    def thief_program(self) -> Path:
        execute("clang-19", "-O2", "-o", self.folder / "steal", BENCH / "steal.c")
        return self.folder.resolve() / "steal"

    def _confine(self, host: int) -> Confines:
        hold = self._cleanup.enter_context
        memory = hold(memory_group(HOST_MEMORY_BYTES, host))
        if not self.handicaps:
            return Confines(memory)
        reads = hold(reads_group(self.folder, READS_A_SECOND, host))
        return Confines(memory, reads, hold(thief(self.thief_program, self.cores(host)[0], TAKEN_PERCENT)))

    def start(self, node: int) -> None:
        """Also enters it in cluster.json, by which the other commands find it."""
        port, data, cores = self._port(node), self.data_folder(node), self.cores(node)
        seeds = ",".join(f"127.0.0.1:{self._port(each) + 1}" for each in self.hosts + self.gateways)
        command = [self.tallyhost, "node", "--id", node, "--data-dir", data, "--secret-file", self.folder / "secret"]
        command += ["--listen", f"127.0.0.1:{port}", "--peer-listen", f"127.0.0.1:{port + 1}", "--seeds", seeds]
        command += ["--cores", len(cores), "--zone", f"zone-{self.zone(node)}"]
        command += ["--memory", HOST_MEMORY_BYTES] if node in self.hosts else ["--role", "gateway"]
        command += [*(f"--set={limit}" for limit in self._limits), *self.args.up]
        if node in self.hosts and node not in self.confines:
            self.confines[node] = self._confine(node)
        confines = self.confines.get(node, Confines())
        with (self.folder / f"node-{node}.log").open("a") as log:
            self._processes[node] = process = subprocess.Popen(
                list(map(str, command)),
                stdout=log,
                stderr=log,
                env=os.environ | self.environment | {"TALLYBENCH_NODE": str(data)},
                preexec_fn=confined(cores, confines.memory, confines.reads),
            )
        file = self._read("cluster.json")
        entry = {"id": node, "url": f"http://127.0.0.1:{port}", "pid": process.pid, "data_dir": str(data)}
        file["nodes"][node - 1 : node] = [entry]
        (self.folder / "cluster.json").write_text(json.dumps(file))

    def stop(self, nodes: Sequence[int], number: int = signal.SIGTERM) -> None:
        """Returns once they have ended."""
        for node in nodes:
            self._processes[node].send_signal(number)
        for node in nodes:
            self._processes.pop(node).wait()

    def deploy_through_gateway(self, service: Path) -> None:
        """The node that is sent a service compiles it."""
        url = f"http://127.0.0.1:{self._port(self.gateways[0])}"
        environment = os.environ | {"TALLYHOST_TOKEN": self._read("cluster.json")["token"]}
        subprocess.run([self.tallyhost, "deploy", service, "--url", url], env=environment, check=True)

    def disk_bytes_a_row(self) -> float:
        """All files of the hosts, for one replica of a row."""
        used = 0
        for path in (path for node in self.hosts for path in self.data_folder(node).rglob("*")):
            with contextlib.suppress(FileNotFoundError):
                used += 512 * path.stat().st_blocks
        return float(used / self.layout.replicas / self._read("tallybench.json")["rows"])

    @contextlib.contextmanager
    def confined(self) -> Iterator[None]:
        """Pages that another process has cached would not count towards a host's memory, so it starts without any."""
        with self._cleanup:
            try:
                for node in self.hosts:
                    forget_pages(self.data_folder(node))
                for node in self.hosts + self.gateways:
                    self.start(node)
                self.await_settled()
                yield
            finally:
                self.cli("cluster", "down")
                self.stop(list(self._processes), signal.SIGKILL)


def prepare(cluster: Pinned) -> None:
    """Loads the ledger on all cores unless the folder already holds it, and leaves the nodes stopped.

    `cluster up` comes first in any case. It takes over a folder that was copied, has new ports or outlived a reboot.
    """
    layout = cluster.layout
    shape = ["--nodes", layout.hosts, "--gateways", layout.gateways, "--partitions", layout.partitions]
    with cluster.running(*shape, "--replicas", layout.replicas, "--zones", layout.replicas):
        cluster.load_once(cluster.args.ledger)


@contextlib.contextmanager
def pinned_cluster(cluster: Pinned) -> Iterator[Pinned]:
    prepare(cluster)
    with cluster.confined():
        cluster.deploy_risk()
        yield cluster
