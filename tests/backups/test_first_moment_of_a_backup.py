"""A backup holds exactly what was done before the time that `restore` prints, whatever happens as it starts."""

import datetime
import re

import pytest
from harness import tallyhost
from relay import relay

PRICES = {
    "columns": [{"name": "shop", "type": "int64"}, {"name": "item", "type": "string"}],
    "partition_by": "shop",
    "primary_key": ["shop", "item"],
}
WORK = [
    ("POST", "/v1/tables/prices/rows", [{"shop": 1, "item": "dropped"}]),
    ("DELETE", "/v1/tables/prices", None),
    ("PUT", "/v1/tables/prices", PRICES),
    ("POST", "/v1/tables/prices/rows", [{"shop": 1, "item": "kept"}]),
]


def work(cluster):
    for number, request in enumerate(WORK):
        cluster.retrying(*request, headers={"Idempotency-Key": f"step-{number}"}).ok()


def printed_start(folder):
    printed = re.search(r" of (\S+) is whole", tallyhost("restore", "--check", folder).stdout)[1]
    return datetime.datetime.fromisoformat(printed)


def items(cluster):
    return [row["item"] for row in cluster.retrying("GET", "/v1/tables/prices/rows?key=1").ok()["rows"]]


@pytest.mark.parametrize("before", ["holds", "groups"])
def test_rows_of_a_table_that_was_dropped_in_the_first_moment_of_a_backup_stay_gone(start_cluster, tmp_path, before):
    def admit(_verb, path, _body):
        while f"/{before}/" in path and due:
            due.pop()(old)
        return True

    old, due = start_cluster(nodes=1, partitions=2), [work]
    old.create_table("prices", PRICES)
    with relay(old, admit) as url:
        tallyhost("backup", tmp_path / "backup", "--url", url, "--token", old.token)
    assert items(old) == ["kept"]
    old.down()

    new = start_cluster(nodes=1, partitions=2)
    new.cli("restore", tmp_path / "backup")
    if before == "groups":
        assert items(new) == []
        work(new)
    assert items(new) == ["kept"]


@pytest.mark.parametrize("made_before", [True, False])
def test_the_start_that_restore_prints_follows_a_replacement_that_the_backup_has(start_cluster, tmp_path, made_before):
    def admit(_verb, path, _body):
        if "/holds/" in path and not ended:
            if not made_before:
                cluster.create_table("prices", PRICES)
            work(cluster)
            ended.append(datetime.datetime.now(datetime.UTC))
        return True

    cluster, ended = start_cluster(nodes=1, partitions=2), []
    if made_before:
        cluster.create_table("prices", PRICES)
    with relay(cluster, admit) as url:
        tallyhost("backup", tmp_path / "backup", "--url", url, "--token", cluster.token)
    assert printed_start(tmp_path / "backup") > ended[0], "so none of that work is to be sent again"


def test_the_start_that_restore_prints_follows_several_replacements(start_cluster, tmp_path):
    def admit(verb, path, _body):
        if verb == "POST" and "/holds/" in path and len(ended) < 4:
            cluster.retrying("DELETE", "/v1/tables/prices").ok()
            cluster.create_table("prices", PRICES)
            ended.append(datetime.datetime.now(datetime.UTC))
        return True

    cluster, ended = start_cluster(nodes=1, partitions=2), []
    cluster.create_table("prices", PRICES)
    with relay(cluster, admit) as url:
        tallyhost("backup", tmp_path / "backup", "--url", url, "--token", cluster.token)
    assert printed_start(tmp_path / "backup") > ended[-1]


def test_the_start_that_restore_prints_follows_the_search_for_a_node(start_cluster, tmp_path):
    """Each of the command's clients waits two seconds for the first URL, whose node is frozen."""

    def admit(_verb, path, _body):
        if "/logs/" in path:
            held.append(datetime.datetime.now(datetime.UTC))
        elif not held:
            asked.append(datetime.datetime.now(datetime.UTC))
        return True

    cluster, frozen, asked, held = start_cluster(nodes=1, partitions=2), start_cluster(nodes=1, partitions=1), [], []
    frozen.pause(1)
    with relay(cluster, admit) as url:
        tallyhost("backup", tmp_path / "backup", "--url", f"{frozen.url(1)},{url}", "--token", cluster.token)
    frozen.resume(1)
    assert asked[0] + datetime.timedelta(seconds=1.5) < printed_start(tmp_path / "backup") < held[0]


def test_a_keyed_write_that_follows_one_without_a_key_stays_in_force(start_cluster, tmp_path):
    def delete_and_insert(cluster):
        cluster.retrying("DELETE", "/v1/tables/prices/rows?key=1").ok()
        cluster.insert("prices", [{"shop": 1, "item": "kept"}], headers={"Idempotency-Key": "insert"})

    def admit(_verb, path, _body):
        while "/holds/" in path and due:
            due.pop()(old)
        return True

    old, due = start_cluster(nodes=1, partitions=2), [delete_and_insert]
    old.create_table("prices", PRICES)
    with relay(old, admit) as url:
        tallyhost("backup", tmp_path / "backup", "--url", url, "--token", old.token)
    old.down()

    new = start_cluster(nodes=1, partitions=2)
    new.cli("restore", tmp_path / "backup")
    assert items(new) == ["kept"]
