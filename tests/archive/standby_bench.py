"""Measures a standby far from its archive: its lag at the peak, and how soon it serves that after a failover."""

import argparse
import asyncio
import contextlib
import json
import os
import signal
import statistics
import tempfile
import threading
import time
from datetime import datetime
from pathlib import Path

from local_cluster import Cluster, add_cluster_options, build_driver, ledger_cluster, resolve_cluster_options
from object_server import ObjectServer

ROWS_A_SECOND = 20_000  # The driver's.
KILL_AT_S = 4
# Without replacements, a row that is sent again is a duplicate.
TRAFFIC = ["--mix", "history", "--no-replaces", "--menu-seed", 7, "--exact", 30, "--min-exact", 10]


def delayed(port: int, round_trip_s: float) -> int:
    """Opens a port that leads to this one over a long link."""

    async def carry(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        under_way: asyncio.Queue[tuple[float, bytes]] = asyncio.Queue(64)

        async def take() -> None:
            with contextlib.suppress(OSError):
                while data := await reader.read(1 << 20):
                    await under_way.put((time.monotonic() + round_trip_s / 2, data))
            await under_way.put((0, b""))

        taking = asyncio.create_task(take())
        with contextlib.closing(writer), contextlib.suppress(OSError):
            while (piece := await under_way.get())[1]:
                await asyncio.sleep(piece[0] - time.monotonic())
                writer.write(piece[1])
                await writer.drain()
        taking.cancel()

    async def serve(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        await asyncio.sleep(round_trip_s)  # The handshake.
        far_reader, far_writer = await asyncio.open_connection("127.0.0.1", port)
        await asyncio.gather(carry(reader, far_writer), carry(far_reader, writer))

    loop = asyncio.new_event_loop()
    server = loop.run_until_complete(asyncio.start_server(serve, "127.0.0.1", 0))
    threading.Thread(target=loop.run_forever, daemon=True).start()
    return int(server.sockets[0].getsockname()[1])


def peak(args: argparse.Namespace) -> list[object]:
    return ["--rate", args.rate, "--seconds", args.seconds, *TRAFFIC]


def state_time(standby: Cluster) -> float:
    return datetime.fromisoformat(standby.status()["standby"]["time"]).timestamp()


def measure_lag(primary: Cluster, standby: Cluster) -> str:
    args, lags_s = primary.args, []
    with primary.under_load(*peak(args), "--warmup", args.seconds) as load:
        while load.elapsed_s() < args.seconds:
            lags_s.append(-state_time(standby) + time.time())
            time.sleep(0.3)
    on_time = load.report["overall"]["on_time_share"]
    return f"lag {statistics.median(lags_s):.1f} s and at most {max(lags_s):.1f} s, beside {on_time:.2%} on time"


def fail_over(primary: Cluster, standby: Cluster) -> str:
    args = primary.args
    stored_rows = json.loads((primary.folder / "tallybench.json").read_text())["rows"]
    began = time.time()
    with (
        contextlib.suppress(InterruptedError),
        primary.under_load(*peak(args), "--unchecked") as load,
    ):
        load.sleep_until(KILL_AT_S)
        for node in primary.node_ids():
            primary.send_signal(node, signal.SIGKILL)
        killed = time.time()
        raise InterruptedError  # Which ends the driver.
    standby.cli("promote")
    promoted_s, lost_s = time.time() - killed, killed - state_time(standby)
    # The writer sends its last seconds again, so that the oracle knows which rows there are.
    standby.drive(
        "load", "--from-row", stored_rows, "--rows", stored_rows + round(ROWS_A_SECOND * (killed - began + 1))
    )
    with standby.under_load(*peak(args), "--warmup", 0) as load:
        pass
    missed = [second["missed"] for second in load.report["timeline"]]
    calm = next(at for at in range(len(missed) + 1) if sum(missed[at:]) <= args.rate * (len(missed) - at) / 1000)
    served = f"after {load.started_unix_s + calm - killed:.1f} s" if calm < len(missed) else "never"
    return f"lost {lost_s:.1f} s, promoted after {promoted_s:.1f} s, 99.9% on time {served}; {sum(missed)} calls missed"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rate", type=int, default=2000, help="calls a second, beside 20,000 new rows")
    parser.add_argument("--seconds", type=int, default=20, help="of the warm-up, and of each run")
    parser.add_argument("--round-trip-ms", type=int, default=80, help="between each cluster and the archive")
    add_cluster_options(parser)
    parser.set_defaults(size="hour", nodes=3, partitions=24)
    args = parser.parse_args()
    resolve_cluster_options(args)
    driver = build_driver()
    with (
        tempfile.TemporaryDirectory(prefix="tallybench-", dir=args.scratch) as scratch,
        ObjectServer(Path(scratch)) as server,
    ):
        port = delayed(int(server.environment["AWS_ENDPOINT_URL_S3"].rpartition(":")[2]), args.round_trip_ms / 1000)
        os.environ |= {**server.environment, "AWS_ENDPOINT_URL_S3": f"http://127.0.0.1:{port}"}
        beside = argparse.Namespace(**{**vars(args), "base_port": args.base_port + 2 * args.nodes})
        standby, place = Cluster(beside, driver, Path(scratch, "standby")), server.place()
        with (
            ledger_cluster(args, driver, Path(scratch, "primary"), args.ledger) as primary,
            standby.running("--nodes", args.nodes, "--partitions", args.partitions, *args.up),
        ):
            primary.cli("archive", "start", place)
            standby.cli("restore", place, "--follow")
            lines = [measure_lag(primary, standby), fail_over(primary, standby)]
    print("", *lines, sep="\n")


if __name__ == "__main__":
    main()
