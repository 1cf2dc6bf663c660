"""Numbers at the edges of what a float can tell apart."""

import pytest
from harness import Cluster
from small_tables import create_with
from sql_questions import ask


@pytest.mark.parametrize("score", ["avg(v)", "coalesce(sum(v), 0) / count(*)", "sum(id)::float8 / count(*)"])
def test_a_limit_does_not_change_the_order_of_quotients_that_round_alike(cluster: Cluster, score: str) -> None:
    table = create_with(cluster, v="int64")
    numbers = range(2**60, 2**60 + 10)
    cluster.insert(table, ({"k": 1, "id": number, "v": number} for number in numbers))
    sql = f"select id from {table} group by id order by {score} desc, id"
    whole = ask(cluster, sql).ok()["rows"]
    assert [row["id"] for row in whole] == list(reversed(numbers))
    assert ask(cluster, f"{sql} limit 3").ok()["rows"] == whole[:3]
