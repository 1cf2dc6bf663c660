"""What happens to a loaded cluster at its peak rate. Each scenario returns its line of the report."""

import signal
import statistics
import time
from collections import Counter
from collections.abc import Callable, Sequence
from typing import Any

import risk_sources
from local_cluster import Cluster

Report = dict[str, Any]

LEAD_S = 2  # of undisturbed load before a fault
RESTART_S = 12  # about how long a node takes to go, come back and lead again
DOWN_S = 1
PAUSE_AT_S, PAUSE_S, HEDGE_MS = 10, 2, 250
CALM_S, STORM_S = 6, 15
STUTTER_S = 0.12
BETWEEN_STAGES_S = 20  # longer than any pause in the moves of one resize
RESIZE_WARM_UP_S = 20  # for the sums of the menu
NORMAL_TENTHS = 30  # in a row; longer than a pause, so that its end counts too


def describe(reports: Sequence[Report]) -> str:
    """Misses with their causes, and the worst latencies of these runs."""
    calls = [report["overall"] for report in reports]
    misses: Counter[str] = sum((Counter(each["misses"]) for each in calls), Counter())
    causes = f" ({', '.join(f'{cause} {count}' for cause, count in misses.most_common())})" if misses else ""
    p99, p999, longest = (max(each["latency"][key] for each in calls) for key in ("p99_ms", "p999_ms", "max_ms"))
    write_p99 = max(report["writes"]["latency"]["p99_ms"] for report in reports)
    return (
        f"{misses.total()} of {sum(each['offered'] for each in calls)} missed{causes}, "
        f"p99 {p99:.0f}, p99.9 {p999:.0f}, max {longest:.0f}, write p99 {write_p99:.0f} ms"
    )


def recovery(report: Report, calm_until_s: int, since_s: int) -> str:
    """A tenth of a second is disturbed if it has a miss, or a median above the calm seconds' p99."""
    calm_p99_ms = statistics.median(second["latency"]["p99_ms"] for second in report["timeline"][:calm_until_s])
    disturbed = [tenth["missed"] or tenth["p50_ms"] > calm_p99_ms for tenth in report["tenths"][10 * since_s :]]
    first = next(start for start in range(len(disturbed) + 1) if not any(disturbed[start : start + NORMAL_TENTHS]))
    last = max((end for end, bad in enumerate(disturbed, start=1) if bad), default=0)
    return f"normal after {first / 10} s, last disturbed at {last / 10} s"


def restart_under_load(cluster: Cluster, count: int, stop: Callable[[int], int]) -> str:
    """Stops a node, starts it and lets the cluster settle, `count` times. `stop` gets the turn and gives the node."""
    reports: list[Report] = []
    returns_s: list[float] = []
    while len(returns_s) < count:
        seconds = LEAD_S + RESTART_S * (count - len(returns_s))
        with cluster.under_load("--rate", cluster.args.peak, "--seconds", seconds, "--timeline") as load:
            load.sleep_until(LEAD_S)
            while len(returns_s) < count and load.elapsed_s() < seconds - RESTART_S / 2:
                print(f"stopping a node at {load.elapsed_s():.1f} s", flush=True)
                node = stop(len(returns_s))
                time.sleep(DOWN_S)
                start = time.monotonic()
                cluster.cli("cluster", "start-node", node)
                cluster.await_settled()
                returns_s.append(time.monotonic() - start)
        reports.append(load.report)
    return f"{describe(reports)}; leading again {statistics.median(returns_s):.1f} s after a start"


def kills(cluster: Cluster) -> str:
    """Takes the catalog's leader, a coordinator and the next node by turns."""

    def kill(turn: int) -> int:
        status, ids = cluster.status(), cluster.node_ids()
        coordinator = status["result_groups"][turn % len(status["result_groups"])]["leader"]
        node: int = (status["catalog"]["leader"], coordinator, ids[-1 - turn // 3 % len(ids)])[turn % 3]
        cluster.send_signal(node, signal.SIGKILL)
        cluster.cli("cluster", "stop-node", node)  # waits until its files are closed
        return node

    return f"{cluster.args.kills} kills, {restart_under_load(cluster, cluster.args.kills, kill)}"


def rolling(cluster: Cluster) -> str:
    def stop(turn: int) -> int:
        node = cluster.node_ids()[turn]
        cluster.cli("cluster", "stop-node", node)
        return node

    return restart_under_load(cluster, len(cluster.node_ids()), stop)


def cold_start(cluster: Cluster) -> str:
    """Restarts all nodes, and offers the peak from the moment that every group has a leader."""
    cluster.cli("cluster", "down")
    cluster.cli("cluster", "up")
    with cluster.under_load("--rate", cluster.args.peak, "--seconds", 10, "--warmup", 0, "--timeline") as load:
        pass
    last = max((end for end, tenth in enumerate(load.report["tenths"], start=1) if tenth["missed"]), default=0)
    return f"last miss at {last / 10} s, {describe([load.report])}"


def slow_node(cluster: Cluster) -> str:
    """Lets a node run for only a fifth of the time, in stops too short to be taken for its death."""
    node = cluster.node_ids()[-1]

    def leaderships() -> int:
        return sum(partition["leader"] == node for partition in cluster.status()["partitions"])

    def stutter(until_s: float) -> None:
        while load.elapsed_s() < until_s:
            cluster.send_signal(node, signal.SIGSTOP)
            try:
                time.sleep(STUTTER_S)
            finally:
                cluster.send_signal(node, signal.SIGCONT)
            time.sleep(STUTTER_S / 4)

    led = [leaderships()]
    with cluster.under_load("--rate", cluster.args.peak, "--seconds", 70, "--timeline") as load:
        load.sleep_until(PAUSE_AT_S)
        for turn in range(1, 5):
            stutter(PAUSE_AT_S + 5 * turn)
            led.append(leaderships())
    return f"led {', '.join(map(str, led))} at steps of 5 s, and {leaderships()} after 40 s; {describe([load.report])}"


def resize(cluster: Cluster) -> str:
    """Doubles the nodes, then drains the new ones at once. They stay in the cluster's folder, so this runs last.

    A run without any change comes first, since a busy machine misses calls by itself.
    """
    old = cluster.node_ids()
    gateways = [node["id"] for node in cluster.status()["nodes"] if node["role"] == "gateway"]
    options = ["--rate", cluster.args.peak, "--mix", cluster.args.resize_mix, "--menu-seed", 1, "--timeline"]
    options += ["--through", *gateways] if gateways else []

    def no_change() -> float:
        return time.monotonic()

    def grow() -> float:
        cluster.cli("cluster", "up", "--nodes", 2 * cluster.args.nodes)
        hand_overs, calm_since = 0.0, time.monotonic()
        while time.monotonic() - calm_since < BETWEEN_STAGES_S:
            time.sleep(1)
            if (latest := cluster.total("hand_overs_total")) > hand_overs or cluster.total("moving_groups"):
                hand_overs, calm_since = latest, time.monotonic()
        return calm_since

    def shrink() -> float:
        cluster.cli("drain", *(node for node in cluster.node_ids() if node not in old))
        return time.monotonic()

    def run(change: Callable[[], float]) -> str:
        """`change` returns when its last replica arrived or its last leader changed."""
        with cluster.under_load(*options, "--seconds", seconds) as load:
            load.sleep_until(CALM_S)
            start = time.monotonic()
            took_s = change() - start
        outlasted = " (beyond the load: raise --resize-seconds)" if CALM_S + took_s > seconds else ""
        return f"{change.__name__} {took_s:.0f} s{outlasted}, {describe([load.report])}"

    seconds = cluster.args.resize_seconds
    cluster.drive("run", *options, "--seconds", RESIZE_WARM_UP_S, "--unchecked")
    return "; ".join(map(run, (no_change, grow, shrink)))


def pause(cluster: Cluster) -> str:
    """Pauses a coordinator, which also leads its share of the partitions."""
    node = cluster.status()["result_groups"][0]["leader"]
    with cluster.under_load("--rate", cluster.args.peak, "--seconds", 60, "--hedge-ms", HEDGE_MS, "--timeline") as load:
        load.sleep_until(PAUSE_AT_S)
        cluster.send_signal(node, signal.SIGSTOP)
        try:
            time.sleep(PAUSE_S)
        finally:
            cluster.send_signal(node, signal.SIGCONT)
    share, recovered = load.report["overall"]["on_time_share"], recovery(load.report, PAUSE_AT_S, PAUSE_AT_S)
    return f"{share:.3%} on time, {recovered}; {describe([load.report])}"


def deploys(cluster: Cluster) -> str:
    def deploy(change: Callable[[str], str]) -> str:
        service = cluster.build_risk(change)
        with cluster.under_load("--rate", cluster.args.peak, "--seconds", cluster.args.seconds, "--timeline") as load:
            load.sleep_until(LEAD_S)
            cluster.cli("deploy", service)
            live_s = load.elapsed_s() - LEAD_S
        return f"{change.__name__} live after {live_s:.1f} s, {describe([load.report])}"

    return "; ".join(map(deploy, (risk_sources.with_new_text, risk_sources.with_new_row)))


def refusals(cluster: Cluster) -> Counter[str]:
    causes = ("backlog", "running_calls")
    return Counter({cause: round(cluster.total(f'coordinator_refusals_total{{cause="{cause}"}}')) for cause in causes})


def overload(cluster: Cluster) -> str:
    peak, goodput = cluster.args.peak, cluster.args.goodput
    schedule = f"{peak}:{CALM_S}s,{3 * goodput}:{STORM_S}s,{peak}:{CALM_S}s"
    before = refusals(cluster)
    report = cluster.drive("run", "--rate", schedule, "--retry-refusals", "--threads", 4, "--timeline")
    storm = report["timeline"][CALM_S : CALM_S + STORM_S]
    held, attempts = (statistics.mean(second[key] for second in storm) for key in ("on_time", "attempts"))
    refusal, misses = report["overall"]["refusal_latency"], report["overall"]["misses"]
    shares = ", ".join(f"{name} {tally['on_time_share']:.0%}" for name, tally in report["classes"].items())
    admitted_late = sum(count for cause, count in misses.items() if "overloaded" not in cause)
    return (
        f"{held:.0f} calls/s on time ({held / goodput:.0%} of the goodput) of {attempts:.0f} attempts/s, "
        f"{storm[0]['on_time'] / goodput:.0%} in the first second, on time by class {shares}, "
        f"{admitted_late} admitted and missed, refused for {dict(refusals(cluster) - before)}, "
        f"first refusal p50 {refusal['p50_ms']:.1f}, p99 {refusal['p99_ms']:.1f} ms, "
        f"from its end {recovery(report, CALM_S, CALM_S + STORM_S)}"
    )


def steady(cluster: Cluster) -> str:
    elections, hand_overs = cluster.total("elections_total"), cluster.total("hand_overs_total")
    report = cluster.drive("run", "--rate", cluster.args.peak, "--seconds", cluster.args.steady_seconds)
    return (
        f"{cluster.total('elections_total') - elections:.0f} elections and "
        f"{cluster.total('hand_overs_total') - hand_overs:.0f} hand-overs in {cluster.args.steady_seconds} s, "
        f"{1000 * report['cluster_cores'] / cluster.args.peak:.1f} ms of CPU a call, "
        f"p50 {report['overall']['latency']['p50_ms']:.1f} ms; {describe([report])}"
    )


def network(cluster: Cluster) -> str:
    """All bytes between nodes while only one class runs, less those of an idle cluster."""

    def sent_bytes(action: Callable[[], object]) -> tuple[float, float]:
        before, start = cluster.total("peer_sent_bytes_total"), time.monotonic()
        action()
        return cluster.total("peer_sent_bytes_total") - before, time.monotonic() - start

    def measure(name: str) -> str:
        options = ["--rate", 100, "--seconds", 3, "--warmup", 0, "--write-rate", 0, "--min-exact", 0, "--exact", 10]
        report: Report = {}
        sent, seconds = sent_bytes(lambda: report.update(cluster.drive("run", "--class", name, *options)))
        each = (sent - idle_bytes * seconds / idle_s) / report["overall"]["offered"]
        return f"{name} {each / 1024:.0f} KiB for {report['overall']['rows_matched'] / 1e6:.2f} M rows"

    idle_bytes, idle_s = sent_bytes(lambda: time.sleep(2))
    return ", ".join(map(measure, "ABCD"))


SCENARIOS = {
    each.__name__: each
    for each in (steady, network, deploys, overload, pause, slow_node, kills, rolling, cold_start, resize)
}
