"""The follower, its source and nodes are killed and paused at random, and the table must end equal to the source."""

import contextlib
from pathlib import Path
from typing import Any

import pytest
from conftest import StartCluster
from feeds import MOVING, NUMBERED, FolderFeed, KafkaFeed, PostgresFeed, run_under_faults
from servers import Kafka, Postgres

# bench/follow runs the same at 20,000 changes a second, for as many rounds as it is told.
SEED, RATE, ROUNDS, IDS = 1, 1000, 1, 2000
SCHEMAS = pytest.mark.parametrize("schema", [MOVING, NUMBERED], ids=["with a key", "without"])


def test_postgres(start_cluster: StartCluster) -> None:
    with contextlib.closing(Postgres()) as server:
        run_under_faults(start_cluster(), PostgresFeed(server, "t", SEED, IDS), SEED, RATE, ROUNDS)


@SCHEMAS
def test_kafka(start_cluster: StartCluster, schema: dict[str, Any]) -> None:
    with contextlib.closing(Kafka()) as server:
        run_under_faults(start_cluster(), KafkaFeed(server, "t", SEED, IDS, schema, 16), SEED + 1, RATE, ROUNDS)


@SCHEMAS
def test_a_folder(start_cluster: StartCluster, tmp_path: Path, schema: dict[str, Any]) -> None:
    run_under_faults(start_cluster(), FolderFeed(tmp_path / "in", "t", SEED, IDS, schema), SEED + 2, RATE, ROUNDS)
