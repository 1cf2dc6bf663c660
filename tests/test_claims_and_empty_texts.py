"""A grown file that is refused leaves the claim, whatever value it conflicts in."""

import pytest
from harness import Cluster
from small_tables import create, stored
from test_sources import delete, post, schema


@pytest.mark.parametrize("note", ["hot", ""])
def test_a_grown_file_that_conflicts_in_an_empty_text_leaves_the_claim(cluster: Cluster, note: str) -> None:
    table, text = create(cluster, schema("note")), "k,item,note\n1,coffee,black\n1,tea,\n"
    post(cluster, table, text).ok()
    row = next(row for row in stored(cluster, table) if row["_row"] == 2)
    cluster.retrying("POST", f"/v1/tables/{table}/rows?on_conflict=update", [{**row, "note": note}]).ok()
    assert post(cluster, table, text + "1,bun,old\n").json()["reason"] == "row_conflict"
    assert delete(cluster, table, text).ok() == {"deleted": 2}
