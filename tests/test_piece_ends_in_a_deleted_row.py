"""The later pieces of a file are checked before its claim moves, whichever row of the first has been deleted."""

from pathlib import Path

import pytest
from harness import Cluster
from small_tables import create, refusal, stored
from test_source_claims import OLD_RELEASE, change, long_file
from test_sources import post, schema

GONE = [2000, 2097]


@pytest.mark.parametrize("gone", GONE)
def test_a_fork_is_seen_behind_a_piece_that_ends_in_a_deleted_row(cluster: Cluster, tmp_path: Path, gone: int) -> None:
    table = create(cluster, schema())
    post(cluster, table, long_file(tmp_path / "a.csv", 2200).read_text(), OLD_RELEASE).ok()
    change(cluster, table, 2150, "update")
    change(cluster, table, gone, "delete")
    assert "--source=NAME" in refusal(cluster, table, long_file(tmp_path / "b.csv", 2300, other_from=2150))


@pytest.mark.parametrize("gone", GONE)
def test_a_refused_file_leaves_the_claim_though_a_row_has_gone(cluster: Cluster, tmp_path: Path, gone: int) -> None:
    table, first = create(cluster, schema()), long_file(tmp_path / "a.csv", 2200)
    cluster.cli("load", table, first)
    change(cluster, table, 2150, "update")
    change(cluster, table, gone, "delete")
    refusal(cluster, table, long_file(tmp_path / "grown.csv", 2300))
    cluster.cli("table", "delete", table, "--rows", first, check=False)
    assert len(stored(cluster, table)) == 0
