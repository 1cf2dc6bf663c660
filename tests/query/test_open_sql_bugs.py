"""A query gets DuckDB's answer or a 400. See the README's known issues."""

import pytest
from harness import Cluster
from small_tables import create_with

QUERIES = {
    "alias_hides_a_column": ("select -v as v from $ group by -v order by -v limit 1", -300),
    "date_beside_a_time": ("select count(*) as v from $ where ts::date >= '2026-03-01 09:30:00'", 2),
    "quoted_numbers": ("select sum(least(v, '100', '25')) as v from $", 50),
    "alias_in_another_case": ('select v, -v as x, v as "X" from $ group by v order by "X" desc limit 1', 300),
}


@pytest.mark.xfail(reason="names and quoted constants are bound wrongly", raises=AssertionError, strict=True)
@pytest.mark.parametrize("name", QUERIES)
def test_a_query_is_exact_or_refused(cluster: Cluster, name: str) -> None:
    table = create_with(cluster, v="int64", ts="timestamp")
    cluster.insert(table, ({"k": 1, "id": v, "v": v, "ts": "2026-03-01T12:00:00Z"} for v in (200, 300)))
    sql, right = QUERIES[name]
    answer = cluster.retrying("POST", "/v1/query", {"sql": sql.replace("$", table)})
    assert answer.status == 400 or answer.ok()["rows"][0]["v"] == right
