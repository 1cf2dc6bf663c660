"""What the catalog keeps its users from doing by mistake."""

from pathlib import Path

import pytest
from conftest import StartCluster
from harness import tallyhost

LAST_BALANCE = """
#include <tallyhost/service.h>
using namespace tallyhost;
constexpr PartitionColumn<"balances.account", std::int64_t> account;
constexpr Column<"balances.amount", std::int64_t> amount;
struct Last {
  using Args = NoArgs;
  struct Partial { Sum<> total; TH_FIELDS(total) };
  static Plan handle(const Request&, const Args&) { return scan(); }
  static void key(Group<account, amount> rows, Partial& out) {
    std::int64_t last = 0;
    for (auto [value] : rows) last = value;
    out.total.add(last);
  }
  static Response reduce(const Args&, const Partial& all) { return json(all.total); }
};
TH_ROUTE("POST /last", Last);
"""


@pytest.mark.parametrize("has_twin", [False, True])
def test_a_table_made_again_in_another_order_changes_no_answer(
    start_cluster: StartCluster, tmp_path: Path, has_twin: bool
) -> None:
    cluster = start_cluster(nodes=1, replicas=1, partitions=1)

    def make_table(order_by: str) -> None:
        columns = [{"name": name, "type": "int64"} for name in ("account", "at", "amount")]
        keys = {"partition_by": "account", "order_by": order_by, "primary_key": ["account", "at"]}
        cluster.create_table("balances", {"columns": columns, **keys})
        cluster.insert("balances", [{"account": 1, "at": 1, "amount": 500}, {"account": 1, "at": 2, "amount": 7}])

    make_table("at")
    (tmp_path / "app.cc").write_text(LAST_BALANCE)
    tallyhost("build", tmp_path, "--output", tmp_path / "app.wasm")
    cluster.deploy("app", tmp_path / "app.wasm")
    cluster.retrying("DELETE", "/v1/tables/balances").ok()
    make_table("amount")
    if has_twin:
        cluster.deploy("staging", tmp_path / "app.wasm")
    answer = cluster.call("app/last", {})
    assert answer.status != 200 or answer.json() == 7
    assert "deploy the service again" in answer.json()["detail"]

    cluster.retrying("DELETE", "/v1/tables/balances").ok()
    make_table("at")
    assert cluster.call("app/last", {}).ok() == 7

    cluster.retrying("DELETE", "/v1/tables/balances").ok()
    make_table("amount")
    cluster.deploy("app", tmp_path / "app.wasm")
    assert cluster.call("app/last", {}).ok() == 500
    cluster.cli("service", "rollback", "app", 1)
    assert "deploy the service again" in cluster.call("app/last", {}).json()["detail"]


def test_a_key_that_is_made_again_as_text_is_another_order(start_cluster: StartCluster, tmp_path: Path) -> None:
    cluster = start_cluster(nodes=1, replicas=1, partitions=1)

    def make_table(kind: str, first: object, last: object) -> None:
        columns = [{"name": name, "type": kind if name == "at" else "int64"} for name in ("account", "at", "amount")]
        cluster.create_table(
            "balances", {"columns": columns, "partition_by": "account", "primary_key": ["account", "at"]}
        )
        cluster.insert(
            "balances", [{"account": 1, "at": first, "amount": 500}, {"account": 1, "at": last, "amount": 7}]
        )

    make_table("int32", 9, 10)
    (tmp_path / "app.cc").write_text(LAST_BALANCE)
    tallyhost("build", tmp_path, "--output", tmp_path / "app.wasm")
    cluster.deploy("app", tmp_path / "app.wasm")
    cluster.retrying("DELETE", "/v1/tables/balances").ok()
    make_table("string", "9", "10")
    answer = cluster.call("app/last", {})
    assert answer.status != 200 and "deploy the service again" in answer.json()["detail"]
    cluster.retrying("DELETE", "/v1/tables/balances").ok()
    make_table("int64", 9, 10)
    assert cluster.call("app/last", {}).ok() == 7


def test_the_catalog_does_not_outgrow_a_message(start_cluster: StartCluster) -> None:
    most_bytes = 2**20
    cluster = start_cluster(
        nodes=1, replicas=1, partitions=1, limits={"message_bytes": most_bytes, "body_bytes": most_bytes // 4}
    )
    names = [f"t{number:059}" for number in range(1000)]
    answers = [cluster.retrying("PUT", f"/v1/principals/p{number}", {"read": names}) for number in range(20)]
    assert sum(len("".join(names)) for answer in answers if answer.status == 200) < most_bytes
    assert (answers[0].status, answers[-1].status) == (200, 409)
    cluster.retrying("POST", "/v1/principals/p0/tokens", {}).ok()
    cluster.retrying("PUT", "/v1/principals/p0", {"read": []}).ok()
    cluster.retrying("PUT", "/v1/principals/p19", {"read": names}).ok()
