"""Open bugs of `load`. Each has a file in journal/bugs."""

from pathlib import Path

import pytest
from harness import Cluster
from small_tables import create
from tills import write

pytestmark = pytest.mark.xfail(reason="an open bug", raises=AssertionError, strict=True)
IGNORE = "--unknown-columns=ignore"


def test_a_value_may_be_the_name_of_a_column(cluster: Cluster, tmp_path: Path) -> None:
    columns = [{"name": "email", "type": "string"}]
    table = create(cluster, {"columns": columns, "partition_by": "email", "primary_key": ["email"]})
    file = write(tmp_path / "a.csv", "email,channel\na@x.org,phone\nb@x.org,email\n")
    assert cluster.cli("load", table, file, IGNORE, check=False).returncode == 0


def test_a_row_may_have_the_names_in_another_order(cluster: Cluster, tmp_path: Path) -> None:
    columns = [{"name": "r", "type": "string"}, *({"name": name, "type": "int64"} for name in "12")]
    table = create(cluster, {"columns": columns, "partition_by": "r", "primary_key": ["r"]})
    assert cluster.cli("load", table, write(tmp_path / "a.csv", "r,1,2\nR,2,1\n"), check=False).returncode == 0
