"""A line that `load` takes for a row is one for a deletion too."""

import pytest
from harness import Cluster
from small_tables import create
from test_sources import delete, post


@pytest.mark.parametrize("line", [pytest.param('"",""', id="quoted"), pytest.param('"",', id="bare")])
def test_a_file_deletes_the_empty_row_that_it_loaded(cluster: Cluster, line: str) -> None:
    columns = [{"name": name, "type": "string"} for name in ("k", "v")]
    table = create(cluster, {"columns": columns, "partition_by": "k", "primary_key": ["k"]})
    assert post(cluster, table, f"k,v\n{line}\n").ok()["inserted"] == 1
    assert delete(cluster, table, f"k,v\n{line}\n").ok() == {"deleted": 1}
