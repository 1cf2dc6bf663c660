"""Many times the goodput, offered by as many drivers as that takes, while others go on using the cluster."""

import contextlib
import json
import math
import resource
import shutil
import signal
import statistics
import subprocess
import time
from collections import Counter
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

import risk_sources
from local_cluster import announce
from peak_scenarios import Report, recovery
from pinned_cluster import Pinned

CALM_S, STORM_S, WARM_UP_S = 10, 15, 4
SET_UP_S = 6  # for a driver to draw its lists and open its connections
# A call that is refused keeps a connection until its deadline, and so does each of its two repeats.
CONNECTION_S = 2.4
BYSTANDER_RATE = 40
PROBE_GAP_S, PROBE_PATIENCE_S = 0.1, 1.0
CROWD = 50


@dataclass(frozen=True)
class Storm:
    factor: int
    options: Sequence[str] = ()  # of its drivers
    principals: int = 1
    services: int = 1
    expensive: bool = False  # All its calls are of class V, which reads its rows each time.
    restarts: bool = False  # It begins as the hosts come back.
    deploys: bool = False  # A new `row` function goes live in it.


RETRIES = ["--retry-refusals"]
STORMS = {
    "3x": Storm(3),
    "3x_retries": Storm(3, RETRIES),
    "10x": Storm(10),
    "10x_retries": Storm(10, RETRIES),
    "10x_new_keys": Storm(10, [*RETRIES, "--new-keys"]),
    "3x_crowd": Storm(3, RETRIES, principals=CROWD, services=CROWD),
    "10x_expensive": Storm(10, RETRIES, principals=CROWD, expensive=True),
    "3x_restart": Storm(3, RETRIES, restarts=True),
    "3x_deploy": Storm(3, RETRIES, deploys=True),
}


def drivers_for(rate: float) -> int:
    descriptors = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    return math.ceil(rate * CONNECTION_S / min(0.8 * descriptors, 16_000))


def goodput_of(cluster: Pinned, traffic: Sequence[object], start: int) -> int:
    search = ["--start", start, "--probe", 3, "--hold", 15, "--precision", 0.1, "--unchecked-probes"]
    search += [option for option in traffic if option != "--unchecked"]
    return round(float(cluster.drive("goodput", *search)["goodput"]))


def callers_of(cluster: Pinned, storm: Storm) -> list[object]:
    """Makes the storm's principals and services, and gives the options that use them."""
    tokens = [cluster.token_of(f"storm{number}", "--call", "*") for number in range(storm.principals)]
    services = ["risk", *(f"risk{number}" for number in range(1, storm.services))]
    for service in services[1:]:
        cluster.deploy_risk("--name", service)
    return [*storm.options, "--call-tokens", ",".join(tokens), "--services", ",".join(services)]


def start_drivers(
    cluster: Pinned, options: Sequence[Sequence[object]], start_at: float
) -> list[subprocess.Popen[bytes]]:
    """The first one writes, and so has answers to check in full."""
    drivers = []
    for number, own in enumerate(options):
        command = [cluster.driver, "run", *own, "--dir", cluster.folder, "--through", *cluster.gateways, "--timeline"]
        command += ["--warmup", WARM_UP_S, "--start-at", start_at, "--json", report_file(cluster, number)]
        if number:
            state = shutil.copy(cluster.folder / "tallybench.json", report_file(cluster, number).with_suffix(".state"))
            command += ["--foreign-writes", "--state", state]
        drivers.append(subprocess.Popen(announce(command, cluster.args.driver_cores), stdout=subprocess.DEVNULL))
    return drivers


def report_file(cluster: Pinned, number: int) -> Path:
    return cluster.folder / f"storm-{number}.json"


def sleep_until(unix_s: float) -> None:
    time.sleep(max(0, unix_s - time.time()))


def probe_health(cluster: Pinned, until: float) -> list[bool]:
    """Each check has a new connection, as a load balancer's has."""
    passed: list[bool] = []
    while (began := time.time()) < until:
        gateway = cluster.gateways[len(passed) % len(cluster.gateways)]
        passed.append(False)
        with contextlib.suppress(OSError), cluster.request("/readyz", node=gateway):
            passed[-1] = time.time() - began < PROBE_PATIENCE_S
        sleep_until(began + PROBE_GAP_S)
    return passed


def offer(cluster: Pinned, storm: Storm, traffic: Sequence[object], own: Sequence[object], goodput: int) -> str:
    count, cores = drivers_for(storm.factor * goodput), len(cluster.args.driver_cores)
    calm = f"{min(cluster.args.peak, goodput / 2) / count:.1f}:{CALM_S}s"
    rate = f"{calm},{storm.factor * goodput / count:.1f}:{STORM_S}s,{calm}"
    stormer = [*traffic, *own, *callers_of(cluster, storm), "--threads", max(1, cores // count), "--rate", rate]
    bystander = [*traffic, "--class", "F", "--threads", 1, "--rate", f"{BYSTANDER_RATE}:{2 * CALM_S + STORM_S}s"]
    service = cluster.build_risk(risk_sources.with_new_row) if storm.deploys else None
    start_at = time.time() + SET_UP_S * math.ceil((count + 1) / cores) + WARM_UP_S
    drivers = start_drivers(cluster, [*[stormer] * count, bystander], start_at)
    if storm.restarts:
        sleep_until(start_at + CALM_S - 1)
        cluster.stop(cluster.hosts, signal.SIGKILL)
        for host in cluster.hosts:
            cluster.start(host)
    elections = 0.0 if storm.restarts else cluster.total("elections_total")
    sleep_until(start_at + CALM_S)
    with ThreadPoolExecutor() as pool:
        probing = pool.submit(probe_health, cluster, start_at + CALM_S + STORM_S)
        if service:
            cluster.deploy_through_gateway(service)
    health = probing.result()
    for driver in [driver for driver in drivers if driver.wait()]:
        raise subprocess.CalledProcessError(driver.returncode, driver.args)
    *reports, others = [json.loads(report_file(cluster, number).read_text()) for number in range(count + 1)]
    line = f"{describe_storm(reports, goodput)}; {describe_others(others, reports[0], health)}"
    return line if storm.restarts else f"{line}; {cluster.total('elections_total') - elections:.0f} elections"


def in_storm(reports: Sequence[Report], key: str) -> list[int]:
    return [sum(report["timeline"][second][key] for report in reports) for second in range(CALM_S, CALM_S + STORM_S)]


def describe_storm(reports: Sequence[Report], goodput: int) -> str:
    on_time = in_storm(reports, "on_time")
    misses: Counter[str] = sum((Counter(report["overall"]["misses"]) for report in reports), Counter())
    return (
        f"{statistics.mean(on_time) / goodput:.0%} of the goodput of {goodput} held, "
        f"{min(on_time) / goodput:.0%} in the worst second, "
        f"{statistics.mean(in_storm(reports, 'attempts')):.0f} attempts/s ({len(reports)} drivers lagged "
        f"{max(report['overall']['driver_lag']['p99_ms'] for report in reports):.0f} ms), "
        f"from its end {recovery(reports[0], CALM_S, CALM_S + STORM_S)}; missed {dict(misses.most_common())}"
    )


def describe_others(bystander: Report, writer: Report, health: Sequence[bool]) -> str:
    share, writes = sum(in_storm([bystander], "on_time")) / sum(in_storm([bystander], "offered")), writer["writes"]
    return (
        f"another principal had {share:.1%} on time, {sum(health)} of {len(health)} health checks passed, "
        f"and writes had a p99 of {writes['latency']['p99_ms']:.0f} ms with {sum(writes['refusals'].values())} refusals"
    )


def run_storm(cluster: Pinned, storm: Storm, traffic: Sequence[object]) -> str:
    own = ["--class", "V"] if storm.expensive else []
    if storm.expensive:
        goodput = goodput_of(cluster, [*traffic, *own], start=5)
    else:
        goodput = cluster.args.goodput = cluster.args.goodput or goodput_of(cluster, traffic, cluster.args.peak)
    return offer(cluster, storm, traffic, own, goodput) if goodput else "the cluster held no rate"
