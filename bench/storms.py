"""Many times the goodput, offered by as many drivers as that takes."""

import json
import math
import resource
import shutil
import statistics
import subprocess
import time
from collections import Counter
from collections.abc import Sequence

from local_cluster import announce
from peak_scenarios import Report, recovery
from pinned_cluster import Pinned

CALM_S, STORM_S, WARM_UP_S = 10, 15, 4
SET_UP_S = 6  # for a driver to draw its lists and open its connections
# A call that is held keeps a connection until its deadline, and so does each of its two repeats.
CONNECTION_S, CONNECTION_WITH_RETRIES_S = 0.4, 2.4


def drivers_for(rate: float, retries: bool) -> int:
    descriptors = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    return math.ceil(rate * (CONNECTION_WITH_RETRIES_S if retries else CONNECTION_S) / min(0.8 * descriptors, 16_000))


def offer(cluster: Pinned, traffic: Sequence[object], rate: float, retries: bool) -> list[Report]:
    """The first driver also writes, and makes the calls before and after the storm."""
    count, peak = drivers_for(rate, retries), cluster.args.peak
    threads = max(1, len(cluster.args.driver_cores) // count)
    set_up_s = SET_UP_S * math.ceil(count / len(cluster.args.driver_cores))
    common = [cluster.driver, "run", *traffic, "--dir", cluster.folder, "--through", *cluster.gateways, "--timeline"]
    common += ["--warmup", WARM_UP_S, "--start-at", time.time() + set_up_s + WARM_UP_S, "--threads", threads]
    common += ["--retry-refusals"] if retries else []
    reports = [cluster.folder / f"storm-{number}.json" for number in range(count)]
    commands = []
    for number, report in enumerate(reports):
        calm = f"{0 if number else peak}:{CALM_S}s"
        command = [*common, "--rate", f"{calm},{rate / count:.0f}:{STORM_S}s,{calm}", "--json", report]
        if number:
            state = shutil.copy(cluster.folder / "tallybench.json", report.with_suffix(".state"))
            command += ["--foreign-writes", "--state", state]
        commands.append(announce(command, cluster.args.driver_cores))
    drivers = [subprocess.Popen(command) for command in commands]
    for driver in [driver for driver in drivers if driver.wait()]:
        raise subprocess.CalledProcessError(driver.returncode, driver.args)
    return [json.loads(report.read_text()) for report in reports]


def storm(cluster: Pinned, traffic: Sequence[object], factor: int, retries: bool) -> str:
    peak, goodput = cluster.args.peak, cluster.args.goodput
    if not goodput:
        search = ["--start", peak, "--probe", 3, "--hold", 15, "--precision", 0.1, "--unchecked-probes"]
        search += [option for option in traffic if option != "--unchecked"]
        goodput = cluster.args.goodput = round(cluster.drive("goodput", *search)["goodput"])
    if not goodput:
        return "the cluster held no rate"
    elections = cluster.total("elections_total")
    reports = offer(cluster, traffic, factor * goodput, retries)
    on_time, attempts = (
        [sum(report["timeline"][second][key] for report in reports) for second in range(CALM_S, CALM_S + STORM_S)]
        for key in ("on_time", "attempts")
    )
    misses: Counter[str] = sum((Counter(report["overall"]["misses"]) for report in reports), Counter())
    return (
        f"{statistics.mean(on_time) / goodput:.0%} of the goodput held, "
        f"{min(on_time) / goodput:.0%} in the worst second, "
        f"{statistics.mean(attempts):.0f} attempts/s ({len(reports)} drivers lagged "
        f"{max(report['overall']['driver_lag']['p99_ms'] for report in reports):.0f} ms), "
        f"{cluster.total('elections_total') - elections:.0f} elections, "
        f"from its end {recovery(reports[0], CALM_S, CALM_S + STORM_S)}; missed {dict(misses.most_common())}"
    )
