"""Every release opens the data folders and backups of the earlier ones, and answers as they did."""

import json
import tarfile
from pathlib import Path
from typing import Any

import pytest
from conftest import StartCluster
from format_fixtures import FILE, FIXTURES, ask
from harness import RISK_SERVICE, Cluster, eventually, tallyhost
from pg_wire import Wire
from traffic import ALL_TIME, activity_row

OF_THIS_SDK = {"release-0.9.0.tar.xz"}


@pytest.fixture(params=sorted(path.name for path in FIXTURES.glob("*.tar.xz")) or ["missing"])
def fixture(request, tmp_path):
    with tarfile.open(FIXTURES / request.param) as archive:
        archive.extractall(tmp_path, filter="tar")
    (tmp_path / "name").write_text(request.param)
    return tmp_path


def covers(now, then):
    """Objects may gain fields."""
    if isinstance(then, dict):
        return isinstance(now, dict) and all(name in now and covers(now[name], then[name]) for name in then)
    if isinstance(then, list):
        return isinstance(now, list) and len(now) == len(then) and all(map(covers, now, then))
    return now == then


def assert_recorded(cluster, recorded):
    for question, then in recorded:
        now = ask(cluster, question)
        # A repeat that names no source is refused from 0.8.0 on. The empty one stands for the same rows.
        if question["path"] == "/v1/tables/numbered/rows" and not question.get("key"):
            assert now == 409
            named = ask(cluster, {**question, "path": question["path"] + "?source="})
            assert named == {"inserted": 0, "duplicates": len(question["body"])}
            now = now if then == 409 else named
        assert covers(now, then), f"{question['path']} gives {now}, and gave {then}"


def runs_the_service(question):
    return question["path"].startswith("/services/") and "key" not in question


def assert_opens(cluster: Cluster, recorded: list[Any], fixture: Path) -> None:
    """A service from before 0.9.0 only repeats its stored answers, until it is built again."""
    if (fixture / "name").read_text() in OF_THIS_SDK:
        assert_recorded(cluster, recorded)
        return
    assert_recorded(cluster, [each for each in recorded if not runs_the_service(each[0])])
    assert cluster.call("risk/summary", ALL_TIME, token=recorded[0][0]["token"]).json()["reason"] == "needs_rebuild"


def access_to(cluster, token):
    return ("--url", cluster.url(1), "--token", token)


def rebuild(cluster, token):
    tallyhost("deploy", RISK_SERVICE, *access_to(cluster, token))


def assert_goes_on(cluster, recorded):
    """At the newest level, with the service built again."""
    token = recorded[0][0]["token"]
    assert_recorded(cluster, [each for each in recorded if each[0]["path"] != "/v1/services/risk"])
    assert cluster.insert("activity", [activity_row(10**6)], token=token)["inserted"] == 1
    assert_loads_go_on(cluster, token)


def assert_loads_go_on(cluster, token):
    if cluster.retrying("GET", "/v1/tables/files", token=token).status == 404:  # In the fixtures before sources-0.7.0.
        return
    (cluster.dir / "file.csv").write_text(FILE + "1\n")
    for source in ("first-whole", "first-cut", "second-whole", "second-cut"):
        done = tallyhost("load", "files", cluster.dir / "file.csv", f"--source={source}", *access_to(cluster, token))
        assert "1 inserted, 2 already there" in done.stdout


def assert_takes_sessions(cluster: Cluster, token: str) -> None:
    with Wire(cluster.pg_url()) as wire:
        assert wire.log_in("admin", token) == ("Z", b"I")


def test_a_data_folder_gives_the_same_answers(start_cluster, fixture):
    cluster = start_cluster(nodes=1)
    cluster.stop(1)
    cluster.wipe(1)
    (fixture / "data").rename(cluster.data_dir(1))
    cluster.start(1)
    recorded = json.loads((fixture / "data.json").read_text())
    token = recorded[0][0]["token"]
    assert_opens(cluster, recorded, fixture)
    rebuild(cluster, token)
    eventually(lambda: cluster.request("GET", "/readyz").status == 200, "the node to be ready")
    assert_takes_sessions(cluster, token)
    tallyhost("upgrade", "finish", *access_to(cluster, token))
    assert_goes_on(cluster, recorded)
    assert_takes_sessions(cluster, token)
    assert "damaged" not in cluster.log(1)


def test_a_backup_gives_the_same_answers(start_cluster, fixture):
    assert_restores(start_cluster, fixture, fixture / "backup")
    if (fixture / "archive").exists():  # From 0.7.0 on.
        assert_restores(start_cluster, fixture, fixture / "archive", "--key-file", fixture / "archive.key")


def test_a_backup_of_a_restored_backup_gives_the_same_answers(
    start_cluster: StartCluster, fixture: Path, tmp_path: Path
) -> None:
    first = start_cluster(partitions=4)
    first.cli("restore", fixture / "backup", "--keep-tokens")
    first.cli("backup", tmp_path / "again")
    assert_restores(start_cluster, fixture, tmp_path / "again", restores=2)


def assert_restores(start_cluster, fixture, *source, restores=1):
    recorded = json.loads((fixture / "backup.json").read_text())
    cluster = start_cluster(partitions=4)
    cluster.cli("restore", *source, "--keep-tokens")
    # The restore keeps the new cluster's token, which the recording cannot know.
    admin = next(
        each for each in cluster.retrying("GET", "/v1/principals").ok()["principals"] if each["name"] == "admin"
    )
    for token in admin["tokens"][-restores:]:
        cluster.cli("token", "revoke", "admin", token["id"])
    token = recorded[0][0]["token"]
    assert_opens(cluster, recorded, fixture)
    rebuild(cluster, token)
    assert_goes_on(cluster, recorded)
