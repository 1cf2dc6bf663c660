"""Results from before level 4 name no rights, and still close to a caller who loses them."""

import json
import tarfile
from pathlib import Path

from conftest import StartCluster
from format_fixtures import FIXTURES
from harness import Cluster, eventually, tallyhost
from traffic import ALL_TIME

QUERY = {"sql": "select count(*) from activity"}


def test_an_old_result_closes_with_its_rights(start_cluster: StartCluster, tmp_path: Path) -> None:
    with tarfile.open(FIXTURES / "release-0.9.0.tar.xz") as archive:
        archive.extractall(tmp_path, filter="tar")
    cluster = start_cluster(nodes=1)
    cluster.stop(1)
    cluster.wipe(1)
    (tmp_path / "data").rename(cluster.data_dir(1))
    cluster.start(1)
    admin = json.loads((tmp_path / "data.json").read_text())[0][0]["token"]
    eventually(lambda: cluster.request("GET", "/readyz").status == 200, "the node to be ready")

    def grant(**rights: list[str]) -> None:
        cluster.retrying("PUT", "/v1/principals/analyst", rights, token=admin).ok()

    def statuses(reader: Cluster = cluster) -> list[int]:
        return [reader.retrying("GET", f"/v1/calls/{one}", token=token).status for one in ids]

    grant(read=["activity"], call=["risk"])
    token = cluster.retrying("POST", "/v1/principals/analyst/tokens", {}, token=admin).ok()["token"]
    ids = [
        cluster.retrying("POST", path, body, headers={"Idempotency-Key": "k"}, token=token).headers["tallyhost-call-id"]
        for path, body in (("/v1/query", QUERY), ("/services/risk/summary", ALL_TIME))
    ]
    access = ("--url", cluster.url(1), "--token", admin)
    tallyhost("upgrade", "finish", *access)
    assert statuses() == [200, 200]
    grant(call=["risk"])
    assert statuses() == [403, 200]
    grant(read=["*"])
    assert statuses() == [200, 403]

    grant()
    tallyhost("backup", tmp_path / "later", *access)
    restored = start_cluster(nodes=1, partitions=4)
    restored.cli("restore", tmp_path / "later", "--keep-tokens")
    assert statuses(restored) == [403, 403]
