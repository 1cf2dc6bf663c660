"""Checks a peer's answers, then finds its best closed-loop rate with p99 inside the deadline."""

import itertools
import os
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

import numpy as np

from .peer import Peer, Session
from .workload import Workload

DEADLINE_MS = 800
PROBE_SHARE = 0.25  # of the final run's length
CLIENTS_A_CORE = (0.125, 0.25, 0.5, 1, 2, 4)


@dataclass(frozen=True)
class Point:
    threads: int
    clients: int
    calls_s: float
    p50_ms: float
    p99_ms: float
    cores: float


def cpu_seconds(pids: list[int]) -> float:
    ticks = 0
    for pid in pids:
        after_name = Path("/proc", str(pid), "stat").read_text().rsplit(")", 1)[1]
        ticks += sum(map(int, after_name.split()[11:13]))
    return ticks / os.sysconf("SC_CLK_TCK")


class Trial:
    """One traffic on one peer."""

    def __init__(self, peer: Peer, workload: Workload, traffic: str) -> None:
        self.peer, self.workload, self.traffic = peer, workload, traffic
        self.calls, self.answers = workload.calls(traffic)
        self.requests = [peer.encode(call) for call in self.calls]
        self.sessions: list[Session] = []

    def open_sessions(self, count: int) -> list[Session]:
        self.sessions += [self.peer.session(number) for number in range(len(self.sessions), count)]
        return self.sessions[:count]

    def check(self) -> int:
        """Compares with the oracle, which also warms the peer. Returns how many answers were compared."""
        self.peer.use_threads(max(self.peer.thread_choices))
        (session,) = self.open_sessions(1)
        for call, request, expected in zip(self.calls, self.requests, self.answers, strict=False):
            got = self.workload.as_answer(call, session(request))
            if got != expected:
                raise SystemExit(f"wrong answer to {call}\n  got      {got}\n  expected {expected}")
        return len(self.answers)

    def closed_loop(self, threads: int, clients: int, seconds: float) -> Point:
        self.peer.use_threads(threads)
        sessions = self.open_sessions(clients)
        turns = itertools.count()  # every run gets the same calls, so that short probes compare
        cpu_before, start = cpu_seconds(self.peer.pids), time.perf_counter()

        def keep_calling(session: Session) -> list[float]:
            times = [time.perf_counter()]
            while times[-1] < start + seconds:
                session(self.requests[next(turns) % len(self.requests)])
                times.append(time.perf_counter())
            return times

        with ThreadPoolExecutor(clients) as pool:
            histories = list(pool.map(keep_calling, sessions))
        cores = (cpu_seconds(self.peer.pids) - cpu_before) / (time.perf_counter() - start)
        latencies_ms = 1000 * np.concatenate([np.diff(times) for times in histories])
        # Each client's last call ends after the period, and counts for the part that lay inside it.
        done = sum(len(t) - 2 + (start + seconds - t[-2]) / (t[-1] - t[-2]) for t in histories if len(t) > 1)
        p50_ms, p99_ms = np.percentile(latencies_ms, [50, 99]).tolist()
        point = Point(threads, clients, *(round(x, 1) for x in (done / seconds, p50_ms, p99_ms, cores)))
        print(f"  {self.traffic} for {seconds:g} s: {point}", flush=True)
        return point

    def best(self, seconds: float) -> Point:
        """Probes each thread setting at rising concurrency, then holds the best probe that keeps the deadline."""
        if len(self.peer.cores) == 1 and os.getpid() in self.peer.pids:  # one client keeps its core busy
            return self.closed_loop(1, 1, seconds)
        probes: list[Point] = []
        for threads in self.peer.thread_choices:
            peak = 0.0
            for clients in sorted({max(1, round(share * len(self.peer.cores))) for share in CLIENTS_A_CORE}):
                probes.append(self.closed_loop(threads, clients, seconds * PROBE_SHARE))
                peak = max(peak, probes[-1].calls_s)
                declining = probes[-1].calls_s < 0.9 * peak and probes[-1].cores > 0.8 * len(self.peer.cores)
                if declining or probes[-1].p99_ms > DEADLINE_MS:
                    break
        choice = max(probes, key=lambda p: p.calls_s if p.p99_ms <= DEADLINE_MS else -p.p99_ms)
        held = self.closed_loop(choice.threads, choice.clients, seconds)
        while held.p99_ms > DEADLINE_MS and held.clients > 1:
            held = self.closed_loop(held.threads, held.clients * 3 // 4, seconds)
        return held
