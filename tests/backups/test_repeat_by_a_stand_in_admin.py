"""A keyed insert that the restore's own admin repeats adds no row, also after that principal has been put."""

from pathlib import Path

import pytest
from conftest import StartCluster
from harness import Cluster, tallyhost
from test_principals_after_a_restore import make_principal

SALES = {
    "columns": [{"name": name, "type": "int64"} for name in ("cents", "_row", "_digest")],
    "partition_by": "_digest",
    "primary_key": ["_digest", "_row"],
}
WRITES = 20


def write_all(cluster: Cluster) -> None:
    for cents in range(WRITES):
        cluster.insert("sales", [{"cents": cents}], headers={"Idempotency-Key": f"sale-{cents}"})


@pytest.mark.parametrize("put", [False, True])
def test_a_repeat_adds_no_row_after_the_admin_of_a_restore_was_put(
    start_cluster: StartCluster, tmp_path: Path, put: bool
) -> None:
    old, new = (start_cluster(nodes=1, partitions=12) for _ in range(2))
    old.create_table("sales", SALES)
    boss = make_principal(old, "boss", {"admin": True})
    old.retrying("DELETE", "/v1/principals/admin", token=boss).ok()
    tallyhost("backup", tmp_path / "backup", "--url", old.url(), "--token", boss)
    new.cli("restore", tmp_path / "backup")

    write_all(new)
    if put:
        new.retrying("PUT", "/v1/principals/admin", {"admin": True}).ok()  # The rights that it has already.
    write_all(new)
    assert f" {WRITES} rows" in new.cli("status", check=False).stdout.splitlines()[0]
