"""Every release opens the data folders and backups of the earlier ones, and answers as they did."""

import json
import tarfile
from pathlib import Path

import pytest
from conftest import StartCluster
from format_fixtures import FILE, FIXTURES, ask
from harness import tallyhost
from traffic import activity_row


@pytest.fixture(params=sorted(path.name for path in FIXTURES.glob("*.tar.xz")) or ["missing"])
def fixture(request, tmp_path):
    with tarfile.open(FIXTURES / request.param) as archive:
        archive.extractall(tmp_path, filter="tar")
    return tmp_path


def covers(now, then):
    """Objects may gain fields."""
    if isinstance(then, dict):
        return isinstance(now, dict) and all(name in now and covers(now[name], then[name]) for name in then)
    if isinstance(then, list):
        return isinstance(now, list) and len(now) == len(then) and all(map(covers, now, then))
    return now == then


def assert_answers(cluster, recorded):
    for question, then in recorded:
        now = ask(cluster, question)
        # A repeat that names no source is refused now. The empty one stands for the same rows.
        if question["path"] == "/v1/tables/numbered/rows" and not question.get("key"):
            assert now == 409
            now = ask(cluster, {**question, "path": question["path"] + "?source="})
        assert covers(now, then), f"{question['path']} gives {now}, and gave {then}"
    assert cluster.insert("activity", [activity_row(10**6)], token=recorded[0][0]["token"])["inserted"] == 1
    assert_loads_go_on(cluster, recorded[0][0]["token"])


def assert_loads_go_on(cluster, token):
    if cluster.retrying("GET", "/v1/tables/files", token=token).status == 404:  # In the fixtures before sources-0.7.0.
        return
    (cluster.dir / "file.csv").write_text(FILE + "1\n")
    for source in ("first-whole", "first-cut", "second-whole", "second-cut"):
        access = ("--url", cluster.url(1), "--token", token)
        done = tallyhost("load", "files", cluster.dir / "file.csv", f"--source={source}", *access)
        assert "1 inserted, 2 already there" in done.stdout


def test_a_data_folder_gives_the_same_answers(start_cluster, fixture):
    cluster = start_cluster(nodes=1)
    cluster.stop(1)
    cluster.wipe(1)
    (fixture / "data").rename(cluster.data_dir(1))
    cluster.start(1)
    assert_answers(cluster, json.loads((fixture / "data.json").read_text()))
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
    assert_answers(cluster, recorded)
