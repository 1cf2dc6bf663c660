"""Offers too many calls, and spikes, to one-core hosts behind relays, and prints a line for each run.

Without --url it starts 12 hosts and 3 gateways here, each pinned to cores of its own. Further options go to tallybench.
"""

import argparse
import contextlib
import json
import os
import signal
import statistics
import subprocess
import tempfile
from collections.abc import Callable, Iterator, Sequence
from pathlib import Path

from local_cluster import add_cluster_options, build_driver, ledger_cluster, resolve_cluster_options
from peak_scenarios import Report, describe
from runner import WARM_UP_RATE
from scenario_runner import PEAK_CAP, PEAK_SHARE

GATEWAYS = 3
CALM_S = 4
SPIKES = 4
GOODPUT_SEARCH = ["--probe", 3, "--hold", 10, "--precision", 0.1, "--unchecked-probes"]
CASES = ["1.5x", "1.5x-retries", "3x", "3x-retries", "10x", "10x-retries", "spikes"]

Drive = Callable[[Sequence[object]], Report]


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="bench/overload", description=__doc__, allow_abbrev=False)
    parser.add_argument("--goodput", type=int, help="calls a second that the cluster holds (default: a quick search)")
    parser.add_argument("--only", nargs="+", choices=CASES, default=CASES)
    parser.add_argument("--runs", type=int, default=1, help="of each case")
    parser.add_argument("--seconds", type=int, default=10, help="of each overload")
    parser.add_argument("--gateway-cores", type=int, default=4)
    parser.add_argument("--url", help="the gateways of a loaded cluster, separated by commas")
    parser.add_argument("--driver", type=Path, help="the tallybench to use (default: this checkout's)")
    add_cluster_options(parser)
    parser.set_defaults(ledger="--hours 12")
    args, driver_options = parser.parse_known_args()
    args.driver_options = driver_options
    args.cores = args.cores or args.nodes + GATEWAYS * args.gateway_cores
    resolve_cluster_options(args)
    return args


def pin(pid: int, cores: Sequence[int]) -> None:
    for thread in Path(f"/proc/{pid}/task").iterdir():
        with contextlib.suppress(ProcessLookupError):
            os.sched_setaffinity(int(thread.name), cores)


@contextlib.contextmanager
def local_gateways(args: argparse.Namespace, driver: Path, folder: Path) -> Iterator[list[object]]:
    """Gives the driver's options for the gateways of a pinned local cluster."""
    if len(args.server_cores) < args.nodes + GATEWAYS * args.gateway_cores:
        raise SystemExit(f"this needs {args.nodes + GATEWAYS * args.gateway_cores} cores, and some for the driver")
    args.up += ["--gateways", GATEWAYS, "--cores", 1, "--set", "relay_from_hosts=3"]
    with ledger_cluster(args, driver, folder, args.ledger) as cluster:
        file = json.loads((folder / "cluster.json").read_text())
        hosts, gateways = file["nodes"][: args.nodes], file["nodes"][args.nodes :]
        cores = iter(args.server_cores)
        for node in hosts + gateways:
            pin(node["pid"], [next(cores) for _ in range(args.gateway_cores if node in gateways else 1)])
        for _ in range(2):
            cluster.warm_up(WARM_UP_RATE)
        os.environ["TALLYHOST_TOKEN"] = file["token"]
        os.sched_setaffinity(0, args.driver_cores)
        yield ["--url", ",".join(node["url"] for node in gateways), "--state", folder / "tallybench.json"]


def overload(args: argparse.Namespace, drive: Drive, case: str) -> str:
    rate = round(float(case.split("x")[0]) * args.goodput)
    retries = ["--retry-refusals"] if case.endswith("retries") else []
    report = drive(["run", "--rate", f"{args.peak}:{CALM_S}s,{rate}:{args.seconds}s,{args.peak}:{CALM_S}s", *retries])
    end_s = CALM_S + args.seconds
    storm = report["timeline"][CALM_S:end_s]
    on_time = [second["on_time"] / args.goodput for second in storm]
    after = enumerate(report["tenths"][10 * end_s :], start=1)
    overall = report["overall"]
    return (
        f"{statistics.mean(on_time):.0%} of the goodput on time, {min(on_time):.0%} in the worst second, "
        f"{statistics.mean(second['attempts'] for second in storm):.0f} attempts/s, "
        f"first refusal p99 {overall['refusal_latency']['p99_ms']:.0f} ms "
        f"(the driver lagged {overall['driver_lag']['p99_ms']:.0f}), "
        f"last miss {max((end for end, tenth in after if tenth['missed']), default=0) / 10} s after the end; "
        f"{describe([report])}"
    )


def spikes(args: argparse.Namespace, drive: Drive) -> str:
    return describe([drive(["run", "--rate", ",".join([f"{args.peak}:4.5s,{3 * args.peak}:0.5s"] * SPIKES)])])


def main() -> None:
    args = parse_arguments()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    driver = args.driver or build_driver()
    with (
        tempfile.TemporaryDirectory(prefix="tallybench-", dir=args.scratch) as scratch,
        contextlib.ExitStack() as stack,
    ):
        target: list[object] = ["--url", args.url]
        if not args.url:
            target = stack.enter_context(local_gateways(args, driver, args.dir or Path(scratch, "cluster")))

        def drive(options: Sequence[object]) -> Report:
            file = Path(scratch, "report.json")
            threads = len(os.sched_getaffinity(0))
            command = [driver, *options, *target, "--threads", threads, "--json", file, *args.driver_options]
            subprocess.run(list(map(str, command)), check=True, stdout=subprocess.DEVNULL)
            report: Report = json.loads(file.read_text())
            return report

        args.goodput = args.goodput or round(drive(["goodput", *GOODPUT_SEARCH])["goodput"])
        if not args.goodput:
            raise SystemExit("the cluster held no rate: is the machine busy?")
        args.peak = min(PEAK_CAP, round(PEAK_SHARE * args.goodput))
        print(f"goodput {args.goodput} calls/s, peak {args.peak}", flush=True)
        for _ in range(args.runs):
            for case in args.only:
                print(f"{case}:", spikes(args, drive) if case == "spikes" else overload(args, drive, case), flush=True)


if __name__ == "__main__":
    try:
        main()
    except subprocess.CalledProcessError as failure:
        raise SystemExit(failure.returncode) from None
