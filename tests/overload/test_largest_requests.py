"""The largest calls, statements, deletes, bodies, sessions and connections at once leave a small node alive."""

import contextlib
import os
import random
import resource
import socket
import time
from collections import Counter
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from http.client import HTTPException
from pathlib import Path
from urllib.parse import urlsplit

import psycopg
import pytest
from conftest import StartCluster
from harness import Cluster, Response, tallyhost
from test_mixed_load import KINDS, PATIENT, SOURCE, call_of, fill

# For a longer run, as in TALLYHOST_LARGEST_SEED=7 TALLYHOST_LARGEST_SECONDS=300 TALLYHOST_LARGEST_CORES=8.
SEED = int(os.environ.get("TALLYHOST_LARGEST_SEED", "1"))
SECONDS = int(os.environ.get("TALLYHOST_LARGEST_SECONDS", "20"))
CORES = int(os.environ.get("TALLYHOST_LARGEST_CORES", "0"))
CLIENTS = 16
CSV = {"Content-Type": "text/csv"}
WIDE = [f"a_feature_of_the_last_thirty_days_{number}" for number in range(250)]
STATEMENTS = [
    "select * from sales order by amount, at limit {}",
    "select text from notes limit {}",
    "select array_agg(device) from sales where amount < {}",
    "select length(string_agg(text, ',')) from notes where amount < {}",
    "select count(distinct device), percentile_cont(0.5) within group (order by amount) from sales where amount < {}",
    "select count(*) from sales a join sales b on a.device = b.device where a.amount < {}",
    "select max(r) from (select rank() over (order by device) r from sales where amount < {}) t",
    "select repeat('x', 1000), x from generate_series(1, 10 * {}) t(x)",
    "select k, n, sum(n) from bulk group by 1, 2 order by 3 desc limit {}",
]


def outcome_of(answer: Response) -> str:
    assert answer.status in (200, 408, 413, 422, 503, 504), answer.body[:500]
    return "answered" if answer.status == 200 else str(answer.json()["reason"])


def program_mib(cluster: Cluster, node: int) -> int:
    """At a cap, the kernel takes these pages back and ends no process."""
    return int(Path(f"/proc/{cluster.pid(node)}/status").read_text().partition("RssFile:")[2].split()[0]) // 1024


class Mix:
    """Each of its kinds of work returns how it has ended."""

    def __init__(self, cluster: Cluster) -> None:
        self.cluster = cluster
        self.one_key = "k,n,text\n" + "".join(f"KEY,{n},\n" for n in range(400_000))
        self.long_rows = [f"{-n},0,{random.Random(n).randbytes(2000).hex()}\n" for n in range(1, 15_000)]
        self.kinds: list[Callable[[random.Random, int], str]] = [
            *(self.call, self.statement) * 2,
            *(self.unread_answers, self.delete, self.body, self.sessions, self.connections),
        ]

    def call(self, dice: random.Random, node: int) -> str:
        request = call_of(dice.choice(KINDS), dice.randrange(1000))
        return outcome_of(self.cluster.request(*request, headers=PATIENT, node=node))

    def statement(self, dice: random.Random, node: int) -> str:
        body = {"sql": dice.choice(STATEMENTS).format(dice.choice((3000, 30_000, 100_000)))}
        return outcome_of(self.cluster.request("POST", "/v1/query", body, headers=PATIENT, node=node))

    def unread_answers(self, dice: random.Random, node: int) -> str:
        with contextlib.ExitStack() as clients:
            for _ in range(8):
                body = {"sql": f"select text from notes limit {dice.randrange(1000, 4000)}"}
                clients.enter_context(self.cluster.queued(node, "POST", "/v1/query", body))
            time.sleep(2)
        return "left"

    def delete(self, dice: random.Random, node: int) -> str:
        key = dice.randrange(1, 4)
        body = self.one_key.replace("KEY", str(key)).encode()
        outcome_of(self.cluster.request("POST", "/v1/tables/bulk/rows", body, headers=CSV, node=node))
        return outcome_of(self.cluster.request("DELETE", f"/v1/tables/bulk/rows?key={key}", node=node))

    def body(self, dice: random.Random, node: int) -> str:
        body = "k,n,text\n" + "".join(self.long_rows[: dice.choice((2000, 4000, 8000, 15_000))])
        path = "/v1/tables/bulk/rows?on_conflict=replace"
        return outcome_of(self.cluster.request("POST", path, body.encode(), headers=CSV, node=node))

    def sessions(self, dice: random.Random, node: int) -> str:
        with contextlib.ExitStack() as pool:
            for _ in range(12):
                session = pool.enter_context(
                    contextlib.closing(
                        psycopg.connect(self.cluster.pg_url(node), user="admin", password=self.cluster.token)
                    )
                )
                for number in range(40):
                    session.pgconn.prepare(b"s%d" % number, b"select * from wide where id = $1 limit %d" % number)
                session.execute("set statement_timeout = 10000")
                session.execute(f"declare c cursor for select text from notes limit {dice.randrange(4000)}")
                session.execute("fetch 1 from c")
        return "answered"

    def connections(self, _: random.Random, node: int) -> str:
        url = urlsplit(self.cluster.url(node))
        head = b"POST /v1/query HTTP/1.1\r\nHost: a\r\nContent-Length: 16384\r\nCookie: " + b"a" * 32_000 + b"\r\n\r\n"
        with contextlib.ExitStack() as clients:
            for _number in range(1500):
                clients.enter_context(socket.create_connection((url.hostname, url.port), 5)).sendall(
                    head + b"b" * 16_383
                )
            time.sleep(2)
        return "left"

    def run(self, client: int, end: float) -> Counter[str]:
        dice, outcomes = random.Random(SEED * CLIENTS + client), Counter[str]()
        while time.monotonic() < end:
            kind = dice.choice(self.kinds)
            try:
                outcome = kind(dice, dice.choice(self.cluster.ids))
            except (OSError, HTTPException, psycopg.OperationalError) as error:  # A full node turns some away.
                outcome = type(error).__name__
            outcomes[f"{kind.__name__} {outcome}"] += 1
        return outcomes


@pytest.mark.parametrize(("memory_mib", "cores"), [(512, 2), (1024, 4)])
def test_a_seeded_mix_leaves_each_node_within_its_memory(
    start_cluster: StartCluster, tmp_path: Path, memory_mib: int, cores: int
) -> None:
    most_files = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
    cluster = start_cluster(
        partitions=12, cores=CORES or cores, memory_mib=memory_mib, limits={"default_budget.cpu_ms": 10_000}
    )
    fill(cluster)
    columns = [{"name": name, "type": "int64"} for name in ("k", "n")]
    columns.append({"name": "text", "type": "string", "nullable": True})
    cluster.create_table("bulk", {"columns": columns, "partition_by": "k", "primary_key": ["k", "n"]})
    columns = [{"name": name, "type": "int64"} for name in ("id", *WIDE)]
    cluster.create_table("wide", {"columns": columns, "partition_by": "id", "primary_key": ["id"]})
    (tmp_path / "app.cc").write_text(SOURCE)
    tallyhost("build", tmp_path, "--output", tmp_path / "app.wasm")
    cluster.deploy("app", tmp_path / "app.wasm")
    before = {kind: cluster.retrying(*call_of(kind, 0), headers=PATIENT).ok() for kind in KINDS}

    mix, end = Mix(cluster), time.monotonic() + SECONDS
    with ThreadPoolExecutor(CLIENTS) as pool:
        print(sorted(sum(pool.map(mix.run, range(CLIENTS), [end] * CLIENTS), Counter[str]()).items()))
    peaks = [cluster.peak_mib(node) - program_mib(cluster, node) for node in cluster.ids]
    print(f"peaks of {peaks} MiB")
    assert max(peaks) <= memory_mib
    for kind in KINDS:
        assert cluster.retrying(*call_of(kind, 0), headers=PATIENT).ok() == before[kind]
