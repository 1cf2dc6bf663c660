"""python3 -m tools.faultrun local | record | check"""

import argparse
import contextlib
import gc
import os
import random
import shutil
import signal
import sys
import tempfile
import threading
from pathlib import Path

from .checker import judge, summary
from .client import Client
from .local_run import LocalRun
from .record import RecordWriter, read_record
from .recorder import Recorder, SetupError, Workload


def check(path: Path) -> int:
    gc.disable()  # The record is millions of objects, and all stay.
    record = read_record(path)
    verdict = judge(record)
    print(f"\n{summary(record)}\n\n{verdict}")
    return 0 if verdict.passes() else 1


def run_local(options: argparse.Namespace) -> int:
    if not 3 <= options.replicas <= options.nodes <= 100:
        raise SetupError("it takes at least 3 replicas, as many nodes, and at most 100 nodes")
    limits = dict(setting.partition("=")[::2] for setting in options.set)
    if "result_retention" in limits:
        raise SetupError("the run sets result_retention itself")
    folder = (options.dir or Path(tempfile.mkdtemp(prefix="faultrun-"))).resolve()
    folder.mkdir(parents=True, exist_ok=True)
    if any(folder.iterdir()):
        raise SetupError(f"{folder} is not empty")
    print(f"seed {options.seed}; the record and the nodes' logs are in {folder}", flush=True)
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    LocalRun(
        build=options.build.resolve(),
        folder=folder,
        seconds=60 * options.minutes,
        nodes=options.nodes,
        partitions=options.partitions or 4 * options.nodes,
        replicas=options.replicas,
        seed=options.seed,
        rate=options.rate,
        ledger_rows=options.ledger_rows,
        load=options.load,
        limits=limits,
    ).record(folder / "record.jsonl.gz")
    status = check(folder / "record.jsonl.gz")
    if status == 0:
        for data in [*folder.glob("node-*/"), *folder.glob("restored/node-*/"), folder / "backup"]:
            shutil.rmtree(data, ignore_errors=True)
    return status


def run_recorder(options: argparse.Namespace) -> int:
    token = options.token_file.read_text().strip() if options.token_file else os.environ.get("TALLYHOST_TOKEN")
    if not options.url or not token:
        raise SetupError("give --url and --token-file, or set TALLYHOST_URL and TALLYHOST_TOKEN")
    with contextlib.closing(RecordWriter(options.record)) as record:
        client = Client(options.url.split(","), token, record, options.ca)
        recorder = Recorder(client, Workload(options.services, options.retention_s, options.rate, options.ledger_rows))
        try:
            recorder.prepare()
            over = threading.Event()
            signal.signal(signal.SIGTERM, lambda *_: over.set())
            recorder.start()
            print(f"recording: apply faults now, and end them within {options.minutes:g} minutes", flush=True)
            over.wait(60 * options.minutes)
            recorder.finish()
        finally:
            recorder.abandon()
    return 0


def parser() -> argparse.ArgumentParser:
    main = argparse.ArgumentParser(prog="faultrun", description="Checks the promises of docs/guarantees.md.")
    commands = main.add_subparsers(required=True)
    clients = argparse.ArgumentParser(add_help=False)
    clients.add_argument("--minutes", type=float, default=3, help="how long the faults last [3]")
    clients.add_argument("--rate", type=float, default=60, help="recorded writes a second, and as many calls [60]")
    clients.add_argument("--ledger-rows", type=int, default=40_000, help="over 13 months, loaded first [40000]")

    local = commands.add_parser("local", parents=[clients], help="start a cluster, fail it, record and check")
    local.add_argument("--nodes", type=int, default=6, help="[6]")
    local.add_argument("--partitions", type=int, help="[4 for each node]")
    local.add_argument("--replicas", type=int, default=3, help="[3]")
    local.add_argument("--seed", type=int, default=random.randrange(10**6), help="draws the faults [new each run]")
    local.add_argument("--load", type=int, default=0, help="further calls a second from tallybench [0]")
    local.add_argument("--set", action="append", default=[], metavar="NAME=VALUE", help="a limit of every node")
    local.add_argument("--build", type=Path, default=Path("build"), help="holds bin/ and services/ [build]")
    local.add_argument("--dir", type=Path, help="an empty folder for data, logs and the record [a temporary one]")
    local.set_defaults(run=run_local)

    record = commands.add_parser("record", parents=[clients], help="record against a cluster that you fail yourself")
    record.add_argument("record", type=Path, help="the file to write")
    record.add_argument("--url", default=os.environ.get("TALLYHOST_URL"), help="separated by commas [TALLYHOST_URL]")
    record.add_argument("--token-file", type=Path, help="an admin's token [TALLYHOST_TOKEN]")
    record.add_argument("--ca", type=Path, default=os.environ.get("TALLYHOST_CA"), help="for https [TALLYHOST_CA]")
    record.add_argument("--services", type=Path, default=Path("build/services"), help="holds witness_*.wasm")
    record.add_argument("--retention-s", type=float, default=86400, help="the cluster's result_retention [86400]")
    record.set_defaults(run=run_recorder)

    checker = commands.add_parser("check", help="judge a record")
    checker.add_argument("record", type=Path)
    checker.set_defaults(run=lambda options: check(options.record))
    return main


if __name__ == "__main__":
    arguments = parser().parse_args()
    try:
        sys.exit(arguments.run(arguments))
    except (SetupError, FileExistsError, FileNotFoundError) as error:
        sys.exit(f"faultrun: {error}")
