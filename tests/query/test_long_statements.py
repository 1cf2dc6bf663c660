"""A statement is answered up to the sizes that the manual gives."""

import uuid

import pytest
from harness import Cluster
from sql_questions import ask


@pytest.fixture(scope="module")
def orders(cluster: Cluster) -> Cluster:
    columns = [{"name": "id", "type": "int64"}, {"name": "shop", "type": "int64"}, {"name": "ref", "type": "string"}]
    cluster.create_table("orders", {"columns": columns, "partition_by": "id", "order_by": "id", "primary_key": ["id"]})
    cluster.insert("orders", ({"id": n, "shop": n, "ref": str(uuid.UUID(int=n))} for n in (1, 24_000, 139_000, 10**6)))
    return cluster


def count_where(cluster: Cluster, condition: str) -> int:
    return ask(cluster, f"select count(*) as n from orders where {condition}").ok()["rows"][0]["n"]


def test_a_list_may_fill_the_body(orders: Cluster) -> None:
    references = ",".join(f"'{uuid.UUID(int=n)}'" for n in range(25_000))
    assert count_where(orders, f"ref in ({references})") == 2
    numbers = ",".join(map(str, range(140_000)))
    assert count_where(orders, f"id in ({numbers})") == 3
    assert count_where(orders, f"shop in ({numbers})") == 3
    assert count_where(orders, f"shop + 0 not in ({numbers})") == 1


def test_comparisons_may_fill_the_statement(orders: Cluster) -> None:
    assert count_where(orders, " or ".join(f"id={n}" for n in range(400))) == 1
    assert count_where(orders, " and ".join(f"{n}<>shop" for n in range(-200, 200))) == 3
    mixed = " or ".join(f"ref='{uuid.UUID(int=n)}' or shop={n + 23_900}.0" for n in range(200))
    assert count_where(orders, f"{mixed} or id>139000") == 3
    assert count_where(orders, f"not ({mixed})") == 2
    assert count_where(orders, f"not ({mixed} or id=null)") == 0


def test_a_long_chain_may_have_a_comparison_that_is_a_key(orders: Cluster) -> None:
    def counts(key: str, having: str) -> list[int]:
        answer = ask(orders, f"select count(*) as n from orders group by {key} having {having} order by n")
        return [row["n"] for row in answer.ok()["rows"]]

    never = " or ".join(f"count(*)={n}" for n in range(900, 1300))
    always = " and ".join(f"sum(shop)<>{n}" for n in range(900, 1200))
    assert counts("id=1", f"{never} or n=3") == [3]
    assert counts("id=1", f"id=1 or {never}") == [1]
    assert counts("id<>1", f"{always} and id<>1") == [3]
    ids = " or ".join(f"id={n}" for n in range(200))
    assert counts(ids, ids) == [1]
    assert counts(f"not ({ids})", f"not ({ids})") == [3]
    assert counts("(id=1 or shop=900)", f"(id=1 or shop=900) or {never}") == [1]
    assert counts("(id<>1 and shop<900000)", f"(id<>1 and shop<900000) and {always}") == [2]
    assert counts(ids, f"({ids}) or count(*)>900") == [1]
    refused = ask(orders, f"select count(*) from orders group by id=1 having id=2 or {never}")
    assert "must be in GROUP BY" in refused.json()["detail"]
