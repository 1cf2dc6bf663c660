"""A file of keys whose writer has not finished its last line deletes no row that nobody named."""

from pathlib import Path

import pytest
from harness import Cluster
from small_tables import create_with, values


@pytest.mark.parametrize("finished", [True, False])
def test_half_a_line_of_keys_deletes_no_other_row(cluster: Cluster, tmp_path: Path, finished: bool) -> None:
    table = create_with(cluster)
    cluster.insert(table, [{"k": 1, "id": number} for number in (12, 1251, 1252)])
    path = tmp_path / "closed.csv"
    with path.open("w") as writer:
        writer.write("k,id\n1,1251\n1,12" + ("52\n" if finished else ""))
        writer.flush()
        assert cluster.cli("load", table, path, check=False).returncode == (0 if finished else 1)
        cluster.cli("table", "delete", table, "--rows", path, check=False)
    assert 12 in values(cluster, table, "id")
