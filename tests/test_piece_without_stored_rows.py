"""The later pieces of a file are checked before its claim moves, also behind a piece whose rows have all gone."""

from pathlib import Path

import pytest
from harness import Cluster
from small_tables import create, refusal, stored
from test_source_claims import change, long_file
from test_sources import schema


@pytest.mark.parametrize("last_gone", [4000, 4300])
def test_a_refused_file_leaves_the_claim_though_a_piece_has_gone(
    cluster: Cluster, tmp_path: Path, last_gone: int
) -> None:
    """The second piece has the rows 2,098 to 4,194."""
    table, first = create(cluster, schema()), long_file(tmp_path / "a.csv", 4500)
    cluster.cli("load", table, first)
    change(cluster, table, 4400, "update")
    gone = [row for row in stored(cluster, table) if 2000 < row["_row"] <= last_gone]
    cluster.retrying("POST", f"/v1/tables/{table}/deletions", gone).ok()
    before = len(stored(cluster, table))
    refusal(cluster, table, long_file(tmp_path / "grown.csv", 4600))
    after = len(stored(cluster, table))
    cluster.cli("table", "delete", table, "--rows", first, check=False)
    assert (after, len(stored(cluster, table))) == (before, 0)


def test_a_file_grows_though_a_piece_has_gone(cluster: Cluster, tmp_path: Path) -> None:
    table = create(cluster, schema())
    cluster.cli("load", table, long_file(tmp_path / "a.csv", 4500))
    gone = [row for row in stored(cluster, table) if 2000 < row["_row"] <= 4300]
    cluster.retrying("POST", f"/v1/tables/{table}/deletions", gone).ok()
    cluster.cli("load", table, long_file(tmp_path / "grown.csv", 4600))
    assert sorted(row["_row"] for row in stored(cluster, table)) == list(range(1, 4601))
