"""A restore that ends well has its rows, also if a rescue is not noted before its last step."""

import shutil
import threading
import time

import pytest
from harness import tallyhost
from relay import relay

SCHEMA = {"columns": [{"name": "id", "type": "int64"}], "partition_by": "id", "primary_key": ["id"]}
KEYS = range(100)


def back_up(start_cluster, folder, partitions):
    old = start_cluster(nodes=1, partitions=partitions)
    old.create_table("t", SCHEMA)
    old.insert("t", [{"id": key} for key in KEYS])
    old.cli("backup", folder)
    old.down()


def restore(cluster, folder, admit):
    """Runs it again if it says so."""
    with relay(cluster, admit) as url:
        done = tallyhost("restore", folder, "--url", url, "--token", cluster.token, check=False)
    if done.returncode != 0:
        cluster.cli("restore", folder)


def missing(cluster):
    answers = {key: cluster.retrying("GET", f"/v1/tables/t/rows?key={key}") for key in KEYS}
    return [key for key, answer in answers.items() if answer.json().get("rows") != [{"id": key}]]


@pytest.mark.parametrize("last_step", ["comes_later", "waits"])
def test_a_restore_whose_last_step_waits_for_a_rescue_has_its_rows(start_cluster, tmp_path, last_step):
    def admit(_verb, path, _body):
        if "/groups/" in path and new.running(3) and not declaration.ident:
            time.sleep(1)
            new.kill(3)
        if path.endswith("/catalog") and not declaration.ident:
            new.kill(1, 2)
            new.start(3)
            for node in (1, 2):
                new.wipe(node)
                new.start(node)
            declaration.start()
            if last_step == "comes_later":
                declaration.join()
        return True

    back_up(start_cluster, tmp_path / "backup", partitions=1)
    new = start_cluster(partitions=1)
    declaration = threading.Timer(2, new.cli, ["declare-lost", 1, 2, "--yes"])
    restore(new, tmp_path / "backup", admit)
    declaration.join()
    assert missing(new) == []


@pytest.mark.parametrize("disk", ["current", "old_copy"])
def test_a_restore_that_outlasts_the_declaration_of_one_node_has_its_rows(start_cluster, tmp_path, disk):
    def admit(_verb, path, _body):
        if path.endswith("/catalog") and not new.running(third):
            new.kill(copied, lost)
            new.wipe(lost)
            if disk == "old_copy":
                new.wipe(copied)
                shutil.copytree(tmp_path / "copy", new.data_dir(copied))
            new.start(third)
            new.start(copied)
            new.cli("declare-lost", lost, "--yes")
        elif "/groups/" in path and new.running(third) and not stopped:
            stopped.append(third)
            new.kill(third)
        return True

    back_up(start_cluster, tmp_path / "backup", partitions=10)
    new, stopped = start_cluster(nodes=5, partitions=10), []
    status = new.await_healthy()
    copied, lost = set(new.ids) - set(status["catalog"]["replicas"])
    partition = next(each for each in status["partitions"] if {copied, lost} < set(each["replicas"]))
    (third,) = set(partition["replicas"]) - {copied, lost}
    new.stop(copied)
    shutil.copytree(new.data_dir(copied), tmp_path / "copy")
    new.start(copied)
    new.await_healthy()
    restore(new, tmp_path / "backup", admit)
    assert missing(new) == []
