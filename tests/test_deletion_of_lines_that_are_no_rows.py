"""A line that `load` does not take for a row deletes none."""

from pathlib import Path

import pytest
from harness import Cluster
from small_tables import create


@pytest.mark.parametrize(
    "last",
    [
        pytest.param("", id="none"),
        pytest.param('"",""\n', id="blank"),
        pytest.param(",3\n", id="totals"),
    ],
)
def test_a_line_that_is_no_row_deletes_none(cluster: Cluster, tmp_path: Path, last: str) -> None:
    columns = [{"name": "campaign", "type": "string"}, {"name": "clicks", "type": "int64"}]
    table = create(cluster, {"columns": columns, "partition_by": "campaign", "primary_key": ["campaign"]})
    cluster.insert(table, [{"campaign": name, "clicks": n} for name, n in (("a", 1), ("b", 2), ("", 700))])
    (tmp_path / "ended.csv").write_text('"campaign","clicks"\n"a","1"\n"b","2"\n' + last)
    cluster.cli("table", "delete", table, "--rows", tmp_path / "ended.csv", check=False)
    assert cluster.retrying("GET", f"/v1/tables/{table}/rows?key=").ok()["rows"] == [{"campaign": "", "clicks": 700}]
