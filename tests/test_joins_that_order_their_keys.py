"""A wrong join is refused also if it compares the partition keys of its two sides."""

import json

import pytest
from harness import Cluster, tallyhost
from test_right_services import write_service
from test_slips import table
from test_unseen_slips import join

JOINS = {
    "any": join("t[k] = id", "out.n += t.count(s)"),
    "lower": join("t[k] = id", "if (t.count(s) && t[s] < c) out.n += 1"),
    "higher": join("t[k] = id", "if (t.count(s) && t[s] > c) out.n += 1"),
    "coded": join("if (k == 5411) t[id] = 1", "if (t.count(s) && s < c) out.n += 1"),
    "coded_higher": join("if (k == 5411) t[id] = 1", "if (t.count(s) && s > c) out.n += 1"),
    "next": join("t[id] = k", "out.n += t.count(c + 1)"),
}


@pytest.fixture(scope="module")
def served(cluster: Cluster, tmp_path_factory: pytest.TempPathFactory) -> Cluster:
    folder = write_service(tmp_path_factory.mktemp("ordered"), JOINS)
    tallyhost("build", folder, "--output", folder / "s.wasm")
    cluster.create_table("pay", json.loads((folder / "tables" / "pay.json").read_text()))
    cluster.create_table("shops", table(["id"], id="int64", kind="int64"))
    cluster.insert("pay", ({"card": n, "shop": n - 1, "amount": 1} for n in range(1, 101)))
    cluster.insert("shops", ({"id": n, "kind": n} for n in range(102)))
    cluster.deploy("s", folder / "s.wasm")
    return cluster


MISSED = pytest.mark.xfail(
    reason="in rows with codes, the keys of one table lie below those of the other", raises=AssertionError, strict=True
)


@pytest.mark.parametrize("route", [pytest.param(name, marks=MISSED) if "coded" in name else name for name in JOINS])
def test_a_wrong_join_that_compares_the_keys_of_both_sides_is_refused(served: Cluster, route: str) -> None:
    reply = served.call(f"s/{route}", {})
    assert b"wrong_join" in reply.body
