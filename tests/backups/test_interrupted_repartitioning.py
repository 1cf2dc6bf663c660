"""A restore into another number of partitions that is run again goes on only from the very same steps."""

import random
import subprocess
from pathlib import Path

from conftest import StartCluster
from harness import TALLYHOST, eventually

ROWS = 40_000
TYPES = {"shop": "string", "id": "int64", "body": "string"}
TICKETS = {
    "columns": [{"name": name, "type": kind} for name, kind in TYPES.items()],
    "partition_by": "shop",
    "primary_key": ["shop", "id"],
    "order_by": "id",
}


def test_runs_that_are_cut_short_lose_no_row(start_cluster: StartCluster, tmp_path: Path) -> None:
    """There are more shops than a shared dictionary takes, so the order in which they are met decides a row's size."""
    old, draw = start_cluster(nodes=1, partitions=4), random.Random(1)
    old.create_table("tickets", TICKETS)
    old.cli("archive", "start", tmp_path / "archive")
    for first in range(0, ROWS, 1000):
        shops = (f"shop-{draw.randrange(300):07}" for _ in range(1000))
        old.insert(
            "tickets", [{"shop": s, "id": n, "body": draw.randbytes(500).hex()} for n, s in enumerate(shops, first)]
        )
    old.cli("archive", "stop")

    new = start_cluster(nodes=1, partitions=2)
    command = [TALLYHOST, "restore", tmp_path / "archive", "--dir", new.dir]
    for rows in range(ROWS // 8, ROWS * 3 // 4, ROWS // 8):
        with subprocess.Popen(command, stdout=subprocess.DEVNULL) as run:

            def has_come_far(rows: int = rows) -> bool:
                return run.poll() is not None or sum(one["rows"] for one in new.status()["partitions"]) >= rows

            try:
                eventually(has_come_far, "the restore to go on")
            finally:
                run.kill()
        assert run.returncode <= 0
    new.cli("restore", tmp_path / "archive")
    query = {"sql": "select count(*) as n, sum(id) as ids from tickets"}
    assert new.retrying("POST", "/v1/query", query).ok()["rows"] == [{"n": ROWS, "ids": sum(range(ROWS))}]
