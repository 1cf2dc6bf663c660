"""Every route against every kind of caller, and the commands and the log for access and deploys."""

import json
import re

import pytest
from harness import RISK_SERVICE, ROOT, eventually
from traffic import ALL_TIME, Ledger

# A unit test keeps the description equal to the table of routes.
DESCRIPTION = json.loads((ROOT / "docs/openapi.json").read_text())
ROUTES = [
    (method.upper(), path, operation["x-needs"])
    for path, item in DESCRIPTION["paths"].items()
    for method, operation in item.items()
    if method != "parameters"
]
RIGHTS = ["call", "write", "read", "deploy"]


def make_token(cluster, name, **rights):
    cluster.retrying("PUT", f"/v1/principals/{name}", rights).ok()
    return cluster.retrying("POST", f"/v1/principals/{name}/tokens").ok()


@pytest.fixture(scope="module")
def ledger(cluster):
    ledger = Ledger(cluster)
    ledger.write()
    return ledger


@pytest.fixture(scope="module")
def tokens(cluster):
    revoked = make_token(cluster, "former", admin=True)
    cluster.retrying("DELETE", f"/v1/principals/former/tokens/{revoked['id']}").ok()
    removed = make_token(cluster, "gone", admin=True)
    cluster.retrying("DELETE", "/v1/principals/gone").ok()
    made = {"revoked": revoked, "removed": removed, "any_token": make_token(cluster, "nobody")}
    made["all but admin"] = make_token(cluster, "nearly", **{right: ["*"] for right in RIGHTS})
    for right in RIGHTS:
        made[right] = make_token(cluster, f"only-{right}", **{right: ["subject"]})
        others = {other: ["*"] for other in RIGHTS}
        made[f"all but {right}"] = make_token(cluster, f"no-{right}", **{**others, right: ["subject2"]})
    return {"admin": cluster.token, **{name: token["token"] for name, token in made.items()}}


def test_only_health_checks_and_the_empty_console_are_open():
    open_paths = {path for _, path, needs in ROUTES if needs == "nothing"}
    assert open_paths == {"/healthz", "/readyz", "/", "/console.js", "/console.css"}


@pytest.mark.parametrize(("method", "pattern", "needs"), ROUTES)
def test_a_route_takes_only_those_with_its_right(cluster, tokens, method, pattern, needs):
    path = pattern.format(name="subject", id="99", route="x")

    def status(token, body=None):
        return cluster.retrying(method, path, body, token=token, node=2).status

    if needs == "nothing":
        assert status("") == 200
        return
    for token in ("", "0" * 64, cluster.token[:-1], tokens["revoked"], tokens["removed"]):
        assert status(token) == 401
    if needs == "formation_token":
        assert status(cluster.token) == 401
        return
    if needs != "any_token":
        assert status(tokens["any_token"]) == 403
        assert status(tokens[f"all but {needs}"]) == 403
    needs_either_right = method == "GET" and pattern in ("/v1/tables/{name}", "/v1/tables/{name}/sources")
    allowed = tokens["read" if needs_either_right else needs]
    assert status(allowed) not in (401, 403)


def test_a_large_body_is_refused_before_it_is_read(cluster, tokens):
    headers = {"Content-Length": str(50 << 20), "Content-Type": "text/csv"}
    for token, status in (("", 401), (tokens["revoked"], 401), (tokens["read"], 403)):
        assert cluster.request("POST", "/v1/tables/subject/rows", headers=headers, token=token).status == status


@pytest.mark.parametrize("header", ["Idempotency-Key", "Tallyhost-Deadline-Ms", "Tallyhost-Receipt"])
def test_a_call_refused_for_a_header_is_named_like_any_other(cluster, ledger, header):
    refusal = cluster.call("risk/summary", ALL_TIME, headers={header: "x" * 256})
    assert refusal.status == 400
    assert {"tallyhost-call-id", "server-timing"} <= refusal.headers.keys()


def test_a_caller_sees_only_its_own(cluster, ledger):
    mine, theirs = (make_token(cluster, name, call=["risk"])["token"] for name in ("mine", "theirs"))
    call = cluster.call("risk/summary", ALL_TIME, key="k", token=mine, headers={"Tallyhost-Receipt": "full"})
    for path in ("/v1/calls/{}", "/v1/calls/{}/receipt"):
        path = path.format(call.headers["tallyhost-call-id"])
        assert [cluster.retrying("GET", path, token=token).status for token in (mine, None, theirs)] == [200, 200, 404]
    assert "idempotent-replayed" not in cluster.call("risk/summary", ALL_TIME, key="k", token=theirs).headers
    assert cluster.retrying("GET", "/v1/tables", token=mine).ok() == {"tables": []}
    assert cluster.retrying("GET", "/v1/tables/activity", token=mine).status == 403


def test_a_deploy_grants_only_tables_that_the_deployer_may_read(cluster, ledger):
    token = make_token(cluster, "builder", deploy=["copy"])["token"]
    assert cluster.retrying("PUT", "/v1/services/copy", RISK_SERVICE.read_bytes(), token=token).status == 403
    cluster.retrying("PUT", "/v1/principals/builder", {"deploy": ["copy"], "read": ["activity"]}).ok()
    cluster.retrying("PUT", "/v1/services/copy", RISK_SERVICE.read_bytes(), token=token).ok()


def test_the_commands_rotate_a_token_and_the_log_tells_of_it(cluster, ledger):
    cluster.cli("principal", "put", "--call=risk,other", "app")
    assert re.search(r"app +no +risk,other +- ", cluster.cli("principal", "list").stdout)
    old, new = (cluster.cli("token", "create", "app").stdout.strip() for _ in range(2))
    first = cluster.call("risk/summary", ALL_TIME, key="rotated", token=old)
    old_id = re.search(r"app +(\w+)", cluster.cli("token", "list").stdout)[1]
    cluster.cli("token", "revoke", "app", old_id)
    for node in cluster.ids:
        assert cluster.call("risk/summary", ALL_TIME, token=old, node=node).status == 401
    again = cluster.call("risk/summary", ALL_TIME, key="rotated", token=new)
    assert again.headers["tallyhost-call-id"] == first.headers["tallyhost-call-id"]
    assert cluster.retrying("DELETE", "/v1/tables/activity", token=new).status == 403
    cluster.cli("principal", "remove", "app")

    eventually(lambda: "audit: DELETE /v1/principals/app by admin: 200" in cluster.log(1))
    log = cluster.log(1)
    assert re.search(r"audit: PUT /v1/principals/app by admin to .*risk.*other.*: 200", log)
    assert f"audit: POST /v1/principals/app/tokens by admin: 200 id={old_id}" in log
    assert f"audit: DELETE /v1/principals/app/tokens/{old_id} by admin: 200" in log
    assert "audit: DELETE /v1/tables/activity by app: 403 reason=no_right" in log
    assert not any(token in cluster.log(node) for token in (old, new, cluster.token) for node in cluster.ids)


def test_a_token_given_in_place_of_its_id_stays_out_of_the_log(cluster):
    token = make_token(cluster, "careless")["token"]
    assert cluster.retrying("DELETE", f"/v1/principals/careless/tokens/{token}").status == 404
    eventually(lambda: "audit: DELETE /v1/principals/careless/tokens/* by admin: 404" in cluster.log(1))
    assert token not in cluster.cli("token", "revoke", "careless", token).stdout
    assert cluster.retrying("GET", "/v1/cluster", token=token).status == 401


def test_a_node_that_was_away_lists_the_tokens_made_meanwhile(start_cluster):
    cluster = start_cluster(nodes=5)
    away = next(node for node in cluster.ids if node not in cluster.status()["catalog"]["replicas"])
    cluster.stop(away)
    made = make_token(cluster, "meanwhile")
    others = [node for node in cluster.ids if node != away]
    for node in others:
        cluster.pause(node)
    cluster.start(away)
    assert cluster.request("GET", "/v1/principals", node=away).status == 503, "it cannot know whom to trust"
    cluster.pause(away)
    for node in others:
        cluster.resume(node)
    cluster.retrying("PUT", "/v1/principals/later", {}).ok()
    with cluster.queued(away, "GET", "/v1/principals") as answer:
        cluster.resume(away)
        assert made["id"] in str(answer().ok())


def test_a_node_with_a_lease_gives_its_state_but_no_list_while_the_catalog_is_silent(start_cluster):
    cluster = start_cluster(nodes=5)
    keepers = cluster.status()["catalog"]["replicas"]
    other = next(node for node in cluster.ids if node not in keepers)
    made = make_token(cluster, "heard")
    eventually(lambda: made["id"] in str(cluster.retrying("GET", "/v1/principals", node=other).ok()))
    for node in keepers:
        cluster.pause(node)
    listing = cluster.request("GET", "/v1/principals", node=other)
    state = cluster.request("GET", "/v1/cluster", node=other)
    for node in keepers:
        cluster.resume(node)
    assert (listing.status, state.status) == (503, 200)


def test_no_retry_undoes_a_rollback_and_no_repeated_deploy_hides_its_target(cluster, ledger, tmp_path):
    (tmp_path / "bad.wasm").write_bytes(RISK_SERVICE.read_bytes() + b"\0\2\1y")
    cluster.cli("deploy", RISK_SERVICE, "--name=undone")
    assert "other code" in cluster.cli("service", "rollback", "undone", check=False).stderr
    for _ in range(2):
        cluster.cli("deploy", tmp_path / "bad.wasm", "--name=undone")
    cluster.cli("service", "rollback", "undone")
    assert cluster.request("POST", "/v1/services/undone/rollback", {}).status == 400
    cluster.retrying("POST", "/v1/services/undone/rollback", {"version": 1}).ok()
    good, *later = (one["artifact"] for one in cluster.request("GET", "/v1/services/undone").ok()["versions"])
    assert [artifact == good for artifact in later] == [False, False, True, True]
    cluster.cli("service", "remove", "undone")


def test_the_commands_deploy_and_roll_back_and_the_log_tells_of_it(cluster, ledger, tmp_path):
    # The same code with an empty custom section is another artifact.
    (tmp_path / "second.wasm").write_bytes(RISK_SERVICE.read_bytes() + b"\0\2\1x")
    assert "Version 1 of twice" in cluster.cli("deploy", RISK_SERVICE, "--name=twice").stdout
    cluster.cli("deploy", tmp_path / "second.wasm", "--name=twice")
    cluster.cli("service", "rollback", "twice")
    first, second, third = (
        line.split() for line in cluster.cli("service", "versions", "twice").stdout.splitlines()[1:]
    )
    assert third[1:4] == ["3", "(live)", first[2]] and second[2] != first[2]
    assert "twice" in cluster.cli("service", "list").stdout
    cluster.cli("service", "remove", "twice")
    assert cluster.call("twice/summary", ALL_TIME).status == 404
    eventually(lambda: f"rollback by admin: 200 version=3 artifact={first[2]}" in cluster.log(1))
    assert f"audit: PUT /v1/services/twice by admin: 200 version=2 artifact={second[2]}" in cluster.log(1)


@pytest.mark.parametrize("read", [[], ["other"], ["activity"], ["*"]])
def test_a3_only_readers_of_its_tables_learn_how_many_rows_a_call_matched(cluster, ledger, read):
    token = make_token(cluster, "counter", call=["risk"], read=read)["token"]
    reads = read in (["activity"], ["*"])
    call = cluster.call("risk/summary", ALL_TIME, token=token, headers={"Tallyhost-Receipt": "full"})
    assert "slowest" in call.headers["server-timing"]
    assert [name in call.headers["server-timing"] for name in ("rows;", "bytes;")] == [reads, reads]
    call_id = call.headers["tallyhost-call-id"]
    receipt = cluster.retrying("GET", f"/v1/calls/{call_id}/receipt", token=token).ok()
    assert {"rows" in partition for partition in receipt["partitions"]} == {reads}
    assert "over 12 partitions" in cluster.cli("receipt", call_id, "--token", token).stdout
    assert (b"call_rows_total" in cluster.retrying("GET", "/metrics", token=token).body) == (read == ["*"])


def test_a4_every_refusal_is_audited_with_its_subject(cluster, ledger):
    token = make_token(cluster, "prier")["token"]
    foreign = cluster.call("risk/summary", ALL_TIME).headers["tallyhost-call-id"]
    large = " " * 100_000  # It is refused before it is read.
    for method, target, body, sent, ending in [
        ("POST", "/v1/tables/salaries/rows", large, token, "by prier: 403 reason=no_right"),
        ("POST", "/v1/tables/bonuses/rows", large, "stale", "by (unknown): 401 reason=unknown_token"),
        ("GET", "/v1/tables/salaries", None, token, "by prier: 403 reason=no_right"),
        ("GET", "/v1/tables/salaries/rows?key=personal", None, token, "by prier: 403 reason=no_right"),
        ("POST", "/services/risk/summary", "{}", "", "by (unknown): 401 reason=no_token"),
        ("GET", f"/v1/calls/{foreign}", None, token, "by prier: 404 reason=unknown_call"),
        ("PUT", "/v1/tables/huge", large * 20, None, "by admin: 413 reason=body_bytes"),
    ]:
        assert cluster.retrying(method, target, body, token=sent, node=1).status >= 400
        line = f"audit: {method} {target.split('?')[0]} {ending}"
        eventually(lambda line=line: line in cluster.log(1), line)
    assert "personal" not in cluster.log(1)


def test_a6_head_answers_as_get_does_without_the_body(cluster):
    cluster.create_table("readings", json.loads((ROOT / "examples/sensors/tables/readings.json").read_text()))
    cluster.deploy("sensors", RISK_SERVICE.with_name("sensors.wasm"))
    for path in ("/services/sensors/sites", "/v1/tables"):
        got, head = (cluster.retrying(method, path) for method in ("GET", "HEAD"))
        assert got.status != 404
        assert (head.status, head.body, head.headers["content-length"]) == (got.status, b"", str(len(got.body)))
