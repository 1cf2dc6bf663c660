"""Offers ten times the writes or calls while two nodes of five are paused, and prints how long each burst lingers."""

import argparse
import asyncio
import itertools
import json
import re
import resource
import signal
import subprocess
import tempfile
import time
from collections import defaultdict
from pathlib import Path
from urllib.parse import urlsplit

from local_cluster import BENCH, Cluster, add_cluster_options, build_driver, ledger_cluster, resolve_cluster_options
from peak_scenarios import Report

CASES = ["writes", "calls", "both"]
FACTOR = 10
CALM_S, BURST_S, AFTER_S = 4, 10, 30
PAUSE_AT_S, PAUSE_S, PAUSED = 6, 5, (2, 4)
USUAL_BODIES_A_SECOND, BODY_ROWS = 200, 100
PROMPT_WRITE_MS = 1000
CONFIRMERS = 64
TABLE = "burst"

Connection = tuple[asyncio.StreamReader, asyncio.StreamWriter]


class BurstWriter:
    """Writes to a table of its own, beside the driver's stream, and retries each refusal at once."""

    def __init__(self, cluster: Cluster, first_body: int) -> None:
        file = json.loads((cluster.folder / "cluster.json").read_text())
        self.token, self.ports = file["token"], [urlsplit(node["url"]).port for node in file["nodes"]]
        self.idle: dict[int, list[Connection]] = defaultdict(list)
        self.first_body, self.turns = first_body, itertools.count()
        self.acknowledged: list[int] = []
        self.offered = 0

    async def send(self, body: int) -> tuple[int, bytes]:
        """Gives the status 0 if there was no answer."""
        ids = range(BODY_ROWS * body, BODY_ROWS * (body + 1))
        text = "txn_id,account_id,ts,merchant_id,amount,kind,country,risk_score\n"
        text += "".join(f"{each},{each},2026-01-01T00:00:00Z,1,1,sale,DE,1\n" for each in ids)
        node = next(self.turns) % len(self.ports)
        idle = self.idle[node]
        try:
            reader, writer = idle.pop() if idle else await asyncio.open_connection("127.0.0.1", self.ports[node])
            writer.write(
                f"POST /v1/tables/{TABLE}/rows HTTP/1.1\r\nHost: node\r\nAuthorization: Bearer {self.token}\r\n"
                f"Content-Type: text/csv\r\nContent-Length: {len(text)}\r\n\r\n{text}".encode()
            )
            head = (await reader.readuntil(b"\r\n\r\n")).lower()
            answer = await reader.readexactly(int(re.findall(rb"content-length: (\d+)", head)[0]))
        except (OSError, asyncio.IncompleteReadError):
            return 0, b""
        if b"connection: close" in head:
            writer.close()
        else:
            idle.append((reader, writer))
        return int(head[9:12]), answer

    async def insist(self, body: int, until: float) -> None:
        while (status := (await self.send(body))[0]) != 200 and time.monotonic() < until:
            await asyncio.sleep(0)
        if status == 200:
            self.acknowledged.append(body)

    async def burst(self) -> None:
        start, rate = time.monotonic(), (FACTOR - 1) * USUAL_BODIES_A_SECOND
        async with asyncio.TaskGroup() as tasks:
            while (elapsed_s := time.monotonic() - start) < BURST_S:
                while self.offered < rate * elapsed_s:
                    tasks.create_task(self.insist(self.first_body + self.offered, start + BURST_S))
                    self.offered += 1
                await asyncio.sleep(0.005)
        self.hang_up()

    async def count_lost(self) -> int:
        """Sends each acknowledged body again. None of its rows may be new."""
        bodies = iter(self.acknowledged)

        async def confirm() -> int:
            lost = 0
            for body in bodies:
                while (reply := await self.send(body))[0] != 200:
                    await asyncio.sleep(0.1)
                lost += json.loads(reply[1])["inserted"]
            return lost

        lost = sum(await asyncio.gather(*(confirm() for _ in range(CONFIRMERS))))
        self.hang_up()
        return lost

    def hang_up(self) -> None:
        for _, writer in itertools.chain(*self.idle.values()):
            writer.close()
        self.idle.clear()


async def pause(cluster: Cluster) -> None:
    await asyncio.sleep(PAUSE_AT_S - CALM_S)
    try:
        for node in PAUSED:
            cluster.send_signal(node, signal.SIGSTOP)
        await asyncio.sleep(PAUSE_S)
    finally:
        for node in PAUSED:
            cluster.send_signal(node, signal.SIGCONT)


async def disturb(cluster: Cluster, writer: BurstWriter | None) -> None:
    await asyncio.gather(pause(cluster), *([writer.burst()] if writer else []))


def lingers_s(report: Report) -> int:
    """Until the last second in which a call in a hundred missed, or the driver's writes were slow or absent."""
    after = enumerate(report["timeline"][CALM_S + BURST_S :], start=1)
    return max(
        (
            end
            for end, second in after
            if second["on_time_share"] < 0.99 or not 0 < second["write_latency"]["p99_ms"] < PROMPT_WRITE_MS
        ),
        default=0,
    )


def run_case(cluster: Cluster, case: str, first_body: int) -> str:
    usual = cluster.args.rate
    schedule = f"{usual}:{CALM_S}s,{usual if case == 'writes' else FACTOR * usual}:{BURST_S}s,{usual}:{AFTER_S}s"
    writer = BurstWriter(cluster, first_body)
    with cluster.under_load("--rate", schedule, "--retry-refusals", "--threads", 4, "--timeline") as load:
        load.sleep_until(CALM_S)
        asyncio.run(disturb(cluster, None if case == "calls" else writer))
    line = f"over {lingers_s(load.report)} s after its end, {load.report['check']['wrong']} wrong answers"
    if case == "calls":
        return line
    lost = asyncio.run(writer.count_lost())
    return f"{line}, {len(writer.acknowledged)} of {writer.offered} more writes stored, {lost} of their rows lost"


def main() -> None:
    parser = argparse.ArgumentParser(prog="bench/bursts", description=__doc__, allow_abbrev=False)
    parser.add_argument("--rate", type=int, default=300, help="the usual calls a second")
    parser.add_argument("--only", nargs="+", choices=CASES, default=CASES)
    add_cluster_options(parser)
    parser.set_defaults(nodes=5, cores=5, size="hour", up="--cores 1")
    args = parser.parse_args()
    resolve_cluster_options(args)
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    files = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (files, files))
    lines = []
    try:
        with (
            tempfile.TemporaryDirectory(prefix="tallybench-", dir=args.scratch) as scratch,
            ledger_cluster(args, build_driver(), args.dir or Path(scratch, "cluster"), args.ledger) as cluster,
        ):
            cluster.cli("table", "put", TABLE, BENCH.parent / "examples/risk/activity.json")
            cluster.warm_up(args.rate)
            for number, case in enumerate(args.only):
                cluster.await_settled()
                lines.append(f"{case}: {run_case(cluster, case, number * 1_000_000)}")
    finally:
        print("", *lines, sep="\n")


if __name__ == "__main__":
    try:
        main()
    except subprocess.CalledProcessError as failure:
        raise SystemExit(failure.returncode) from None
