"""See the README's known issues."""

from pathlib import Path

import pytest
from harness import Cluster
from servers import following
from small_tables import create_with, values


@pytest.mark.xfail(reason="a file is taken for a grown copy by its keys alone", raises=AssertionError, strict=False)
def test_a_new_file_brings_new_values_for_known_keys(cluster: Cluster, tmp_path: Path) -> None:
    table = create_with(cluster, v="int64")
    (tmp_path / "monday.csv").write_text("k,id,v\n1,1,10\n1,2,20\n")
    with following(cluster, table, tmp_path, "--if-changed=rotated", "--if-alike=copy") as follower:
        follower.until(lambda: values(cluster, table) == [10, 20])
        (tmp_path / "tuesday.csv").write_text("k,id,v\n1,1,11\n1,2,21\n1,3,31\n")
        follower.until(lambda: 31 in values(cluster, table))
    assert values(cluster, table) == [11, 21, 31]
