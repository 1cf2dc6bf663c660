"""An upgrade starts no copy of a Delta table, which would bring back the rows that were deleted before level 4."""

from pathlib import Path

import pyarrow as pa
from conftest import StartCluster
from deltalake import write_deltalake
from test_old_feeds import Upgraded


def test_a_mirror_with_a_widened_column_is_not_copied(start_cluster: StartCluster, tmp_path: Path) -> None:
    old, lake = Upgraded(start_cluster, tmp_path), tmp_path / "lake"

    def append(key: int) -> None:
        write_deltalake(lake, pa.table({"id": [key], "visits": [1]}), mode="append")
        old.cli("load", "guests", str(lake))
        assert old.rows("guests", key)

    old.create("guests", ["id"], id="int64", visits="int32")
    append(1)
    old.ask("POST", "guests/deletions", [{"id": 1}])
    old.create("guests", ["id"], id="int64", visits="int64")
    append(2)
    old.finish()
    append(3)
    append(4)
    assert old.rows("guests", 1) == []
