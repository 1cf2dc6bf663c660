"""Measures one peer on an exported ledger, and writes the results as JSON."""

import argparse
import json
import os
import signal
import tempfile
import time
from contextlib import ExitStack
from dataclasses import asdict
from pathlib import Path

from .clickhouse_peer import ClickHouse
from .clickhouse_rollups import ClickHouseRollups
from .duckdb_peer import DuckDb
from .duckdb_rollups import DuckDbRollups
from .measure import Trial
from .peer import Peer
from .tarantool_peer import Tarantool
from .workload import Workload

PEERS: dict[str, type[Peer]] = {
    "tarantool": Tarantool,
    "clickhouse": ClickHouse,
    "duckdb": DuckDb,
    "clickhouse-rollups": ClickHouseRollups,
    "duckdb-rollups": DuckDbRollups,
}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("peer", choices=PEERS)
    parser.add_argument("export", type=Path, help="the folder that `tallybench export` wrote")
    parser.add_argument("--classes", nargs="+", required=True)
    parser.add_argument("--server-cores", nargs="+", type=int, required=True)
    parser.add_argument("--client-cores", nargs="+", type=int, required=True)
    parser.add_argument("--seconds", type=float, required=True)
    parser.add_argument("--base-port", type=int, required=True)
    parser.add_argument("--json", type=Path, required=True)
    args = parser.parse_args()
    signal.signal(signal.SIGTERM, signal.default_int_handler)

    workload, results = Workload(args.export), {}
    with ExitStack() as cleanup:
        scratch = Path(cleanup.enter_context(tempfile.TemporaryDirectory(dir=args.export))).resolve()
        peer = PEERS[args.peer](cleanup, scratch, args.server_cores, args.base_port)
        start = time.monotonic()
        peer.load(workload)
        print(f"{args.peer} {peer.version}: loaded in {time.monotonic() - start:.1f} s", flush=True)
        if os.getpid() not in peer.pids:
            os.sched_setaffinity(0, args.client_cores)
        for traffic in args.classes:
            trial = Trial(peer, workload, traffic)
            results[traffic] = {"checked": trial.check()} | asdict(trial.best(args.seconds))
    args.json.write_text(json.dumps({"version": peer.version, "classes": results}))


main()
