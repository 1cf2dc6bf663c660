"""Runs faults, deploys, overload and skew under the benchmark's load, and prints a line for each scenario."""

import argparse
import signal
import subprocess
import tempfile
from pathlib import Path

import peak_scenarios
import skew_scenarios
from local_cluster import add_cluster_options, build_driver, ledger_cluster, resolve_cluster_options

PEAK_CAP = 2000
PEAK_SHARE = 0.7


def parse_arguments() -> argparse.Namespace:
    names = [*peak_scenarios.SCENARIOS, *skew_scenarios.SCENARIOS]
    parser = argparse.ArgumentParser(prog="bench/scenarios", description=__doc__, allow_abbrev=False)
    parser.add_argument("--goodput", type=int, required=True, help="calls a second, from `bench/run product --goodput`")
    parser.add_argument("--peak", type=int, help="calls a second (default: 2000, or 70%% of the goodput if lower)")
    parser.add_argument("--only", nargs="+", choices=names, default=names)
    parser.add_argument("--kills", type=int, default=20)
    parser.add_argument("--steady-seconds", type=int, default=600)
    parser.add_argument("--resize-seconds", type=int, default=180, help="of load, for growing and again for shrinking")
    parser.add_argument("--resize-mix", choices=["recent", "history"], default="recent")
    add_cluster_options(parser)
    args = parser.parse_args()
    resolve_cluster_options(args)
    args.peak = args.peak or min(PEAK_CAP, round(PEAK_SHARE * args.goodput))
    return args


def main() -> None:
    args = parse_arguments()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    driver, lines = build_driver(), []
    try:
        with tempfile.TemporaryDirectory(prefix="tallybench-", dir=args.scratch) as scratch:
            if names := [name for name in peak_scenarios.SCENARIOS if name in args.only]:
                with ledger_cluster(args, driver, args.dir or Path(scratch, "cluster"), args.ledger) as cluster:
                    cluster.warm_up(args.peak)
                    for name in names:
                        cluster.await_settled()
                        lines.append(f"{name}: {peak_scenarios.SCENARIOS[name](cluster)}")
            for name in args.only:
                if name in skew_scenarios.SCENARIOS:
                    lines.append(f"{name}: {skew_scenarios.SCENARIOS[name](args, driver, Path(scratch, name))}")
    finally:
        print(f"\npeak {args.peak} calls/s, goodput {args.goodput} calls/s", *lines, sep="\n")


if __name__ == "__main__":
    try:
        main()
    except subprocess.CalledProcessError as failure:
        raise SystemExit(failure.returncode) from None
