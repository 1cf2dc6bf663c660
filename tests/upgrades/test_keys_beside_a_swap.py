"""Before `upgrade finish`, a key's note does not say which generation of its table took its first shares."""

from pathlib import Path
from typing import Any

import pytest
from conftest import StartCluster
from earlier_services import start_unfinished
from harness import Response, eventually
from small_tables import create


@pytest.mark.parametrize("finishes", [False, True])
def test_a_write_that_was_stored_in_part_is_completed_or_refused(
    start_cluster: StartCluster, tmp_path: Path, finishes: bool
) -> None:
    cluster = start_unfinished(start_cluster, tmp_path, "0.9.0")
    name = create(cluster, {"columns": [{"name": "k", "type": "int64"}], "partition_by": "k", "primary_key": ["k"]})
    assert cluster.status()["level"] == 3

    def piece(keys: Any, turn: int, key: str) -> Response:
        path, headers = f"/v1/tables/{name}/rows?turn={turn}", {"tallyhost-losses": "0", "idempotency-key": key}
        return cluster.retrying("POST", f"{path}&on_conflict=replace", [{"k": k} for k in keys], headers=headers)

    def count() -> int:
        return int(
            cluster.retrying("POST", "/v1/query", {"sql": f"select count(*) n from {name}"}).ok()["rows"][0]["n"]
        )

    def store_in_part(key: str) -> None:
        piece([0], 20, f"rival of {key}").ok()
        assert piece(range(1, 60), 10, key).json()["reason"] == "overtaken"
        assert 2 < count() < 60

    def replace() -> None:
        described = cluster.retrying("GET", f"/v1/tables/{name}").headers
        headers = {header: described[header] for header in ("tallyhost-table-id", "tallyhost-table-version")}
        stage = cluster.retrying("POST", f"/v1/tables/{name}/stages", headers=headers).ok()["stage"]
        cluster.retrying("POST", f"/v1/tables/{name}/stages/{stage}/swap").ok()

    store_in_part("first")
    replace()
    store_in_part("second")
    replace()
    store_in_part("third")
    if finishes:
        eventually(lambda: cluster.cli("upgrade", "finish", check=False).returncode == 0)
    for key in ("first", "second"):
        refused = piece(range(1, 60), 30, key)
        assert (refused.status, refused.json().get("reason")) == (422, "stored_in_part")
    whole = piece(range(1, 60), 30, "third").ok()
    assert (whole["inserted"], count()) == (59, 60)
    replace()
    assert (piece(range(1, 60), 30, "third").ok(), count()) == (whole, 0)
