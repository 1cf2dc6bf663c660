"""Uneven work, each case on a cluster of its own. Each scenario returns its line of the report."""

import argparse
import json
import statistics
import time
from pathlib import Path

from local_cluster import BENCH, Cluster, execute, ledger_cluster
from peak_scenarios import describe

HOURS = 4
SLOW_SHARDS, SLOW_SHARD_MS, SLOW_HOST_CORES = 20, 100, 4
HOT_ACCOUNT_SKEW = 0.832  # gives the busiest of 1,200 partitions 15 times the mean


def slow_shards(args: argparse.Namespace, driver: Path, folder: Path) -> str:
    """Guests have no clock, so the function's turns are scaled until a shard takes long enough."""
    small = argparse.Namespace(**vars(args) | {"server_cores": args.server_cores[:SLOW_HOST_CORES]})
    cluster = Cluster(small, driver, folder)

    def call(turns: int, deadline_ms: int) -> tuple[float, float]:
        """The call's time and its median shard's, in milliseconds."""
        start = time.monotonic()
        headers = {"Tallyhost_Receipt": "full", "Tallyhost_Deadline_Ms": str(deadline_ms)}
        with cluster.request("/services/spin/run", {"turns": turns}, 1, None, **headers) as response:
            call_ms, call_id = 1000 * (time.monotonic() - start), response.headers["Tallyhost-Call-Id"]
        with cluster.request(f"/v1/calls/{call_id}/receipt") as response:
            return call_ms, statistics.median(shard["run_us"] for shard in json.load(response)["partitions"]) / 1000

    with cluster.running("--nodes", 1, "--replicas", 1, "--partitions", SLOW_SHARDS, "--cores", SLOW_HOST_CORES):
        cluster.drive("load", "--rows", 10_000)
        execute(cluster.tallyhost, "build", BENCH / "spin", "--output", folder / "spin.wasm")
        cluster.cli("deploy", folder / "spin.wasm")
        turns = 10_000_000
        for _ in range(2):
            turns = round(turns * SLOW_SHARD_MS / call(turns, 10_000)[1])
        calls_ms, shards_ms = zip(*(call(turns, 10_000) for _ in range(10)), strict=True)
    return (
        f"{SLOW_SHARDS} shards of {statistics.median(shards_ms):.0f} ms on {SLOW_HOST_CORES} cores: "
        f"p50 {statistics.median(calls_ms):.0f}, max {max(calls_ms):.0f} ms"
    )


def hot_partition(args: argparse.Namespace, driver: Path, folder: Path) -> str:
    with ledger_cluster(args, driver, folder, ["--hours", HOURS, "--account-skew", HOT_ACCOUNT_SKEW]) as cluster:
        report = cluster.drive("run", "--rate", args.peak, "--seconds", 10, "--warmup", 5)
        rows = [partition["rows"] for partition in cluster.status()["partitions"]]
    return f"{max(rows) / statistics.mean(rows):.1f}x the mean; {describe([report])}"


def million_merchants(args: argparse.Namespace, driver: Path, folder: Path, skew: int) -> str:
    ledger = ["--hours", HOURS, "--merchants", 1_000_000, "--merchant-skew", skew, "--refund-share", 0.4]
    with ledger_cluster(args, driver, folder, ledger) as cluster:
        options = ["--rate", 5, "--seconds", 10, "--warmup", 0, "--write-rate", 0, "--min-exact", 0]
        report = cluster.drive("run", "--class", "D", *options)
        each = cluster.total("call_network_bytes_total") / report["overall"]["offered"]
    exact = report["check"]["classes"].get("D", {}).get("exact", 0)
    return (
        f"{exact} exact, {each / 1024:.0f} KiB a call, p50 {report['overall']['latency']['p50_ms']:.0f} ms; "
        f"{describe([report])}"
    )


def zipf_merchants(args: argparse.Namespace, driver: Path, folder: Path) -> str:
    return million_merchants(args, driver, folder, skew=1)


def flat_merchants(args: argparse.Namespace, driver: Path, folder: Path) -> str:
    return million_merchants(args, driver, folder, skew=0)


SCENARIOS = {each.__name__: each for each in (slow_shards, hot_partition, zipf_merchants, flat_merchants)}
