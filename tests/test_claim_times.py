"""A file's claim lasts as long as its first row, however that row's time was corrected."""

import datetime
from collections.abc import Callable

import pytest
from harness import Cluster, eventually
from small_tables import create, stored
from test_source_claims import OLD_RELEASE, change
from test_sources import post, schema

TIMED = {**schema(), "columns": [*schema()["columns"], {"name": "at", "type": "timestamp"}], "order_by": "at"}


@pytest.mark.parametrize("rule", ["update", "replace"])
@pytest.mark.parametrize("how", ["alone", "second", "unclaimed"])
def test_a_claim_lasts_however_the_time_of_its_row_was_corrected(
    start_cluster: Callable[..., Cluster], rule: str, how: str
) -> None:
    cluster = start_cluster(nodes=1, limits={"expire_rows_interval": "200ms"})
    table, today = create(cluster, TIMED), datetime.datetime.now(datetime.UTC).date().isoformat()
    start = f"k,item,at\n1,coffee,2020-01-01\n1,coffee,{today}\n"
    post(cluster, table, start, OLD_RELEASE if how == "unclaimed" else "").ok()
    first = next(row for row in stored(cluster, table) if row["_row"] == 1)
    changes = [{**first, "item": "latte"}] * (how == "second") + [{**first, "item": "latte", "at": today}]
    cluster.retrying("POST", f"/v1/tables/{table}/rows?on_conflict={rule}", changes).ok()
    post(cluster, table, f"{start}1,tea,{today}\n", "?on_conflict=skip").ok()
    change(cluster, table, 3, "update")
    post(cluster, table, "k,item,at\n1,old,2020-01-01\n").ok()  # It shows when the expiry has run.
    cluster.create_table(table, {**TIMED, "retention_s": 7 * 86400})
    eventually(lambda: len(stored(cluster, table)) == 3, "the expiry")
    other = post(cluster, table, f"{start}1,cake,{today}\n", "?on_conflict=skip")
    assert other.status == 409, other.body
