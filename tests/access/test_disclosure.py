"""What a token without rights, the nodes' secret and the audit log give away."""

import base64
import hmac
import json
import re
from hashlib import sha256
from pathlib import Path

import pytest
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
BADGES = """
#include <tallyhost/service.h>
using namespace tallyhost;
constexpr Column<"TABLE.badge", std::optional<std::int64_t>> badge;
struct Any {
  using Args = NoArgs;
  static constexpr Budget budget{.keys = 5};
  struct Partial { Tally<std::int64_t, Count> seen; TH_FIELDS(seen) };
  static Plan handle(const Request&, const Args&) { return scan(); }
  static void row(Row<badge> row, Partial& out) { auto [value] = row; ++out.seen[value.value_or(0)]; }
  static Response reduce(const Args&, const Partial&) { return json(true); }
};
TH_ROUTE("POST /any", Any);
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


@pytest.mark.parametrize("may_read", [False, True])
def test_a_refusal_tells_of_the_table_only_those_who_may_read_it(
    cluster: Cluster, tmp_path: Path, may_read: bool
) -> None:
    table = create_with(cluster, badge="int64")
    cluster.insert(table, [{"k": 1, "id": number, "badge": number} for number in range(137)])
    (tmp_path / "door.cc").write_text(BADGES.replace("TABLE", table))
    tallyhost("build", tmp_path, "--output", tmp_path / "door.wasm")
    cluster.deploy(table, tmp_path / "door.wasm")
    token = token_with(cluster, "kiosk", call=[table], read=[table] * may_read)
    refusal = cluster.call(f"{table}/any", {}, token=token).json()
    assert (refusal["reason"], "137" in refusal["detail"]) == ("keys", may_read)
    cluster.retrying("DELETE", f"/v1/tables/{table}").ok()
    columns = [{"name": "salary", "type": "int64"}]
    cluster.create_table(table, {"columns": columns, "partition_by": "salary", "primary_key": ["salary"]})
    refusal = cluster.call(f"{table}/any", {}, token=token).json()
    assert (refusal["status"], "salary" in refusal["detail"]) == (500, may_read)


def test_no_log_has_a_token_that_was_given_as_a_name(cluster: Cluster) -> None:
    token = token_with(cluster, "careless", call=["*"])
    assert cluster.retrying("GET", f"/services/{token}/x", token=token, node=1).status == 404
    assert cluster.retrying("DELETE", f"/v1/principals/{token.upper()}", token=token, node=1).status == 403
    eventually(lambda: "by careless: 403" in cluster.log(1), "the audit's line")
    assert token not in cluster.log(1).lower()


def test_the_audit_log_has_no_query_and_always_the_outcome(cluster: Cluster) -> None:
    assert cluster.retrying("DELETE", "/v1/tables/people?key=jane" + "e" * 5000, node=1).status == 400
    eventually(lambda: "audit: DELETE /v1/tables/people by admin: 400" in cluster.log(1), "the audit's line")
    assert "jane" not in cluster.log(1)


def test_the_nodes_secret_gives_the_first_token_only_until_the_cluster_is_in_use(start_cluster: StartCluster) -> None:
    cluster = start_cluster(nodes=1)
    forming = hmac.digest((cluster.dir / "secret").read_bytes().strip(), b"tallyhost formation token", "sha256").hex()
    init = ("POST", "/v1/cluster/init", {"nodes": 1, "partitions": 12})
    assert cluster.retrying(*init, token=forming).ok() == {"token": cluster.token}
    identity = cluster.retrying("GET", "/v1/cluster").headers["tallyhost-cluster"]
    seed = f"{sha256(forming.encode()).hexdigest()} {identity}"
    assert cluster.retrying("GET", "/v1/tables", token=sha256(seed.encode()).hexdigest()).status == 401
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


def test_only_readers_and_the_monitoring_token_see_sizes_and_loads_in_the_metrics(cluster: Cluster) -> None:
    Ledger(cluster).write()
    cluster.call("risk/summary", ALL_TIME).ok()

    def series(token: str) -> set[str]:
        text = cluster.retrying("GET", "/metrics", token=token).body.decode()
        return set(re.findall(r"^tallyhost_\w+", text, re.MULTILINE))

    secret = (cluster.dir / "secret").read_bytes().strip()
    monitored = series(hmac.digest(secret, b"tallyhost monitoring token", "sha256").hex())
    narrow, everything = series(token_with(cluster, "narrow")), series(cluster.token)
    sizes = {name for name in everything if re.search("_bytes|_seconds_total|_ratio", name)}
    assert len(sizes & monitored) > 10
    assert narrow & sizes == {"tallyhost_disk_free_bytes"}
    assert narrow >= everything & set(re.findall(r"tallyhost_\w+", (ROOT / "packaging/alerts.yml").read_text()))


MIRRORS_COUNT = pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="a Delta mirror needs its counts")


@pytest.mark.parametrize("is_mirror", [False, pytest.param(True, marks=MIRRORS_COUNT)])
def test_a_writer_cannot_count_the_rows(start_cluster: StartCluster, is_mirror: bool) -> None:
    cluster = start_cluster(nodes=1, partitions=1)
    table = create_with(cluster)
    cluster.insert(table, [{"k": number, "id": 0} for number in range(37)])
    if is_mirror:
        cluster.retrying("PUT", f"/v1/tables/{table}/mirror?source=s").ok()

    def count(token: str) -> int:
        headers = {"Content-Type": "application/octet-stream", "Tallyhost-Losses": "0"}
        sweep = bytes([9, *[0] * 8, 1])  # Nine fields, of which the last is SweepSource::counts_all.
        answer = cluster.retrying("POST", f"/v1/tables/{table}/sweeps", sweep, headers=headers, token=token)
        return base64.b64decode(answer.ok()["encoded"])[1]

    assert count(cluster.token) == 37
    if count(token_with(cluster, "writer", write=[table])) != 1:
        pytest.fail("the writer was told more than that there are rows")
