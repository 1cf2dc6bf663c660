"""A token whose rights have been taken away gets nothing of a table from any endpoint."""

import subprocess
from pathlib import Path

import pytest
from conftest import StartCluster
from harness import Cluster, Response, eventually
from test_access import ROUTES, make_token
from traffic import ALL_TIME, Ledger

# Each endpoint that takes any token, with the status that such a token must get. test_access.py covers the others.
STATUS_WITHOUT_RIGHTS = {
    ("POST", "/v1/query"): 403,
    ("GET", "/v1/calls/{id}"): 403,
    ("GET", "/v1/calls/{id}/receipt"): 403,
    ("GET", "/v1/tables/{name}"): 403,
    ("GET", "/v1/tables/{name}/sources"): 403,
    ("GET", "/v1/tables"): 200,
    ("GET", "/v1/services"): 200,
    ("GET", "/v1/cluster"): 200,
    ("GET", "/v1/activity"): 200,
    ("GET", "/v1/openapi.json"): 200,
    ("GET", "/metrics"): 200,
    ("DELETE", "/v1/calls/{id}"): 200,  # Last, as it erases the result.
}
QUERY = {"sql": "select min(merchant_id) from activity"}
KEYED = {"Idempotency-Key": "report", "Tallyhost-Receipt": "full"}

SUSPENSION = """
#include <stdlib.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t id, struct timespec* now) {
  const long failed = syscall(SYS_clock_gettime, id, now);
  if (!failed && id == CLOCK_BOOTTIME && access(MARK, F_OK) == 0) now->tv_sec += 3600;
  return (int)failed;
}
"""


def test_every_endpoint_that_names_no_right_is_tried() -> None:
    assert {(method, path) for method, path, needs in ROUTES if needs == "any_token"} == set(STATUS_WITHOUT_RIGHTS)


@pytest.mark.parametrize("path", ["/v1/query", "/services/risk/summary"])
def test_no_endpoint_shows_what_lost_rights_had_opened(cluster: Cluster, path: str) -> None:
    def call() -> Response:
        return cluster.retrying("POST", path, QUERY if path == "/v1/query" else ALL_TIME, headers=KEYED, token=token)

    if cluster.retrying("GET", "/v1/tables/activity").status == 404:
        Ledger(cluster).write()
    token = make_token(cluster, "analyst", read=["activity"], call=["risk"])["token"]
    first = call()
    call_id = first.headers["tallyhost-call-id"]
    assert cluster.retrying("GET", f"/v1/calls/{call_id}", token=token).ok() == first.ok()

    cluster.retrying("PUT", "/v1/principals/analyst", {"read": ["other"], "call": ["other"]}).ok()
    assert call().status == 403
    assert cluster.retrying("GET", f"/v1/calls/{call_id}").ok() == first.ok()
    for (method, pattern), status in STATUS_WITHOUT_RIGHTS.items():
        body = QUERY if method == "POST" else None
        answer = cluster.retrying(method, pattern.format(id=call_id, name="activity"), body, token=token)
        assert answer.status == status, pattern
        assert first.body not in answer.body and b"merchant_id" not in answer.body, pattern


def test_a_machine_that_was_suspended_trusts_no_token_by_its_old_lease(
    start_cluster: StartCluster, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    library, mark = tmp_path / "suspension.so", tmp_path / "woken"
    command = ["clang-19", "-shared", "-fPIC", f'-DMARK="{mark}"', "-xc", "-", "-o", str(library)]
    subprocess.run(command, input=SUSPENSION, text=True, check=True)
    cluster = start_cluster(limits={"token_lease": "30min"})
    cluster.stop(3)
    with monkeypatch.context() as patch:
        patch.setenv("LD_PRELOAD", str(library))
        cluster.start(3)
    cluster.retrying("GET", "/v1/openapi.json", node=3).ok()
    cluster.kill(1, 2)
    mark.touch()
    eventually(lambda: cluster.request("GET", "/v1/openapi.json", node=3).status == 503, "the lease to end")
