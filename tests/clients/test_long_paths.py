"""The header that repeats a call's path leaves a long path its room, and still shows a change of it."""

import hashlib

import pytest
import tallyhost as python
from harness import Cluster

ROUTE = "none/sums/" + ",".join(["a%20b", *(f"account-{number}" for number in range(1600))])  # 20 KB of the 32 KiB.


def test_a_long_list_of_keys_passes_the_door(cluster: Cluster) -> None:
    with pytest.raises(python.Refused, match="unknown_service"):
        python.Client(cluster.url(), cluster.token).call(ROUTE)
    assert "no service" in cluster.cli("call", ROUTE, check=False).stderr


def test_a_long_path_that_has_been_decoded_is_refused(cluster: Cluster) -> None:
    sent = {"Tallyhost-Path": hashlib.sha256(f"/services/{ROUTE}%2C".encode()).hexdigest()}
    assert cluster.retrying("POST", f"/services/{ROUTE},", {}, headers=sent).json()["reason"] == "path_changed"
