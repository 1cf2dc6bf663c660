"""The whole run on this machine: a cluster, the recorder, the nemesis and optional load."""

import contextlib
import functools
import os
import subprocess
import threading
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

from .client import Client
from .local_cluster import LocalCluster
from .nemesis import Nemesis
from .operator_jobs import Operator, command
from .record import RecordWriter
from .recorder import Recorder, SetupError, Workload
from .replacer import Replacer


@dataclass(frozen=True)
class LocalRun:
    build: Path
    folder: Path
    seconds: float
    nodes: int
    partitions: int
    replicas: int
    seed: int
    rate: float
    ledger_rows: int
    load: int  # Calls a second from tallybench.
    limits: dict[str, str]

    def record(self, path: Path) -> None:
        retention_s = 25 if self.seconds < 120 else 60  # So that results expire within the run.
        with contextlib.ExitStack() as stack:
            record = stack.enter_context(contextlib.closing(RecordWriter(path)))
            limits = {"result_retention": f"{retention_s}s"} | self.limits
            cluster = LocalCluster(self.build / "bin/tallyhost", self.folder, limits, record, self.nodes)
            running = stack.enter_context(contextlib.ExitStack())
            running.callback(cluster.close)
            cluster.form(self.nodes, self.partitions, self.replicas)
            client = Client(cluster.urls(), cluster.token, record)
            recorder = Recorder(client, Workload(self.build / "services", retention_s, self.rate, self.ledger_rows))
            stack.callback(recorder.abandon)
            nemesis = Nemesis(cluster, client, self.seed, retention_s, recorder.insist_at)
            if not nemesis.await_health():
                raise SetupError(f"the new cluster is not well: {cluster.ailment()}")
            recorder.prepare()
            operator = Operator(self.build / "bin/tallyhost", self.folder, cluster, client)
            replacer = Replacer(functools.partial(command, self.build / "bin/tallyhost", cluster), self.folder, client)
            if failure := replacer.prepare():
                raise SetupError(f"the first replacement failed: {failure}")
            jobs = (operator.work, replacer.work, replacer.watch)
            stopping = threading.Event()
            pool = stack.enter_context(ThreadPoolExecutor(len(jobs)))
            stack.callback(stopping.set)
            stack.callback(client.out_of_patience.set)
            with self._background_load(cluster) if self.load else contextlib.nullcontext():
                recorder.start()
                operating = [pool.submit(job, stopping) for job in jobs]
                nemesis.run(self.seconds)
            stopping.set()
            recorder.finish()
            for job in operating:
                job.result()
            replacer.finish()
            if not operator.finish():
                return
            running.close()  # The new cluster takes its addresses.
            heir = LocalCluster(self.build / "bin/tallyhost", self.folder / "restored", limits, record, self.replicas)
            stack.callback(heir.close)
            heir.form(self.replicas, self.partitions, self.replicas)
            operator.restore(heir, *recorder.accounts())

    @contextlib.contextmanager
    def _background_load(self, cluster: LocalCluster) -> Iterator[None]:
        """Its own answers are not judged."""
        environment = {**os.environ, "TALLYHOST_URL": ",".join(cluster.urls()), "TALLYHOST_TOKEN": cluster.token}
        bench, state = str(self.build / "bin/tallybench"), f"--state={self.folder / 'tallybench.json'}"
        deploy = [str(self.build / "bin/tallyhost"), "deploy", str(self.build / "services/risk.wasm")]
        run = [bench, "run", state, f"--rate={self.load}", f"--write-rate={5 * self.load}", "--threads=1", "--timeline"]
        run += [f"--seconds={self.seconds}", "--check-threads=1", "--check=100", "--exact=10", "--min-exact=0"]
        with (self.folder / "tallybench.log").open("w") as log:
            subprocess.run([bench, "load", state, "--rows=200000"], env=environment, stdout=log, check=True)
            subprocess.run(deploy, env=environment, stdout=log, check=True)
            with subprocess.Popen(run, env=environment, stdout=log, stderr=log) as process:
                try:
                    yield
                finally:
                    process.kill()
