"""A backup or an archive holds one generation of a table whole, with the records of its files."""

import subprocess
import threading
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime, timedelta
from pathlib import Path

import pytest
from archives import now
from conftest import StartCluster
from harness import Cluster, eventually, tallyhost
from relay import relay

ROWS = 200
TILLS = {
    "columns": [{"name": name, "type": "int64"} for name in ("k", "generation", "_row", "_digest")],
    "partition_by": "k",
    "primary_key": ["k", "_row", "_digest"],
}


def file_of(folder: Path, generation: int) -> Path:
    file = folder / f"{generation}.csv"
    if not file.exists():
        file.write_text("k,generation\n" + "".join(f"{key},{generation}\n" for key in range(ROWS)))
    return file


def loaded(start_cluster: StartCluster, folder: Path, nodes: int = 1) -> Cluster:
    cluster = start_cluster(nodes=nodes, partitions=4)
    cluster.create_table("tills", TILLS)
    cluster.cli("load", "tills", file_of(folder, 0))
    return cluster


def replace(
    cluster: Cluster, table: str, file: Path, before_swap: Callable[[], object]
) -> subprocess.CompletedProcess[str]:
    """Acts when the stage is full."""
    acted = threading.Event()

    def admit(_method: str, path: str, _body: bytes) -> bool:
        if path.partition("?")[0].endswith("/swap") and not acted.is_set():
            before_swap()
            acted.set()
        return True

    with relay(cluster, admit) as url:
        done = tallyhost("load", table, "--replace", file, "--url", url, "--token", cluster.token, check=False)
    assert acted.is_set(), done.stderr
    return done


def whole_generation(cluster: Cluster, folder: Path) -> int:
    """Checks that the table has one generation and its record, takes writes, and can be replaced."""
    question = {"sql": "select generation, count(*) as n from tills group by generation"}
    (found,) = cluster.retrying("POST", "/v1/query", question).ok()["rows"]
    assert found["n"] == ROWS
    file = file_of(folder, found["generation"])
    assert [one["name"] for one in cluster.retrying("GET", "/v1/tables/tills/sources").ok()["sources"]] == [str(file)]
    assert "0 inserted" in cluster.cli("load", "tills", file).stdout
    assert cluster.status()["guarded_tables"] == []
    eventually(lambda: sum(one["rows"] for one in cluster.status()["partitions"]) == ROWS, "no hidden rows")
    assert cluster.insert("tills", [{"k": 1, "generation": -1}])["inserted"] == 1
    cluster.cli("load", "tills", "--replace", file_of(folder, -2))
    assert cluster.retrying("POST", "/v1/query", question).ok()["rows"] == [{"generation": -2, "n": ROWS}]
    return int(found["generation"])


def restored(start_cluster: StartCluster, partitions: int, *source: object) -> Cluster:
    cluster = start_cluster(nodes=1, partitions=partitions)
    cluster.cli("restore", *source)
    return cluster


@pytest.mark.parametrize("partitions", [4, 3])
def test_each_side_of_a_swap_is_restored_whole(start_cluster: StartCluster, tmp_path: Path, partitions: int) -> None:
    source, archive = loaded(start_cluster, tmp_path), tmp_path / "archive"
    source.cli("archive", "start", archive)
    times = [now()]

    def copy_the_stage() -> None:
        assert "Table tills is being replaced" in source.cli("status").stdout
        times.append(now())
        source.cli("backup", tmp_path / "staged")
        source.cli("archive", "stop")
        source.cli("archive", "start", tmp_path / "begun-with-a-stage")

    assert replace(source, "tills", file_of(tmp_path, 1), copy_the_stage).returncode == 0
    source.cli("backup", tmp_path / "swapped")
    source.cli("archive", "stop")
    copies = [(0, archive, "--to", moment) for moment in times]
    copies += [(0, tmp_path / "staged"), (1, tmp_path / "swapped"), (1, tmp_path / "begun-with-a-stage")]
    for generation, *copy in copies:
        target = restored(start_cluster, partitions, *copy)
        assert whole_generation(target, tmp_path) == generation, copy
        target.down()


def test_copies_that_race_swaps_hold_one_generation(start_cluster: StartCluster, tmp_path: Path) -> None:
    source = loaded(start_cluster, tmp_path, nodes=3)
    source.cli("archive", "start", archive := tmp_path / "archive")
    swapped, stop = [0], threading.Event()
    swaps_at: list[datetime] = []

    def keep_replacing() -> None:
        while not stop.is_set():
            file = file_of(tmp_path, swapped[-1] + 1)
            assert replace(source, "tills", file, lambda: swaps_at.append(datetime.now(UTC))).returncode == 0
            swapped.append(swapped[-1] + 1)

    copies = []
    with ThreadPoolExecutor(1) as pool:
        replacing = pool.submit(keep_replacing)
        try:
            for number in range(4):
                seen = len(swapped)
                eventually(lambda seen=seen: len(swapped) > seen or replacing.done(), "another swap")
                least = swapped[-1]
                source.cli("backup", backup := tmp_path / f"backup-{number}")
                copies.append((range(least, swapped[-1] + 2), backup))
        finally:
            stop.set()
        replacing.result()
    source.cli("archive", "stop")
    # A swap and the drop that follows it take some milliseconds.
    copies += [
        (range(1, 3), archive, "--to", (swaps_at[1] + timedelta(milliseconds=ms)).isoformat())
        for ms in (0, 2, 4, 7, 12, 25)
    ]
    for number, (generations, *copy) in enumerate(copies):
        target = restored(start_cluster, 4 + number % 2, *copy)
        assert whole_generation(target, tmp_path) in generations, copy
        target.down()


@pytest.mark.parametrize("partitions", [4, 3])
def test_a_restore_keeps_mirrors_and_closes_and_opens_nothing(
    start_cluster: StartCluster, tmp_path: Path, partitions: int
) -> None:
    source = loaded(start_cluster, tmp_path, nodes=3)
    source.cli("table", "purge", "tills")  # It waits for every replica.
    source.kill(2, 3)
    for node in (2, 3):
        source.wipe(node)
        source.start(node)
    eventually(lambda: source.cli("declare-lost", 2, 3, "--yes", check=False).returncode == 0, "the rescue")
    for table in ("later", "mirrored"):
        source.create_table(table, TILLS)
    identity = {"Tallyhost-Table-Id": source.retrying("GET", "/v1/tables/mirrored").headers["tallyhost-table-id"]}
    source.retrying("PUT", "/v1/tables/mirrored/mirror?source=orders", headers=identity).ok()
    guarded = [
        {"name": "mirrored", "being_replaced": False, "mirror": "orders", "closed": False},
        {"name": "tills", "being_replaced": False, "mirror": None, "closed": True},
    ]
    assert source.status()["guarded_tables"] == guarded
    source.cli("backup", tmp_path / "backup")
    restored(start_cluster, 4, tmp_path / "backup").cli("backup", tmp_path / "again")

    target = restored(start_cluster, partitions, tmp_path / "again")
    assert target.status()["guarded_tables"] == guarded
    shown = target.cli("status").stdout
    assert "Table mirrored is a mirror of orders" in shown and "since a rescue: tills." in shown
    assert target.retrying("POST", "/v1/tables/mirrored/rows", [{"k": 1, "generation": 0}]).json()["reason"] == "mirror"
    assert "--replace" in target.cli("load", "tills", file_of(tmp_path, 1), check=False).stderr
    assert f"{ROWS} inserted" in target.cli("load", "later", file_of(tmp_path, 1)).stdout
    target.cli("load", "tills", "--replace", file_of(tmp_path, 1))
    assert target.status()["guarded_tables"] == guarded[:1]
