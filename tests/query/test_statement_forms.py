"""What the files of statements cannot hold: a table with a time, unseen characters, and typed parameters."""

from decimal import Decimal

import psycopg
import pytest
from harness import Cluster
from pg_shop import create_payments
from sql_questions import ask


@pytest.fixture(scope="module")
def shop(cluster: Cluster) -> Cluster:
    create_payments(cluster)
    return cluster


def values(cluster: Cluster, sql: str) -> list[object]:
    return [cell for row in ask(cluster, sql).ok()["rows"] for cell in row.values()]


@pytest.mark.parametrize(
    "rest",
    [
        "from payments where exists (select 1 from (values (0), (1)) v (cap) where id > cap)",
        "from payments join (values (0), (1)) v (cap) on id > cap and (id > 9) = (cap = 1)",
        ", count(*) over () > 0 as any from payments",
    ],
)
def test_a_limit_without_an_order_gives_the_latest_rows(shop: Cluster, rest: str) -> None:
    assert [row["id"] for row in ask(shop, f"select id {rest} limit 2").ok()["rows"]] == [2**63 - 1, 3]


def test_the_spaces_of_unicode_are_spaces(shop: Cluster) -> None:
    assert values(shop, "\ufeffselect count(*), 'a\u00a0b' from\u00a0payments where\u2003id < 3\u3000") == [
        2,
        "a\u00a0b",
    ]


def test_a_decimal_parameter_with_an_exponent_is_exact(shop: Cluster) -> None:
    with psycopg.connect(shop.pg_url(), user="admin", password=shop.token, autocommit=True) as connection:
        given = [Decimal("1E-8"), Decimal("9.22337203685477580E+18")]
        rows = connection.execute("select id * %t from payments where id > %t", given).fetchall()
        listed = connection.execute("select count(*) from payments where id = any(%t)", [given]).fetchall()
    assert rows == [(Decimal(2**63 - 1).scaleb(-8),)]
    assert listed == [(0,)]


def test_the_first_groups_by_an_extreme_of_quotients_are_in_its_exact_order(shop: Cluster) -> None:
    by = "max((1800000000000000000 + id) / sign(id))"
    assert values(shop, f"select id from payments where id < 9 group by id order by {by} desc limit 1") == [5]


def test_a_percentile_of_quotients_is_exact(shop: Cluster) -> None:
    value = "percentile_disc(1) within group (order by (1800000000000000000 + id) / sign(id))"
    assert values(shop, f"select {value}::bigint from payments where id < 9") == [1800000000000000005]


def test_case_guards_a_division_in_a_subquery(shop: Cluster) -> None:
    share = "case when qty <> 0 then (select sum(n / qty) from (values (1), (2)) v (n)) end"
    assert values(shop, f"select {share} from payments where id in (1, 4) order by id") == [3, None]


def test_a_subquery_of_constants_that_no_row_needs_may_divide_by_zero(shop: Cluster) -> None:
    total = "case when qty > 1000000 then (select sum(1 / n) from (values (0), (2)) v (n)) end"
    assert values(shop, f"select {total} from payments where id = 1") == [None]
