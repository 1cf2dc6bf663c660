"""In a table in which no row was ever changed, the gaps of one file do not keep another from growing."""

import datetime
from collections.abc import Callable

import pytest
from harness import Cluster, eventually
from small_tables import create, stored
from test_sources import post, schema

ANY_GAP = pytest.mark.xfail(reason="a row after a gap counts as changed", raises=AssertionError, strict=True)


@pytest.mark.parametrize("expired", [2, pytest.param(3, marks=ANY_GAP)])
def test_a_file_grows_though_another_has_lost_rows(start_cluster: Callable[..., Cluster], expired: int) -> None:
    cluster = start_cluster(nodes=1, limits={"expire_rows_interval": "1s"})
    columns = [*schema()["columns"], {"name": "at", "type": "timestamp"}]
    table = create(cluster, {**schema(), "columns": columns, "order_by": "at", "retention_s": 86400})
    now = datetime.datetime.now(datetime.UTC)

    def file(name: str, rows: int, old: int) -> str:
        times = (now - datetime.timedelta(days=5 * (row < old)) for row in range(rows))
        return "k,item,at\n" + "".join(f"1,{name},{time.isoformat()}\n" for time in times)

    post(cluster, table, file("tea", 3, 1)).ok()
    post(cluster, table, file("bun", 4, expired)).ok()
    eventually(lambda: len(stored(cluster, table)) == 6 - expired, "the old rows to expire")
    post(cluster, table, file("tea", 4, 1)).ok()
