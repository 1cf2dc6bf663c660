"""Keyed writes and changes that earlier releases took, and that are repeated after the upgrade."""

import tarfile
from collections.abc import Callable
from pathlib import Path

import pytest
from format_fixtures import (
    FIXTURES,
    OLD_CHANGES,
    OLD_KEYS,
    PLAIN,
    SALES,
    WIDER,
    post_eight,
    post_old_key,
    post_old_text,
    post_sales,
)
from harness import Cluster, eventually, tallyhost


def upgrade(start_cluster: Callable[..., Cluster], tmp_path: Path, fixture: str) -> tuple[Cluster, str]:
    with tarfile.open(FIXTURES / "logs" / f"{fixture}.tar.xz") as archive:
        archive.extractall(tmp_path, filter="tar")
    cluster = start_cluster(nodes=1)
    cluster.stop(1)
    cluster.wipe(1)
    (tmp_path / "data").rename(cluster.data_dir(1))
    cluster.start(1)
    token = (tmp_path / "token").read_text()
    eventually(lambda: cluster.request("GET", "/v1/tables", token=token).status == 200)
    return cluster, token


def rows_of_all(cluster: Cluster, token: str) -> int:
    return sum(one["rows"] for one in cluster.retrying("GET", "/v1/cluster", token=token).ok()["partitions"])


@pytest.fixture
def upgraded(start_cluster: Callable[..., Cluster], tmp_path: Path) -> tuple[Cluster, str]:
    return upgrade(start_cluster, tmp_path, "old-keys")


@pytest.mark.parametrize("path", OLD_CHANGES)
def test_a_change_that_is_now_refused_gets_its_first_answer_and_changes_nothing(
    start_cluster: Callable[..., Cluster], tmp_path: Path, path: str
) -> None:
    def put(key: str, body: str) -> int:
        return cluster.retrying("PUT", path, body, headers={"Idempotency-Key": key}, token=token).status

    cluster, token = upgrade(start_cluster, tmp_path, "old-changes")
    body = OLD_CHANGES[path]
    listing = path.rpartition("/")[0]
    before = cluster.retrying("GET", listing, token=token).ok()
    assert [put("first", body), put("second", body), put("first", body + " ")] == [200, 400, 400]
    assert cluster.retrying("GET", listing, token=token).ok() == before
    assert path.rpartition("/")[2] in str(before)


def test_a_repeat_after_a_new_column_doubles_no_row(upgraded: tuple[Cluster, str]) -> None:
    cluster, token = upgraded
    cluster.retrying("PUT", "/v1/tables/early", WIDER, token=token).ok()
    for key in ("early", "late"):
        assert post_old_key(cluster, key, token).ok() == {"inserted": 2, "duplicates": 0}
    assert cluster.retrying("POST", "/v1/tables/plain/rows", [{"a": a} for a in range(100)], token=token).ok()
    eventually(lambda: rows_of_all(cluster, token) >= 106 + SALES)
    assert rows_of_all(cluster, token) == 106 + SALES  # Three tables had two rows each.
    for table, texts in (("early", [None, None]), ("late", ["x", "y"])):
        sql = f"select a, z, _row, _digest, count(*) as n from {table} group by a, z, _row, _digest order by a"
        rows = cluster.retrying("POST", "/v1/query", {"sql": sql}, token=token).ok()["rows"]
        assert [(row["a"], row["z"], row.pop("n")) for row in rows] == [(1, texts[0], 1), (2, texts[1], 1)]
        deletion = {"headers": {"Idempotency-Key": f"undo {table}"}, "token": token}
        assert cluster.retrying("POST", f"/v1/tables/{table}/deletions", rows, **deletion).ok() == {"deleted": 2}


def test_a_repeat_that_is_now_read_more_strictly_gets_its_first_counts(upgraded: tuple[Cluster, str]) -> None:
    cluster, token = upgraded
    assert post_old_key(cluster, "doubtful", token).ok() == {"inserted": 2, "duplicates": 0}
    headers = {"Idempotency-Key": "new", "Content-Type": "text/csv"}
    assert cluster.retrying("POST", *OLD_KEYS["doubtful"], headers=headers, token=token).json()["reason"] == "ambiguous"


@pytest.mark.parametrize("restarted", [False, True])
def test_a_repeated_deletion_spares_the_next_table_of_its_name(upgraded: tuple[Cluster, str], restarted: bool) -> None:
    cluster, token = upgraded
    cluster.retrying("DELETE", "/v1/tables/plain", token=token).ok()
    cluster.retrying("PUT", "/v1/tables/plain", PLAIN, token=token).ok()
    cluster.retrying("POST", "/v1/tables/plain/rows", [{"a": 1}], token=token).ok()
    if restarted:
        cluster.stop(1)
        cluster.start(1)
    post_old_key(cluster, "plain", token)
    assert cluster.retrying("GET", "/v1/tables/plain/rows?key=1", token=token).ok()["rows"] == [{"a": 1}]


def test_writes_from_during_an_old_backup_can_be_sent_again(
    start_cluster: Callable[..., Cluster], tmp_path: Path
) -> None:
    with tarfile.open(FIXTURES / "logs" / "old-keys.tar.xz") as archive:
        archive.extractall(tmp_path, filter="tar")
    cluster, token = start_cluster(nodes=1, partitions=16), (tmp_path / "token").read_text()
    cluster.cli("restore", tmp_path / "backup", "--keep-tokens")
    post_sales(cluster, token)

    def rows() -> int:
        partitions = cluster.retrying("GET", "/v1/cluster", token=token).ok()["partitions"]
        return sum(partition["rows"] for partition in partitions) - 6  # Those are the other tables'.

    eventually(lambda: rows() >= SALES)
    assert rows() == SALES
    assert post_old_key(cluster, "early", token).ok() == {"inserted": 2, "duplicates": 0}


@pytest.mark.parametrize("fixture", ["old-texts", "texts-0.3.0"])
def test_a_repeat_is_read_as_its_release_read_it(
    start_cluster: Callable[..., Cluster], tmp_path: Path, fixture: str
) -> None:
    def rows_of(table: str) -> int:
        paths = (f"/v1/tables/{table}/rows?key={space}{code}" for space in ("", "%20") for code in ("", *"abcd"))
        return sum(len(cluster.retrying("GET", path, token=token).ok()["rows"]) for path in paths)

    cluster, token = upgrade(start_cluster, tmp_path, fixture)
    for table, rows in {"padded": 4, "spaces": 2, "twins": 1, "json_twins": 1}.items():
        assert post_old_text(cluster, table, "first", token).ok() == {"inserted": rows, "duplicates": 0}
        assert rows_of(table) == rows
        assert table == "padded" or post_old_text(cluster, table, "second", token).status == 400


@pytest.mark.parametrize("widened", [False, True])
def test_a_repeated_deletion_by_content_spares_rows_that_were_loaded_since(
    start_cluster: Callable[..., Cluster], tmp_path: Path, widened: bool
) -> None:
    cluster, token = upgrade(start_cluster, tmp_path, "old-changes")
    for table, deleted in (("emptied", 8), ("empty", None if widened else 0)):
        if widened:
            cluster.retrying("PUT", f"/v1/tables/{table}", WIDER, token=token).ok()
        assert post_eight(cluster, f"{table}/rows", token=token).ok()["inserted"] == 8
        assert post_eight(cluster, f"{table}/deletions", "first", token).json().get("deleted") == deleted
        assert post_eight(cluster, f"{table}/deletions", token=token).ok() == {"deleted": 8}


@pytest.mark.parametrize("table", ["early_nulls", "early_texts"])
def test_a_repeat_is_not_refused_for_a_column_that_came_before_it(
    start_cluster: Callable[..., Cluster], tmp_path: Path, table: str
) -> None:
    cluster, token = upgrade(start_cluster, tmp_path, "old-changes")
    assert post_eight(cluster, f"{table}/deletions", "first", token).ok()["deleted"] == 0


def test_a_repeated_deletion_spares_the_next_table_after_a_restore(
    upgraded: tuple[Cluster, str], start_cluster: Callable[..., Cluster], tmp_path: Path
) -> None:
    old, token = upgraded
    old.retrying("DELETE", "/v1/tables/plain", token=token).ok()
    old.retrying("PUT", "/v1/tables/plain", PLAIN, token=token).ok()
    tallyhost("backup", tmp_path / "later", "--url", old.url(1), "--token", token)
    cluster = start_cluster(nodes=1, partitions=16)
    cluster.cli("restore", tmp_path / "later", "--keep-tokens")
    assert post_old_key(cluster, "plain", token).json()["reason"] == "earlier_table"
