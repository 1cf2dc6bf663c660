"""Runs faults, deploys, overload and skew under the benchmark's load, and prints a line for each scenario."""

import argparse
import secrets
import signal
import subprocess
import tempfile
from collections.abc import Iterator
from pathlib import Path

import fault_scenarios
import peak_scenarios
import skew_scenarios
from local_cluster import add_cluster_options, build_driver, ledger_cluster, resolve_cluster_options
from pinned_cluster import LAYOUTS, Pinned, add_pinning_options, pinned_cluster, split_cores

PEAK_CAP = 2000
PEAK_SHARE = 0.7


def scenarios_of(size: str) -> list[str]:
    if size == "true-host":
        return [name for name in fault_scenarios.OF_A_RACK if name != "resize"]
    if size in LAYOUTS:
        return list(fault_scenarios.OF_A_RACK if size == "rack" else fault_scenarios.OF_ONE_HOST)
    return [*peak_scenarios.SCENARIOS, *skew_scenarios.SCENARIOS]


def parse_arguments() -> argparse.Namespace:
    names = " ".join(f"On {size}: {', '.join(scenarios_of(size))}." for size in ("share", "rack", "day"))
    parser = argparse.ArgumentParser(prog="bench/scenarios", description=__doc__, epilog=names, allow_abbrev=False)
    parser.add_argument("--goodput", type=int, help="calls a second, from `bench/run product --goodput`")
    parser.add_argument("--peak", type=int, help="calls a second (default: 2000, or 70%% of the goodput if lower)")
    parser.add_argument("--only", nargs="+", metavar="SCENARIO")
    parser.add_argument("--seconds", type=int, default=60, help="of load at least, for a scenario of a share or rack")
    parser.add_argument("--runs", type=int, default=1, help="rounds of those scenarios, on one warm cluster")
    parser.add_argument("--warmup", type=int, default=60, help="seconds of load before the first of those")
    parser.add_argument("--menu-seed", type=int, default=secrets.randbits(48), help="of their filters and lists")
    parser.add_argument("--unchecked", action="store_true", help="check none of their answers, for quick trials")
    parser.add_argument("--upgrade-to", type=Path, help="the build with which a rack's `rolling` starts the nodes")
    parser.add_argument("--away-seconds", type=int, default=60, help="for `gateway_away`")
    parser.add_argument("--kills", type=int, default=20)
    parser.add_argument("--steady-seconds", type=int, default=600)
    parser.add_argument("--resize-seconds", type=int, default=180, help="of load, for growing and again for shrinking")
    parser.add_argument("--resize-mix", choices=["recent", "history"], default="recent")
    add_cluster_options(parser, list(LAYOUTS))
    add_pinning_options(parser)
    args = parser.parse_args()
    resolve_cluster_options(args)
    known = scenarios_of(args.size)
    if unknown := set(args.only or ()) - set(known):
        parser.error(f"{args.size} has no scenario {', '.join(unknown)}; choose from {', '.join(known)}")
    args.only = [name for name in known if name in (args.only or known)]
    if args.size in LAYOUTS:
        split_cores(args, growth=2 if "resize" in args.only else 1)
    elif not args.goodput:
        parser.error(f"{args.size} needs --goodput")
    args.peak = args.peak or (min(PEAK_CAP, round(PEAK_SHARE * args.goodput)) if args.goodput else PEAK_CAP)
    return args


def run_pinned(args: argparse.Namespace, driver: Path, scratch: Path) -> Iterator[str]:
    cluster = Pinned(args, driver, args.dir or scratch / "cluster", [])
    if args.size in ("rack", "true-host"):
        fault_scenarios.preload_troubles(cluster)
    with pinned_cluster(cluster):
        fault_scenarios.warm_up(cluster)
        repeated = [name for name in args.only if name != "resize"] * (args.runs - 1)
        for name in repeated + args.only:
            cluster.await_settled()
            yield f"{name}: {fault_scenarios.OF_A_RACK[name](cluster)}"


def run_unpinned(args: argparse.Namespace, driver: Path, scratch: Path) -> Iterator[str]:
    if names := [name for name in args.only if name in peak_scenarios.SCENARIOS]:
        with ledger_cluster(args, driver, args.dir or scratch / "cluster", args.ledger) as cluster:
            cluster.warm_up(args.peak)
            for name in names:
                cluster.await_settled()
                yield f"{name}: {peak_scenarios.SCENARIOS[name](cluster)}"
    for name in args.only:
        if name in skew_scenarios.SCENARIOS:
            yield f"{name}: {skew_scenarios.SCENARIOS[name](args, driver, scratch / name)}"


def main() -> None:
    args = parse_arguments()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    driver, lines = build_driver(), []
    try:
        with tempfile.TemporaryDirectory(prefix="tallybench-", dir=args.scratch) as scratch:
            for line in (run_pinned if args.size in LAYOUTS else run_unpinned)(args, driver, Path(scratch)):
                print(line, flush=True)
                lines.append(line)
    finally:
        print(f"\npeak {args.peak} calls/s, goodput {args.goodput or 'not measured'}", *lines, sep="\n")


if __name__ == "__main__":
    try:
        main()
    except subprocess.CalledProcessError as failure:
        raise SystemExit(failure.returncode) from None
