"""One host with its part of a year's ledger, on one core and in 4 GiB, behind a gateway with cores of its own."""

import argparse
import contextlib
import json
import os
import subprocess
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import Any

from confinement import confined, forget_pages, memory_group
from local_cluster import Cluster

PARTITIONS = {"share": 4, "hot-share": 1}
HOST, GATEWAY = 1, 2
HOST_MEMORY_BYTES = 4 << 30
GATEWAY_CORES = 4


def split_cores(args: argparse.Namespace) -> None:
    """The host gets the first core, the gateway up to half of the others, and the driver what is left."""
    allowed = sorted(os.sched_getaffinity(0))
    gateway_end = 1 + min(GATEWAY_CORES, len(allowed) // 2)
    args.host_cores, args.gateway_cores = allowed[:1], allowed[1:gateway_end] or allowed
    args.server_cores, args.driver_cores = allowed, allowed[gateway_end:] or args.gateway_cores


class Share(Cluster):
    """`cluster up` gives all its nodes the same cores and memory, so this starts the two nodes itself."""

    def _driver_command(self, arguments: Sequence[object]) -> list[str]:
        through = [] if arguments[0] == "load" else ["--through", GATEWAY]
        return super()._driver_command([*arguments, *through])

    def start_node(self, node: int, cores: Sequence[int], group: Path | None, *options: object) -> dict[str, Any]:
        """Returns its entry in cluster.json, by which the other commands find and stop it."""
        port, data = self.args.base_port + 2 * (node - 1), self.folder.resolve() / f"node-{node}"
        seeds = f"127.0.0.1:{self.args.base_port + 1},127.0.0.1:{self.args.base_port + 3}"
        command = [self.tallyhost, "node", "--id", node, "--data-dir", data, "--secret-file", self.folder / "secret"]
        command += ["--listen", f"127.0.0.1:{port}", "--peer-listen", f"127.0.0.1:{port + 1}", "--seeds", seeds]
        command += ["--cores", len(cores), *options, *self.args.up]
        # As `cluster up` would, for a loaded folder that was copied or has outlived a reboot.
        for word in (["adopt", "--original-is-gone"], ["vouch"]):
            subprocess.run([self.tallyhost, "folder", *word, data], stdout=subprocess.DEVNULL, check=True)
        with (self.folder / f"node-{node}.log").open("a") as log:
            process = subprocess.Popen(
                list(map(str, command)), stdout=log, stderr=log, preexec_fn=confined(cores, group)
            )
        return {"id": node, "url": f"http://127.0.0.1:{port}", "pid": process.pid, "data_dir": str(data)}

    @contextlib.contextmanager
    def confined(self, *limits: str) -> Iterator[None]:
        """Pages that another process has cached would not count towards the host's memory, so it starts without any."""
        forget_pages(self.folder / f"node-{HOST}")
        settings = [f"--set={limit}" for limit in limits]
        with memory_group(HOST_MEMORY_BYTES) as group:
            nodes = [
                self.start_node(HOST, self.args.host_cores, group, "--memory", HOST_MEMORY_BYTES, *settings),
                self.start_node(GATEWAY, self.args.gateway_cores, None, "--role", "gateway", *settings),
            ]
            try:
                (self.folder / "cluster.json").write_text(json.dumps(self._read("cluster.json") | {"nodes": nodes}))
                self.await_settled()
                yield
            finally:
                self.cli("cluster", "down")


@contextlib.contextmanager
def share_cluster(args: argparse.Namespace, driver: Path, folder: Path, *limits: str) -> Iterator[Cluster]:
    """Loads the ledger on all cores unless the folder already holds it, and then starts the host on its one."""
    cluster = Share(args, driver, folder)
    if not (folder / "tallybench.json").exists():
        with cluster.running("--nodes", 1, "--gateways", 1, "--replicas", 1, "--partitions", PARTITIONS[args.size]):
            cluster.drive("load", *args.ledger)
            cluster.await_idle()
    cluster.cli("cluster", "down")
    with cluster.confined(*limits):
        cluster.cli("deploy", cluster.risk_service)
        yield cluster
