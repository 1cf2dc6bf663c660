"""For each kind of source: how fast a backlog is stored, how soon a change shows, and the fault test at full rate."""

import argparse
import contextlib
import os
import statistics
import sys
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path += [str(Path(__file__).resolve().parent.parent / folder) for folder in (".", "export")]
from feeds import MARKED, MOVING, Feed, FolderFeed, KafkaFeed, PostgresFeed, run_under_faults, stored
from harness import Cluster
from servers import Follower, Kafka, Postgres, following

TICKS_A_SECOND = 10


def cpu_s(*pids: int) -> float:
    stats = [Path(f"/proc/{pid}/stat").read_text().rsplit(")")[-1].split() for pid in pids]
    return sum(int(field) for stat in stats for field in stat[11:13]) / os.sysconf("SC_CLK_TCK")


def marked_step(cluster: Cluster, feed: Feed) -> int:
    rows = cluster.retrying("GET", f"/v1/tables/{feed.table}/rows?key={MARKED}").ok()["rows"]
    return max((row["step"] for row in rows), default=0)


def time_changes(cluster: Cluster, feed: Feed, follower: Follower, args: argparse.Namespace) -> str:
    """A change's delay runs from just before it is sent to its source until a read of the table has returned it."""
    sent: dict[int, float] = {}
    seen: list[tuple[int, float]] = []
    done = threading.Event()

    def watch() -> None:
        while not done.wait(0.005):
            seen.append((marked_step(cluster, feed), time.monotonic()))

    nodes = [cluster.pid(node) for node in cluster.ids]
    start, first, cpu = time.monotonic(), feed.steps, (cpu_s(follower.process.pid), cpu_s(*nodes))
    with ThreadPoolExecutor() as threads, contextlib.ExitStack() as ending:
        threads.submit(watch)
        ending.callback(done.set)
        for tick in range(args.seconds * TICKS_A_SECOND):
            time.sleep(max(0, start + tick / TICKS_A_SECOND - time.monotonic()))
            feed.change(args.rate // TICKS_A_SECOND)
            now = time.monotonic()
            sent[feed.mark()] = now
        count, took_s = feed.steps - first, time.monotonic() - start
        follower.until(lambda: seen[-1][0] == feed.steps)
    delays = [1000 * (next(at for shown, at in seen if shown >= step) - since) for step, since in sent.items()]
    shares = statistics.quantiles(delays, n=100, method="inclusive")
    return (
        f"at {count / took_s:,.0f} changes/s, p50 {shares[49]:.0f} and p99 {shares[98]:.0f} ms; a change takes the "
        f"follower {(cpu_s(follower.process.pid) - cpu[0]) / count * 1e6:.1f} µs, "
        f"and the nodes {(cpu_s(*nodes) - cpu[1]) / count * 1e6:.1f}"
    )


def time_feed(cluster: Cluster, feed: Feed, args: argparse.Namespace) -> None:
    cluster.create_table(feed.table, feed.schema)
    while feed.steps < args.backlog:
        feed.change(args.rate)
    feed.mark()
    count, start = len(feed.expected()), time.monotonic()
    with following(cluster, feed.table, *feed.arguments) as follower:
        follower.until(lambda: sum(partition["rows"] for partition in cluster.status()["partitions"]) == count)
        follower.until(lambda: marked_step(cluster, feed) == feed.steps)
        took = f"{time.monotonic() - start:.1f} s, and {cpu_s(follower.process.pid):.1f} s of the follower's CPU"
        print(f"{feed.table}: a backlog of {feed.steps:,} changes to {count:,} rows took {took}", flush=True)
        print(f"{feed.table}: {time_changes(cluster, feed, follower, args)}", flush=True)
        follower.until(lambda: stored(cluster, feed.table) == feed.expected())


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--only", nargs="+", default=["postgres", "kafka", "folder"])
    parser.add_argument("--rate", type=int, default=20_000, help="changes a second")
    parser.add_argument("--seconds", type=int, default=30)
    parser.add_argument("--backlog", type=int, default=1_000_000, help="changes before the follower starts")
    parser.add_argument("--rounds", type=int, default=3, help="of all faults")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--partitions", type=int, default=12)
    args = parser.parse_args()
    with contextlib.ExitStack() as stack:
        folder = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        cluster = stack.enter_context(contextlib.closing(Cluster(folder / "cluster")))
        cluster.up(nodes=3, partitions=args.partitions)
        postgres, kafka = (stack.enter_context(contextlib.closing(server())) for server in (Postgres, Kafka))

        def make(kind: str, table: str, ids: int) -> Feed:
            if kind == "postgres":
                return PostgresFeed(postgres, table, args.seed, ids)
            if kind == "kafka":
                return KafkaFeed(kafka, table, args.seed, ids, MOVING, partitions=64)
            return FolderFeed(folder / table, table, args.seed, ids, MOVING)

        for kind in args.only:
            if args.seconds:
                time_feed(cluster, make(kind, kind, 100 * args.backlog), args)
                cluster.cli("table", "drop", kind, "--yes")
        for kind in args.only if args.rounds else []:
            rate = run_under_faults(cluster, make(kind, f"{kind}_faults", 100_000), args.seed, args.rate, args.rounds)
            print(f"{kind}: equal after {args.rounds} rounds of faults at {rate:,.0f} changes/s", flush=True)


if __name__ == "__main__":
    main()
