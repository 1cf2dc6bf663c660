"""What a name or a quoted constant means, where it could mean two things."""

import pytest
from harness import Cluster
from sql_questions import Twins, ask


@pytest.fixture(scope="module")
def twins(cluster: Cluster) -> Twins:
    return Twins(cluster, "t", seed=1, rows=500)


@pytest.mark.parametrize(
    "sql",
    [
        "select -shop as shop from t group by -shop order by -shop limit 3",
        "select floor(id / 100) as id, count(*) from t group by 1 order by floor(id / 100) desc limit 2",
        "select distinct -shop as shop from t order by -shop limit 3",
        "select count(*) from t where ts::date >= '2026-01-10 09:30:00'",
        "select count(*) from t where ts::date in ('2026-01-10 09:30:00', '2026-01-12T23:00:00-05:00')",
        "select count(*) from t where ts::date between '2026-01-10T00:00:00-05:00' and '2026-01-31T00:00:00-05:00'",
        "select count(*), date '2026-01-05 23:00:00-05' from t",
        "select time_bucket(interval '5 hours', ts::date) from t group by 1 order by 1",
        "select sum(least(amount, '100', '25')) from t",
        "select min(greatest(ts, '2026-04-01 18:00:00', '2026-04-01T09:00:00')) from t",
        "select sum(case when flag then amount when score > 50 then '100' else '25' end) from t",
    ],
)
def test_it_means_what_it_does_in_duckdb(twins: Twins, sql: str) -> None:
    assert twins.compare(sql) == "rows"


@pytest.mark.parametrize("rest", ["between '2026-01-10 09:30:00' and ts", "in ('2026-01-10 09:30:00', ts)"])
def test_a_quoted_time_beside_a_date_and_a_time_is_a_time(twins: Twins, rest: str) -> None:
    assert twins.compare(f"select count(*) from t where ts::date {rest}") == "rows"


@pytest.mark.parametrize("rest", ["-shop as shop from t group by 1", "sum(shop) as shop from t group by account"])
def test_an_order_takes_the_alias_if_the_groups_lack_the_column(twins: Twins, rest: str) -> None:
    by_alias = ask(twins.cluster, f"select {rest} order by shop desc").ok()
    assert ask(twins.cluster, f"select {rest} order by 1 - shop").ok() == by_alias


@pytest.mark.parametrize(
    ("sql", "cause"),
    [
        ('select count(*) as n, sum(amount) as "N" from t group by shop order by "N"', "fits two aliases"),
        ("select shop, count(*) from t group by shop order by -2", "without a sign"),
        ("select shop, count(*) from t group by shop order by +2 desc", "without a sign"),
        ("select count(*) from t group by -1", "without a sign"),
        ("select distinct -shop as shop from t order by shop + 0", "must be in GROUP BY"),
    ],
)
def test_what_has_no_clear_meaning_is_refused(twins: Twins, sql: str, cause: str) -> None:
    answer = ask(twins.cluster, sql)
    assert answer.status == 400
    assert cause in answer.json()["detail"]
