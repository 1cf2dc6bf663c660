"""Says where the time went, from the results and samples of bench/machines.py. Clocks must agree to about a second."""

import itertools
import json
import statistics
from collections import defaultdict
from collections.abc import Iterable, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Any

NAMED = 5
# Shares of a machine's cores. "others" is what is busy outside the node, such as the driver or a network's tunnel.
STATES = ("user", "kernel", "others", "disk", "stolen", "idle")


@dataclass
class Stretch:
    """One machine's samples over a time."""

    samples: Sequence[Any]

    def __str__(self) -> str:
        return (
            f"{self.samples[0]['name']}: node {self.share('user') + self.share('kernel'):.0%}, "
            + ", ".join(f"{state} {self.share(state):.0%}" for state in STATES[2:])
            + f"; {self.rate('reads'):.0f} reads/s, spin {self.spin_us():.0f} µs"
        )

    def total(self, key: str) -> float:
        if key == "others":
            return max(0, self.total("busy") - self.total("user") - self.total("kernel"))
        return float(sum(sample.get(key, 0) for sample in self.samples))

    def rate(self, key: str) -> float:
        return 1000 * self.total(key) / self.total("ms")

    def share(self, key: str) -> float:
        return self.total(key) / max(1, sum(map(self.total, ("busy", "disk", "stolen", "idle"))))

    def spin_us(self) -> float:
        return float(statistics.median(sample["spin_us"] for sample in self.samples))

    def series(self, name: str) -> list[tuple[float, float]]:
        return [(each["unix_s"], each["series"].get(name, 0)) for each in self.samples if "series" in each]

    def growth_a_second(self, name: str) -> float:
        points = self.series(name)
        growth = sum(max(0, after - before) for (_, before), (_, after) in itertools.pairwise(points))
        return growth / (points[-1][0] - points[0][0]) if len(points) > 1 else 0


def quantiles(values: Iterable[float], digits: int = 0) -> str:
    """Of half of the machines, of nine in ten, and of the last."""
    ordered = sorted(values)
    return " / ".join(f"{ordered[(len(ordered) * tenths + 9) // 10 - 1]:,.{digits}f}" for tenths in (5, 9, 10))


class Fleet:
    def __init__(self, folder: Path) -> None:
        self.machines = [list(map(json.loads, file.read_text().splitlines())) for file in folder.rglob("cpu.jsonl")]

    def between(self, start_s: float, end_s: float) -> list[Stretch]:
        during = ([each for each in samples if start_s + 1 <= each["unix_s"] <= end_s] for samples in self.machines)
        return [Stretch(samples) for samples in during if samples]

    def print_roles(self, start_s: float, end_s: float, units: float, unit: str) -> None:
        roles = defaultdict(list)
        for machine in self.between(start_s, end_s):
            roles[machine.samples[0]["role"]].append(machine)
        for role, members in sorted(roles.items()):
            print_role(role, members, (end_s - start_s) / max(1, units), unit)


def print_role(role: str, members: Sequence[Stretch], seconds_a_unit: float, unit: str) -> None:
    def mean(values: Iterable[float]) -> float:
        return statistics.mean(values)

    states = ", ".join(f"{state} {mean(each.share(state) for each in members):.1%}" for state in STATES)
    print(f"  {len(members)} {role}: {states}")
    node_us = 1000 * sum(each.rate("user") + each.rate("kernel") for each in members) * seconds_a_unit
    mib = max(sample["mib"] for each in members for sample in each.samples)
    print(f"    their nodes take {node_us:,.2f} µs of CPU a {unit}, and at most {mib} MiB")
    threads = {key for each in members for sample in each.samples for key in sample if key.startswith("thread ")}
    cores = sorted(((mean(each.rate(key) for each in members) / 1000, key) for key in threads), reverse=True)
    print("    cores:", ", ".join(f"{key.split()[1]} {share:.3f}" for share, key in cores if share >= 0.001))
    print(f"    half / 90% / most: busy % {quantiles(100 * each.share('busy') for each in members)}", end="")
    for key in ("reads", "read_kib", "written_kib"):
        print(f"; {key}/s {quantiles(each.rate(key) for each in members)}", end="")
    print(f"; spin µs {quantiles(each.spin_us() for each in members)}")
    counters = {name for each in members for sample in each.samples for name in sample.get("series", ())}
    for name in sorted(name for name in counters if name.endswith("_total")):
        if any(rates := [each.growth_a_second(name) for each in members]):
            print(f"      {name.removesuffix('_total')}/s {quantiles(rates, 0 if max(rates) > 100 else 3)}")
    for machine in sorted(members, key=lambda each: each.share("idle"))[:NAMED]:
        print(f"    least idle: {machine}")


def print_last_hosts(run: Any, machines: Sequence[Stretch]) -> None:
    by_node = {each.samples[0]["node"]: each for each in machines}
    led: dict[int, int] = defaultdict(int)
    for partition in run.get("partitions", ()):
        led[partition["leader"]] += partition["rows"] or 0
    for part in ("all", "slowest"):
        calls = run["phases"].get("mix", {}).get(part, {})
        for last in calls.get("last", ())[:NAMED]:
            waits = ", ".join(f"{key} {last[key]:.1f}" for key in ("fence", "queue", "disk", "work", "hold", "transit"))
            print(
                f"  last in {last['calls'] / calls['calls']:.1%} of {part} calls ({waits} ms), "
                f"leading {led[last['node']] / 1e6:.0f} M rows: {by_node.get(last['node'], last['node'])}"
            )


def print_bad_seconds(run: Any, fleet: Fleet) -> None:
    """For each spell in which calls missed, the machines that were held up most while those calls ran."""
    spells: list[list[int]] = []
    for second in (second for second, calls in enumerate(run["timeline"]) if calls["missed"]):
        if not spells or spells[-1][-1] < second - 1:
            spells.append([])
        spells[-1].append(second)
    for spell in spells:
        seconds = [run["timeline"][second] for second in spell]
        worst = max(seconds, key=lambda calls: calls["missed"])
        start_s = run["started_unix_s"] + spell[0]
        print(f"  second {spell[0]} and {len(spell) - 1} more: {sum(calls['missed'] for calls in seconds)} missed")
        print(f"    the worst had {worst['misses']}: {'; '.join(worst['first_details'].values()):.300}")
        if near := fleet.between(start_s - 1, start_s + len(spell) + 2):
            stood_ms, name = max((each["stood_ms"], each["name"]) for machine in near for each in machine.samples)
            print(f"    {name} stood for {stood_ms} ms; least idle: {min(near, key=lambda each: each.share('idle'))}")


def print_sums(machines: Sequence[Stretch], start_s: float) -> None:
    """When each host first had no replica without its sums, after it had had one."""
    ready_s = {}
    for machine in machines:
        points = machine.series("sums_cold_replicas")
        if first_cold_s := next((at_s for at_s, cold in points if cold), None):
            warm = (at_s for at_s, cold in points if at_s > first_cold_s and not cold)
            ready_s[str(machine)] = next(warm, float("inf")) - start_s
    if ready_s:
        print(f"  {len(ready_s)} hosts made sums, and had all after {quantiles(ready_s.values())} s")
        for host in sorted(ready_s, key=ready_s.__getitem__, reverse=True)[:NAMED]:
            print(f"    after {ready_s[host]:.0f} s: {host}")


def print_run(name: str, drivers: Sequence[Any], fleet: Fleet) -> None:
    offered, on_time = (sum(run["overall"][key] for run in drivers) for key in ("offered", "on_time"))
    latencies = [run["overall"]["latency"] for run in drivers]
    worst = ", ".join(f"{key} {max(each[key] for each in latencies):.1f}" for key in ("p50_ms", "p99_ms", "p999_ms"))
    run = drivers[0]
    start_s, end_s = run["started_unix_s"], run["started_unix_s"] + run["seconds"]
    wrong, share = sum(each["check"]["wrong"] for each in drivers), on_time / max(1, offered)
    verdict = f"{wrong} wrong" if all(each["check"]["classes"] for each in drivers) else "not checked here"
    print(f"{name}: {offered / run['seconds']:.0f} calls/s, {share:.3%} on time, {verdict}")
    print(f"  the worst of {len(drivers)} drivers: {worst}")
    fleet.print_roles(start_s, end_s, on_time, "call")
    print_sums(fleet.between(start_s, end_s), start_s)
    print_last_hosts(run, fleet.between(start_s, end_s))
    print_bad_seconds(run, fleet)


def print_load(name: str, parts: Sequence[Any], fleet: Fleet) -> None:
    start_s = min(part["started_unix_s"] for part in parts)
    ends_s = [part["started_unix_s"] + part["sent_s"] - start_s for part in parts]
    rows, seconds = parts[0]["all_rows"], max(ends_s)
    print(f"{name}: {rows:,} rows, {rows / seconds / 1e6:.1f} M a second; parts ended after {quantiles(ends_s)} s")
    fleet.print_roles(start_s, start_s + seconds, rows, "row")


def print_settling(name: str, hosts: Sequence[Any], _: Fleet) -> None:
    last = max(hosts, key=lambda host: host["seconds"])["name"]
    print(f"{name}: hosts were idle after {quantiles(host['seconds'] for host in hosts)} s, and {last} last")


def report(folder: Path, names: str) -> None:
    fleet = Fleet(folder)
    for step, print_step in {
        "load": print_load,
        "settle": print_settling,
        "run": print_run,
        "goodput": print_run,
    }.items():
        results = defaultdict(list)
        for file in folder.rglob(f"{names}.{step}.json"):
            results[file.name].append(json.loads(file.read_text()))
        for name, each in sorted(results.items()):
            print_step(name, each, fleet)
