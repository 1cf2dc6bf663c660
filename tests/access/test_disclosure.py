"""What a token without rights, the nodes' secret and the audit log give away."""

import hmac
import json
import re
from hashlib import sha256
from pathlib import Path

from conftest import StartCluster
from harness import ROOT, Cluster, eventually, tallyhost
from small_tables import create_with
from traffic import ALL_TIME, Ledger

CARDS = """
#include <tallyhost/service.h>
#include <set>
using namespace tallyhost;
constexpr Column<"TABLE.card", std::optional<std::string>> card;
struct Cards {
  using Args = NoArgs;
  struct Partial { Count cards; TH_FIELDS(cards) };
  static constexpr bool additive = true;
  static Decision handle(const Request&, const Args&) { return scan(card.not_null()); }
  static void partition(Rows<card> rows, Partial& out) {
    std::set<std::string> seen;
    for (auto [number] : rows) {
      if (!seen.insert(number->str()).second) fail("card " + number->str() + " is listed twice");
      ++out.cards;
    }
  }
  static Response reduce(const Args&, const Partial& all) { return json({{"cards", all.cards}}); }
};
TH_ROUTE("POST /count", Cards);
"""


def token_with(cluster: Cluster, name: str, **rights: list[str]) -> str:
    cluster.retrying("PUT", f"/v1/principals/{name}", rights).ok()
    return str(cluster.retrying("POST", f"/v1/principals/{name}/tokens").ok()["token"])


def test_counts_of_rows_need_the_right_to_read_every_table(cluster: Cluster) -> None:
    cluster.insert(create_with(cluster), [{"k": number, "id": 0} for number in range(50)], node=1)
    for name, rights, shown in [("scraper", {}, False), ("reader", {"read": ["*"]}, True)]:
        token = token_with(cluster, name, **rights)
        partitions = cluster.retrying("GET", "/v1/cluster", token=token).ok()["partitions"]
        figures = [partition[field] for partition in partitions for field in ("rows", "size_bytes", "run_us")]
        figures += [node["written_rows"] for node in cluster.retrying("GET", "/v1/activity", token=token).ok()["nodes"]]
        assert {figure is not None for figure in figures} == {shown}
        metrics = cluster.retrying("GET", "/metrics", token=token).body.decode()
        counts = set(re.findall(r"tallyhost_\w*rows_total", metrics))
        assert counts >= {"tallyhost_shard_rows_total", "tallyhost_written_rows_total"} if shown else not counts
        status = tallyhost("status", "--url", cluster.url(), "--token", token, check=False).stdout
        assert "12 partitions" in status and ("rows in" in status) == shown


def test_the_state_does_not_quote_what_a_service_said_of_its_rows(cluster: Cluster, tmp_path: Path) -> None:
    table = create_with(cluster, card="string")
    cluster.insert(table, [{"k": number, "id": 0, "card": f"4000-0000-{number:04}"} for number in range(50)])
    (tmp_path / "cards.cc").write_text(CARDS.replace("TABLE", table))
    tallyhost("build", tmp_path, "--output", tmp_path / "cards.wasm")
    cluster.deploy("cards", tmp_path / "cards.wasm")

    for _ in range(30):
        assert cluster.call("cards/count", {}).ok() == {"cards": 50}
    cluster.insert(table, [{"k": 7, "id": 1, "card": "4000-0000-0007"}])
    assert "4000-0000-0007 is listed twice" in cluster.call("cards/count", {}).json()["detail"]
    assert not any("4000-0000-" in json.dumps(cluster.status(node)) for node in cluster.ids)


def test_the_audit_log_has_no_query_and_always_the_outcome(cluster: Cluster) -> None:
    assert cluster.retrying("DELETE", "/v1/tables/people?key=jane" + "e" * 5000, node=1).status == 400
    eventually(lambda: "audit: DELETE /v1/tables/people by admin: 400" in cluster.log(1), "the audit's line")
    assert "jane" not in cluster.log(1)


def test_the_nodes_secret_gives_the_first_token_only_until_the_cluster_is_in_use(start_cluster: StartCluster) -> None:
    cluster = start_cluster(nodes=1)
    forming = hmac.digest((cluster.dir / "secret").read_bytes().strip(), b"tallyhost formation token", "sha256").hex()
    init = ("POST", "/v1/cluster/init", {"nodes": 1, "partitions": 12})
    assert cluster.retrying(*init, token=forming).ok() == {"token": cluster.token}
    create_with(cluster)
    assert cluster.retrying(*init, token=forming).status == 409
    eventually(lambda: "audit: POST /v1/cluster/init by (the nodes' secret): 409" in cluster.log(1), "the audit's line")


def test_the_token_for_prometheus_opens_only_the_state(start_cluster: StartCluster) -> None:
    cluster = start_cluster(nodes=1)
    (label,) = re.findall(rb"printf '(.+)' \| openssl", (ROOT / "docs/access.md").read_bytes())
    token = hmac.digest((cluster.dir / "secret").read_bytes().strip(), label, "sha256").hex()
    for path in ("/v1/cluster", "/metrics"):
        answer = cluster.retrying("GET", path, token=token)
        assert answer.status == 200
        seed = f"{sha256(token.encode()).hexdigest()} {answer.headers['tallyhost-cluster']}"
        assert sha256(seed.encode()).hexdigest() != cluster.token
    assert cluster.retrying("POST", "/v1/cluster/init", {"nodes": 1, "partitions": 12}, token=token).status == 401
    assert cluster.retrying("GET", "/v1/tables", token=token).status == 401


def test_anothers_erased_result_looks_like_no_result(cluster: Cluster) -> None:
    Ledger(cluster)
    path = f"/v1/calls/{cluster.call('risk/summary', ALL_TIME).headers['tallyhost-call-id']}"
    cluster.retrying("DELETE", path).ok()
    other = token_with(cluster, "other")
    for each in (path, f"{path}/receipt"):
        assert cluster.retrying("GET", each, token=other).status == 404
        assert cluster.retrying("GET", each).status == 410


def test_no_answer_may_be_cached(cluster: Cluster) -> None:
    for path in ("/", "/v1/principals", "/metrics", "/nowhere"):
        assert cluster.retrying("GET", path).headers.get("cache-control") == "no-store"
