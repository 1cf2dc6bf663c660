"""A revocation that was confirmed holds on a node that was down at the time."""

import pytest
from conftest import StartCluster
from harness import Cluster, tallyhost


def alone_with_an_old_catalog(start_cluster: StartCluster) -> tuple[Cluster, str]:
    cluster = start_cluster(nodes=3, partitions=1)
    cluster.cli("principal", "put", "leaver", "--admin")
    token = cluster.retrying("POST", "/v1/principals/leaver/tokens", {}).ok()["token"]
    cluster.retrying("GET", "/v1/cluster", token=token, node=3).ok()
    cluster.stop(3)
    cluster.cli("principal", "remove", "leaver")
    cluster.kill(1, 2)
    cluster.start(3)
    return cluster, token


def test_a_revoked_token_does_not_read_the_status(start_cluster: StartCluster) -> None:
    cluster, token = alone_with_an_old_catalog(start_cluster)
    for path in ("/v1/cluster", "/metrics"):
        assert cluster.request("GET", path, token=token, node=3).status == 503
        assert cluster.request("GET", path, token=cluster.secret_token, node=3).status == 200
    assert cluster.request("GET", "/v1/tables", token=cluster.secret_token, node=3).status in (401, 503)
    for flags in (("--dir", cluster.dir), ("--url", cluster.url(3), "--secret-file", cluster.dir / "secret")):
        assert "1 partitions x 3 replicas" in tallyhost("status", *flags, check=False).stdout


@pytest.mark.parametrize(("flags", "status"), [((), 401), (("--keep-tokens",), 200)])
def test_a_rescue_revives_no_removed_admin_unasked(
    start_cluster: StartCluster, flags: tuple[str, ...], status: int
) -> None:
    cluster, token = alone_with_an_old_catalog(start_cluster)
    for node in (1, 2):
        cluster.wipe(node)
        cluster.start(node)
    command = ("declare-lost", 1, 2, "--yes", *flags, "--url", cluster.url(3), "--token", cluster.token)
    tallyhost(*command)
    for node in cluster.ids:
        assert cluster.retrying("GET", "/v1/principals", token=token, node=node).status == status

    issued = cluster.retrying("POST", "/v1/principals/admin/tokens", {}).ok()["token"]
    tallyhost(*command)
    cluster.retrying("GET", "/v1/principals", token=issued).ok()
