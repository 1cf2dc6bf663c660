"""A restore that ends well has its rows, even if the cluster went on from one disk meanwhile."""

import time

import pytest
from harness import tallyhost
from relay import relay

SCHEMA = {"columns": [{"name": "id", "type": "int64"}], "partition_by": "id", "primary_key": ["id"]}


@pytest.mark.parametrize("last_disk", ["behind", "current"])
def test_a_restore_that_outlasts_a_rescue_has_its_rows(start_cluster, tmp_path, last_disk):
    def stop_the_third():
        time.sleep(1)
        new.kill(3)

    def admit(_verb, path, _body):
        if "/groups/" in path and last_disk == "behind" and new.running(3):
            stop_the_third()
        if path.endswith("/catalog") and not rescued:
            rescued.append(True)
            if last_disk == "current":
                stop_the_third()
            new.kill(1, 2)
            new.start(3)
            for node in (1, 2):
                new.wipe(node)
                new.start(node)
            new.cli("declare-lost", 1, 2, "--yes")
        return True

    old, rescued = start_cluster(nodes=1, partitions=1), []
    old.create_table("t", SCHEMA)
    old.insert("t", [{"id": 1}])
    old.cli("backup", tmp_path / "backup")
    new = start_cluster(partitions=1)
    with relay(new, admit) as url:
        done = tallyhost("restore", tmp_path / "backup", "--url", url, "--token", new.token, check=False)
    if done.returncode != 0:
        new.cli("restore", tmp_path / "backup")
    new.await_healthy()
    assert new.retrying("GET", "/v1/tables/t/rows?key=1").ok()["rows"] == [{"id": 1}]
