"""Faults, deploys and overload on one-core hosts at the peak of the history mix. Each returns a line of the report."""

import contextlib
import random
import shutil
import signal
import time
from collections import Counter
from collections.abc import Callable, Iterator
from functools import partial

import bulk_work
import risk_sources
from confinement import forget_pages, thief
from local_cluster import BENCH, Load, execute
from peak_scenarios import BETWEEN_STAGES_S, STUTTER_S, Report, describe, recovery
from pinned_cluster import Pinned
from storms import STORMS, Storm, run_storm

HEDGE_MS = 400
LONGEST_S = 4000  # allows a gateway an hour away
FAULT_AT_S = 10
SHORT_FAULT_S, LONG_FAULT_S = 3, 20
AFTERMATH_S = 4  # of load after the leaders are back
SPELL_S, STOLEN_PERCENT = 12, 60  # beside what the handicaps take
ON_TIME_SHARE = 0.999


def preload_troubles(cluster: Pinned) -> None:
    cluster.folder.mkdir(parents=True, exist_ok=True)
    library = cluster.folder.resolve() / "troubles.so"
    execute("clang-19", "-O2", "-shared", "-fPIC", "-o", library, BENCH / "troubles.c")
    cluster.environment["LD_PRELOAD"] = str(library)


def traffic(cluster: Pinned, checked: bool = True) -> list[object]:
    """All runs on one cluster have the same menu of filters, so that one warm-up serves them."""
    options = ["--mix", "history", "--menu-seed", cluster.args.menu_seed, "--hedge-ms", HEDGE_MS]
    checks = ["--unchecked"] if cluster.args.unchecked or not checked else ["--check", 2000, "--exact", 100]
    return [*options, *checks, *cluster.args.traffic]


def warm_up(cluster: Pinned) -> None:
    cluster.drive(
        "run", *traffic(cluster, checked=False), "--rate", cluster.args.peak, "--seconds", cluster.args.warmup
    )


@contextlib.contextmanager
def at_peak(cluster: Pinned, *options: object) -> Iterator[Load]:
    """The block begins after some seconds of undisturbed load, which outlasts it and the leaders' return."""
    rate = ["--rate", cluster.args.peak, "--seconds", LONGEST_S, "--end-on-signal", "--warmup", 2]
    with cluster.under_load(*traffic(cluster), *rate, "--timeline", *options) as load:
        load.sleep_until(FAULT_AT_S)
        yield load
        cluster.await_settled()
        load.sleep_until(max(load.elapsed_s() + AFTERMATH_S, cluster.args.seconds - 0.5))
        load.end()


def outcome(report: Report) -> str:
    share = report["overall"]["on_time_share"]
    return f"{share:.3%} on time, {recovery(report, FAULT_AT_S, FAULT_AT_S)}; {describe([report])}"


def busiest_host(cluster: Pinned) -> int:
    return int(max(cluster.status()["partitions"], key=lambda partition: partition["rows"])["leader"])


def a_gateway(cluster: Pinned) -> int:
    return cluster.gateways[0]


Victim = Callable[[Pinned], int]


def freeze(cluster: Pinned, node: int, seconds: float) -> None:
    cluster.send_signal(node, signal.SIGSTOP)
    try:
        time.sleep(seconds)
    finally:
        cluster.send_signal(node, signal.SIGCONT)


def no_fault(cluster: Pinned) -> str:
    with at_peak(cluster) as load:
        pass
    return outcome(load.report)


def kill(victim: Victim, cluster: Pinned, empty_disk: bool = False) -> str:
    node = victim(cluster)
    with at_peak(cluster) as load:
        cluster.stop([node], signal.SIGKILL)
        if empty_disk:
            shutil.rmtree(cluster.data_folder(node))
        load.sleep_until(FAULT_AT_S + SHORT_FAULT_S)
        cluster.start(node)
        cluster.await_settled()
        back_s = load.elapsed_s() - FAULT_AT_S - SHORT_FAULT_S
    return f"leading again {back_s:.1f} s after its start; {outcome(load.report)}"


def slow(victim: Victim, cluster: Pinned) -> str:
    """The node runs for a fifth of the time, in stops too short to be taken for its death."""
    node = victim(cluster)
    with at_peak(cluster) as load:
        while load.elapsed_s() < FAULT_AT_S + LONG_FAULT_S:
            freeze(cluster, node, STUTTER_S)
            time.sleep(STUTTER_S / 4)
    return outcome(load.report)


def theft(cluster: Pinned) -> str:
    """Three hosts in turn lose most of their core to another tenant."""
    loans = cluster.total("lent_leaders_total")
    with at_peak(cluster) as load:
        for host in cluster.hosts[:3]:
            with thief(cluster.thief_program, cluster.cores(host)[0], STOLEN_PERCENT):
                time.sleep(SPELL_S)
    return f"{cluster.total('lent_leaders_total') - loans:.0f} loans; {outcome(load.report)}"


def trouble(name: str, seconds: float, victim: Victim, cluster: Pinned) -> str:
    """One of those in troubles.c."""
    switch = cluster.data_folder(victim(cluster)).with_suffix(f".{name}")
    with at_peak(cluster) as load:
        switch.touch()
        try:
            time.sleep(seconds)
        finally:
            switch.unlink()
    return outcome(load.report)


def pause_host(cluster: Pinned) -> str:
    node = busiest_host(cluster)
    with at_peak(cluster) as load:
        freeze(cluster, node, SHORT_FAULT_S)
    return outcome(load.report)


def stalls(cluster: Pinned) -> str:
    with at_peak(cluster) as load:
        while load.elapsed_s() < max(cluster.args.seconds - 2, FAULT_AT_S + LONG_FAULT_S):
            freeze(cluster, random.choice(cluster.hosts), random.uniform(0.1, 0.3))
            time.sleep(random.uniform(1, 2))
    return outcome(load.report)


def zone(cluster: Pinned) -> str:
    lost = cluster.zone(busiest_host(cluster))
    nodes = [node for node in cluster.hosts + cluster.gateways if cluster.zone(node) == lost]
    return_s = FAULT_AT_S + LONG_FAULT_S
    with at_peak(cluster) as load:
        cluster.stop(nodes, signal.SIGKILL)
        load.sleep_until(return_s)
        for node in nodes:
            cluster.start(node)
        cluster.await_settled()
    missed = sum(second["missed"] for second in load.report["timeline"][return_s:])
    return f"{outcome(load.report)}; {missed} missed from its return on"


def restart(cluster: Pinned, gateways_too: bool = False) -> str:
    """The hosts are killed, and start without any of their files in the page cache."""
    nodes = cluster.hosts + (cluster.gateways if gateways_too else [])
    with at_peak(cluster) as load:
        cluster.stop(nodes, signal.SIGKILL)
        for node in nodes:
            forget_pages(cluster.data_folder(node))
        started_s = load.elapsed_s()
        for node in nodes:
            cluster.start(node)
    # The first tenth of a second from which the rest of the run has its share on time.
    tenths = load.report["tenths"]
    allowed = (1 - ON_TIME_SHARE) * cluster.args.peak / 10
    first = next(
        tenth
        for tenth in range(int(10 * started_s), len(tenths) + 1)
        if sum(each["missed"] for each in tenths[tenth:]) <= allowed * (len(tenths) - tenth)
    )
    since = f"from {first / 10 - started_s:.1f} s after the start" if first < len(tenths) - 10 else "NOT IN THIS RUN"
    return f"{ON_TIME_SHARE:.1%} on time {since}; {outcome(load.report)}"


def rolling(cluster: Pinned, by_zone: bool = False) -> str:
    turns: dict[int, list[int]] = {}
    for node in cluster.hosts + cluster.gateways:
        turns.setdefault(cluster.zone(node) if by_zone else node, []).append(node)
    with at_peak(cluster) as load:
        if cluster.args.upgrade_to:
            cluster.tallyhost = cluster.args.upgrade_to / "bin/tallyhost"
        for nodes in turns.values():
            cluster.stop(nodes)
            for node in nodes:
                cluster.start(node)
            cluster.await_settled()
        took_s = load.elapsed_s() - FAULT_AT_S
    return f"took {took_s:.0f} s; {outcome(load.report)}"


def deploy(change: Callable[[str], str], cluster: Pinned) -> str:
    service = cluster.build_risk(change)
    with at_peak(cluster) as load:
        cluster.deploy_through_gateway(service)
        live_s = load.elapsed_s() - FAULT_AT_S
    return f"live after {live_s:.1f} s; {outcome(load.report)}"


def greedy_neighbour(cluster: Pinned) -> str:
    with at_peak(cluster, "--greedy-token", cluster.token_of("greedy", "--call", "risk")) as load:
        pass
    return f"{outcome(load.report)}; the neighbour got {load.report['greedy']}"


def beside(work: Callable[[Pinned], contextlib.AbstractContextManager[Counter[str]]], cluster: Pinned) -> str:
    beginning = work(cluster)
    with at_peak(cluster) as load, beginning as outcomes:
        time.sleep(LONG_FAULT_S)
    return f"{outcome(load.report)}; the others got {dict(outcomes)}"


def overload(storm: Storm, cluster: Pinned) -> str:
    return run_storm(cluster, storm, traffic(cluster))


def gateway_away(cluster: Pinned) -> str:
    node, return_s = a_gateway(cluster), FAULT_AT_S + cluster.args.away_seconds
    with at_peak(cluster) as load:
        cluster.stop([node])
        load.sleep_until(return_s)
        cluster.start(node)
        cluster.await_settled()
        back_s = load.elapsed_s() - return_s
    return f"caught up in {back_s:.1f} s; {outcome(load.report)}"


def resize(cluster: Pinned) -> str:
    """Doubles the hosts, then drains the new ones at once. They stay in the cluster's folder, so this runs last."""
    added = [len(cluster.node_ids()) + node for node in cluster.hosts]
    with at_peak(cluster) as growing:
        cluster.hosts += added
        for node in added:
            cluster.start(node)
        grown_s, places = growing.elapsed_s(), None
        while growing.elapsed_s() - grown_s < BETWEEN_STAGES_S:
            time.sleep(1)
            latest = [(each["leader"], each["replicas"]) for each in cluster.status()["partitions"]]
            if latest != places or cluster.total("moving_groups", cluster.hosts[: -len(added)] + cluster.gateways):
                grown_s, places = growing.elapsed_s(), latest
    led = sum(partition["leader"] in added for partition in cluster.status()["partitions"])
    with at_peak(cluster) as shrinking:
        cluster.cli("drain", *added)
        shrunk_s = shrinking.elapsed_s()
    return (
        f"the new hosts led {led} partitions after {grown_s - FAULT_AT_S:.0f} s: {outcome(growing.report)}. "
        f"Drained in {shrunk_s - FAULT_AT_S:.0f} s: {outcome(shrinking.report)}"
    )


Scenarios = dict[str, Callable[[Pinned], str]]

# These need no second replica.
OF_ONE_HOST: Scenarios = {
    "no_fault": no_fault,
    "restart": restart,
    "deploy_text": partial(deploy, risk_sources.with_new_text),
    "deploy_row": partial(deploy, risk_sources.with_new_row),
    "greedy_neighbour": greedy_neighbour,
    "analysts": partial(beside, bulk_work.analysts),
    "bulk_load": partial(beside, bulk_work.load),
    **{name: partial(overload, storm) for name, storm in STORMS.items()},
}
OF_A_RACK: Scenarios = OF_ONE_HOST | {
    "kill_host": partial(kill, busiest_host),
    "kill_gateway": partial(kill, a_gateway),
    "slow_host": partial(slow, busiest_host),
    "theft": theft,
    "slow_gateway": partial(slow, a_gateway),
    "slow_host_syncs": partial(trouble, "slow-syncs", LONG_FAULT_S, busiest_host),
    "slow_gateway_syncs": partial(trouble, "slow-syncs", LONG_FAULT_S, a_gateway),
    "empty_disk": partial(kill, busiest_host, empty_disk=True),
    "pause_host": pause_host,
    "cut_off_host": partial(trouble, "cut-off", SHORT_FAULT_S, busiest_host),
    "stalls": stalls,
    "zone": zone,
    "restart_all": partial(restart, gateways_too=True),
    "gateway_away": gateway_away,
    "rolling": rolling,
    "rolling_zones": partial(rolling, by_zone=True),
    "resize": resize,
}
