"""Whatever reads a table while it is swapped gets one generation whole, and never an older one than was seen."""

import csv
import threading
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from conftest import StartCluster
from harness import ROOT, Cluster, tallyhost
from stages import ROWS, Table

SWAPS = 25
PATIENT = {"Tallyhost-Deadline-Ms": "10000"}


def only_generation(counts: list[dict[str, Any]]) -> int:
    [seen] = counts
    assert seen["rows"] == ROWS
    return int(seen["generation"])


def readers(table: Table) -> list[Callable[[int], int]]:
    """Each asks a node once, with no retry, and gives the generation."""

    def ask(node: int, path: str, body: Any = None) -> Any:
        return table.cluster.request("GET" if body is None else "POST", path, body, headers=PATIENT, node=node).ok()

    return [
        lambda node: only_generation(ask(node, "/v1/query", table.query())["rows"]),
        lambda node: only_generation(ask(node, "/services/generations/join", {})),
        lambda node: only_generation(ask(node, "/services/generations/via", {})),
        lambda node: only_generation(ask(node, "/services/generations/rounds", {})),
        lambda node: int(ask(node, f"{table.path}/rows?key={node}")["rows"][0]["generation"]),
    ]


def exported_generations(cluster: Cluster, folder: Path) -> list[int] | None:
    if cluster.cli("export", "t", folder, "--format=csv", check=False).returncode != 0:
        return None
    texts = [path.read_text().splitlines() for path in folder.rglob("*.csv")]
    return [int(row["generation"]) for lines in texts for row in csv.DictReader(lines)]


def test_no_read_fails_or_mixes_generations(start_cluster: StartCluster, tmp_path: Path) -> None:
    (tmp_path / "service").mkdir()
    (tmp_path / "service/service.cc").write_text((ROOT / "tests/services/generations.cc").read_text())
    tallyhost("build", tmp_path / "service", "--output", tmp_path / "service.wasm")
    cluster = start_cluster(gateways=1)
    table, _ = Table(cluster, "t"), Table(cluster, "other")
    cluster.deploy("generations", tmp_path / "service.wasm")
    cluster.await_healthy()
    stop, seen = threading.Event(), {0}

    def keep_reading(read: Callable[[int], int]) -> int:
        reads = 0
        while not stop.is_set():
            least = max(seen.copy())
            generation = read(1 + reads % 4)
            assert generation >= least
            seen.add(generation)
            reads += 1
        return reads

    def keep_exporting() -> int:
        """An export that loses its table fails, and says so."""
        exports = 0
        while not stop.is_set():
            generations = exported_generations(cluster, tmp_path / f"export-{(exports := exports + 1)}")
            assert generations is None or generations == generations[:1] * ROWS != []
        return exports

    with ThreadPoolExecutor(8) as pool:
        running = [pool.submit(keep_reading, read) for read in readers(table)] + [pool.submit(keep_exporting)]
        try:
            for generation in range(1, SWAPS + 1):
                table.stage(generation).swap().ok()
                seen.add(generation)
        finally:
            stop.set()
        assert all(each.result() > 0 for each in running)
    assert exported_generations(cluster, tmp_path / "last") == [SWAPS] * ROWS
