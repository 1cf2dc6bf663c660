"""`load --replace` meets a fault at each of its requests in turn, under calls, writes and deletes."""

import contextlib
import itertools
import random
import subprocess
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from conftest import StartCluster
from harness import PATIENCE_S, TALLYHOST, eventually, tallyhost
from relay import relay
from stages import ROWS, Table, rows_of

ERASED = ROWS  # Each file has this row too.
WRITTEN = -1  # The generation of the client's rows.


class Clients:
    """One calls, and one inserts. Both outlast the faults."""

    def __init__(self, table: Table) -> None:
        self.table, self.stop = table, threading.Event()
        self.acknowledged: dict[int, float] = {}  # When each row was first sent.
        self.writing = threading.Lock()

    def select(self, sql: str) -> list[dict[str, int]]:
        body, headers = {"sql": sql.replace("TABLE", self.table.name)}, {"Tallyhost-Deadline-Ms": "10000"}
        return list(self.table.cluster.retrying("POST", "/v1/query", body, headers=headers).ok()["rows"])

    def generation(self) -> int:
        [seen] = self.select(f"select generation, count(*) as rows from TABLE where id < {ROWS} group by generation")
        assert seen["rows"] == ROWS
        return seen["generation"]

    def further_ids(self) -> set[int]:
        return {row["id"] for row in self.select(f"select distinct id from TABLE where id >= {ROWS}")}

    def keep_calling(self) -> None:
        latest = 0
        while not self.stop.wait(0.01):
            latest, before = self.generation(), latest
            assert latest >= before

    def keep_writing(self) -> None:
        for key in itertools.count(ERASED + 1):
            if self.stop.wait(0.02):
                return
            with self.writing:
                sent = time.monotonic()
                answer = self.table.send(
                    "POST", "/rows", rows_of(WRITTEN, [key]), headers={"Idempotency-Key": str(key)}
                )
                if answer.status == 200:
                    self.acknowledged[key] = sent
                else:
                    assert (answer.status, answer.json()["reason"]) == (409, "being_replaced")

    @contextlib.contextmanager
    def running(self) -> Iterator[None]:
        with ThreadPoolExecutor() as pool:
            threads = [pool.submit(self.keep_calling), pool.submit(self.keep_writing)]
            try:
                yield
            finally:
                self.stop.set()
            for thread in threads:
                thread.result()


class Run:
    """One command. `fault` starts on a thread of its own when the request with the number `step` is passed on."""

    def __init__(self, table: Table, file: Path, step: int, fault: Callable[["Run"], object]) -> None:
        self.requests: list[str] = []
        self.opened = float("inf")  # When the command knew that its stage was open.
        faults = []

        def admit(method: str, path: str, _: bytes) -> bool:
            if any("/stages?" in each for each in self.requests) and "/stages?" not in path:
                self.opened = min(self.opened, time.monotonic())
            if method != "PUT":  # Renewals come at any time.
                self.requests.append(path)
                if len(self.requests) == step:
                    faults.append(pool.submit(fault, self))
            return True

        with ThreadPoolExecutor() as pool, relay(table.cluster, admit) as url:
            access = ["--url", url, "--token", table.cluster.token]
            self.command = subprocess.Popen([TALLYHOST, "load", table.name, "--replace", file, *access])
            self.status = self.command.wait(PATIENCE_S)
        self.met_fault = [each.result() for each in faults] != []


@pytest.mark.parametrize("victim", ["the command", "a node", "a row"])
def test_a_fault_at_any_step_leaves_one_generation_and_every_write(
    start_cluster: StartCluster, tmp_path: Path, victim: str
) -> None:
    cluster = start_cluster(partitions=6, limits={"stage_lease": "2s" if victim == "the command" else "20s"})
    table, draw = Table(cluster), random.Random(victim)
    clients, erased_at = Clients(table), [0.0]

    def fault(run: Run) -> None:
        time.sleep(draw.uniform(0, 0.02))
        if victim == "the command":
            run.command.kill()
        elif victim == "a node":
            # The relay sends to the first.
            cluster.kill(node := draw.choice([1, 1, 2, 3]))
            cluster.start(node)
        else:
            erased_at[0] = time.monotonic()
            table.send("DELETE", f"/rows?key={ERASED}").ok()

    with clients.running():
        for step in itertools.count(1):
            lines = [f"{row['id']},{step}\n" for row in rows_of(step, range(ERASED + 1))]
            (tmp_path / "rows.csv").write_text("id,generation\n" + "".join(lines))
            before = clients.generation()
            run = Run(table, tmp_path / "rows.csv", step, fault)
            eventually(lambda: "stage" not in table.marks(), "the end of the stage")
            with clients.writing:
                after, stored = clients.generation(), clients.further_ids()
                if after == step:
                    # Rows from before the stage are replaced like any others.
                    clients.acknowledged = {key: at for key, at in clients.acknowledged.items() if at > run.opened}
                assert stored >= set(clients.acknowledged)
            assert after == step if run.status == 0 else after in (before, step)
            assert run.status == 0 or victim != "a node"
            assert run.status <= 0 or after == before
            assert erased_at[0] < run.opened or ERASED not in stored
            if not run.met_fault:
                break
    assert run.status == 0
    assert run.requests[-1].endswith("/swap")


def test_a_load_that_is_held_up_keeps_its_stage(start_cluster: StartCluster, tmp_path: Path) -> None:
    table = Table(start_cluster(limits={"stage_lease": "3s"}))
    (tmp_path / "rows.csv").write_text("id,generation\n1,1\n")
    tries = []

    def admit(_: str, path: str, __: bytes) -> bool:
        """Hangs up on the rows for two leases."""
        if "/rows" in path:
            tries.append(time.monotonic())
            if tries[-1] <= tries[0] + 6:
                raise ConnectionAbortedError
        return True

    with relay(table.cluster, admit) as url:
        tallyhost("load", table.name, "--replace", tmp_path / "rows.csv", "--url", url, "--token", table.cluster.token)
    assert tries[-1] > tries[0] + 6
    assert table.counts() == {1: 1}
