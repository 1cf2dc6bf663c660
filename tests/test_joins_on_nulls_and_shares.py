"""A wrong join is refused also if it counts only rows with a null, or pairs whose amounts are in some ratio."""

import json

import pytest
from harness import Cluster, tallyhost
from test_right_services import stage, write_service
from test_slips import table

INPUTS = "Rows<card, shop, amount, land> pay, Rows<shop_id, kind> shops"
CONDITIONS = {"any": "true", "not_null": "l", "null": "!l", "over_half": "a < at->second && 2 * a > at->second"}


def join(condition: str) -> str:
    body = f"""std::map<int64_t, int64_t> limits;
        for (auto [id, limit] : shops) limits[id] = limit;
        for (auto [c, s, a, l] : pay) if (auto at = limits.find(s); at != limits.end() && {condition}) out.n += 1;"""
    return stage(inputs=INPUTS, body=body)


@pytest.fixture(scope="module")
def served(cluster: Cluster, tmp_path_factory: pytest.TempPathFactory) -> Cluster:
    folder = write_service(tmp_path_factory.mktemp("nulls"), {name: join(test) for name, test in CONDITIONS.items()})
    tallyhost("build", folder, "--output", folder / "s.wasm")
    cluster.create_table("pay", json.loads((folder / "tables" / "pay.json").read_text()))
    cluster.create_table("shops", table(["id"], id="int64", kind="int64"))
    lands = [None, "DE"]
    cluster.insert("pay", ({"card": 1000 + n, "shop": n // 2, "amount": 70, "land": lands[n % 2]} for n in range(200)))
    cluster.insert("shops", ({"id": n, "kind": 100} for n in range(100)))
    cluster.deploy("s", folder / "s.wasm")
    return cluster


@pytest.mark.parametrize("route", CONDITIONS)
def test_a_wrong_join_of_nulls_or_shares_is_refused(served: Cluster, route: str) -> None:
    reply = served.call(f"s/{route}", {})
    assert b"wrong_join" in reply.body, reply.body
