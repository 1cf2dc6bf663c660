"""In a table without a key, a first row belongs to one file, whatever has become of that file's other rows."""

import datetime
import functools
import random
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from harness import Cluster, eventually, tallyhost
from relay import relay
from small_tables import create, refusal, stored
from test_sources import CSV, TILL_A, TILL_B, delete, items, post, schema, write

OLD_RELEASE = "?skipped_lines=0"  # A body is then stored as releases before 0.3.0 stored any.
SHORT_TEXTS = {**schema(), "columns": [*schema("debit", "credit")["columns"][-2:], *schema()["columns"]]}


def change(cluster: Cluster, table: str, number: int, how: str) -> None:
    row = next(row for row in stored(cluster, table) if row["_row"] == number)
    path = "deletions" if how == "delete" else f"rows?on_conflict={how}"
    cluster.retrying("POST", f"/v1/tables/{table}/{path}", [{**row, "item": "changed"}]).ok()


def long_file(path: Path, rows: int, other_from: int | None = None) -> Path:
    """A piece has 2,097 of these rows."""
    lines = (f"1,{('x' if other_from is None or row < other_from else 'y') * 3997}\n" for row in range(1, rows + 1))
    return write(path, "k,item\n" + "".join(lines))


@pytest.mark.parametrize("how", ["update", "replace", "delete"])
def test_a_changed_row_lets_no_other_file_add_or_delete(cluster: Cluster, how: str) -> None:
    table = create(cluster, schema())
    post(cluster, table, TILL_A).ok()
    change(cluster, table, 3, how)
    before = items(cluster, table)
    for body in (TILL_B, TILL_B + "1,bun\n"):
        assert post(cluster, table, body).json().get("reason") == "same_start"
        assert delete(cluster, table, body).ok()["deleted"] == 0
    assert items(cluster, table) == before
    assert post(cluster, table, "k,item\n1,coffee\n").ok() == {"inserted": 0, "duplicates": 1}
    post(cluster, table, TILL_A + "1,bun\n", "?on_conflict=skip").ok()
    assert delete(cluster, table, TILL_A + "1,bun\n").ok() == {"deleted": 4}
    assert post(cluster, table, TILL_B).ok()["inserted"] == 3


def test_the_first_piece_speaks_for_the_whole_file(cluster: Cluster, tmp_path: Path) -> None:
    table = create(cluster, schema())
    cluster.cli("load", table, long_file(tmp_path / "a.csv", 2500))
    assert "2000 inserted, 2500 already" in cluster.cli("load", table, long_file(tmp_path / "a.csv", 4500)).stdout
    change(cluster, table, 4400, "update")
    for rows in (4450, 4600):
        assert "--source=NAME" in refusal(cluster, table, long_file(tmp_path / "b.csv", rows, other_from=4400))
    assert "0 inserted, 4300 already" in cluster.cli("load", table, long_file(tmp_path / "a.csv", 4300)).stdout
    assert len(stored(cluster, table)) == 4500


def test_a_load_that_stopped_between_pieces_keeps_its_start(cluster: Cluster, tmp_path: Path) -> None:
    table, first = create(cluster, schema()), long_file(tmp_path / "a.csv", 2200)
    with relay(cluster, lambda _method, path, _body: "skipped_rows" not in path or "look=rows" in path) as url:
        assert tallyhost("load", table, first, "--url", url, "--token", cluster.token, check=False).returncode == 1
    assert "--source=NAME" in refusal(cluster, table, long_file(tmp_path / "b.csv", 2200, other_from=2150))
    assert "103 inserted, 2097 already" in cluster.cli("load", table, first).stdout


def test_of_many_files_at_once_one_is_stored_and_nothing_of_the_others(cluster: Cluster) -> None:
    bodies = [f"k,item\n1,coffee\n1,{name}\n" + "".join(f"{k},{name}\n" for k in range(2, 12)) for name in "abcdef"]
    for attempt in range(6):
        table = create(cluster, schema())
        if attempt % 2:
            post(cluster, table, "k,item\n1,coffee\n").ok()  # Each has then grown from a stored file.

        def send(table: str, body: str, keyed: bool = attempt > 2) -> int:
            headers = {"Idempotency-Key": body[-2]} if keyed else {}
            return int(post(cluster, table, body, "?source=", **headers).status)

        with ThreadPoolExecutor(len(bodies)) as pool:
            statuses = list(pool.map(functools.partial(send, table), bodies))
        assert sorted(statuses) == [200] + [409] * 5
        assert [send(table, body) for body in bodies] == statuses
        assert [len(stored(cluster, table, key)) for key in (1, 5, 11)] == [2, 1, 1]


@pytest.mark.parametrize("start", ["", ",,1,coffee\n"])
def test_a_row_with_anothers_digest_is_told_from_it_after_an_update(cluster: Cluster, start: str) -> None:
    table, header = create(cluster, SHORT_TEXTS), "debit,credit,k,item\n" + start
    post(cluster, table, header + "400,,1,tea\n").ok()
    change(cluster, table, 2 if start else 1, "update")
    other = header + ",403,1,tea\n"
    answers = [post(cluster, table, other, f"?on_conflict={rule}") for rule in ("skip", "replace")]
    assert [answer.status for answer in (*answers, delete(cluster, table, other))] == [409] * 3
    assert "changed" in items(cluster, table)


@pytest.mark.parametrize("kind", ["int64", "string"])
def test_a_claim_goes_with_its_first_row(cluster: Cluster, kind: str) -> None:
    table = create(cluster, {**schema(), "columns": [{"name": "k", "type": kind}, *schema()["columns"][1:]]})
    post(cluster, table, TILL_A).ok()
    cluster.retrying("DELETE", f"/v1/tables/{table}/rows?key=1").ok()
    assert post(cluster, table, TILL_B).ok()["inserted"] == 3
    cluster.retrying("POST", f"/v1/tables/{table}/deletions", stored(cluster, table)).ok()
    assert post(cluster, table, TILL_A).ok()["inserted"] == 3


def test_a_claim_outlasts_a_restart_and_a_restore_and_expires_with_its_row(
    start_cluster: Callable[..., Cluster], tmp_path: Path
) -> None:
    timed = {**schema(), "columns": [*schema()["columns"], {"name": "at", "type": "timestamp"}], "order_by": "at"}
    first, second = ("k,item,at\n" + text[7:].replace("\n", ",2020-01-01\n") for text in (TILL_A, TILL_B))
    cluster = start_cluster(nodes=1)
    table = create(cluster, timed)
    post(cluster, table, first).ok()
    change(cluster, table, 3, "delete")
    cluster.cli("backup", tmp_path / "backup")
    cluster.kill(1)
    cluster.up()
    restored = start_cluster(nodes=1, limits={"expire_rows_interval": "200ms"})
    restored.cli("restore", tmp_path / "backup")
    assert [post(one, table, second).status for one in (cluster, restored)] == [409, 409]
    restored.create_table(table, {**timed, "retention_s": 3600})
    restored.cli("accept-time")
    eventually(lambda: not stored(restored, table), "the rows to expire")
    assert post(restored, table, second).ok()["inserted"] == 3


def test_files_that_parted_under_an_earlier_release_may_both_grow(cluster: Cluster) -> None:
    table = create(cluster, schema())
    for text in (TILL_A, TILL_B):
        post(cluster, table, text, OLD_RELEASE).ok()
    for text in ("k,item\n1,coffee\n", "k,item\n1,coffee\n1,coffee\n", TILL_A, TILL_B):
        assert post(cluster, table, text).ok()["inserted"] == 0
    for more in ("1,bun\n", "1,bun\n1,jam\n"):
        assert [post(cluster, table, text + more).ok()["inserted"] for text in (TILL_A, TILL_B)] == [1, 1]
    assert delete(cluster, table, TILL_A + "1,bun\n1,jam\n").ok() == {"deleted": 3, "shared": 2}
    assert delete(cluster, table, TILL_B + "1,bun\n1,jam\n").ok() == {"deleted": 5}


def test_a_fork_at_an_updated_row_is_seen_without_a_claim(cluster: Cluster) -> None:
    table = create(cluster, schema())
    post(cluster, table, TILL_A, OLD_RELEASE).ok()
    change(cluster, table, 3, "update")
    assert post(cluster, table, TILL_B).status == 409


def test_the_stored_rows_of_one_key_are_found_in_several_messages(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(limits={"body_bytes": "8MiB", "message_bytes": "10MiB"})
    table, rows = create(cluster, schema()), 480_000
    body = "k,item\n" + "1,\n" * rows
    post(cluster, table, body).ok()
    for node in cluster.ids:
        answer = cluster.retrying("POST", f"/v1/tables/{table}/rows", body, headers=CSV, node=node)
        assert answer.ok() == {"inserted": 0, "duplicates": rows}


@pytest.mark.parametrize("key", [1, 2, 3])
@pytest.mark.parametrize("then", ["delete", "grow"])
def test_a_grown_file_that_conflicts_leaves_the_claim(cluster: Cluster, key: int, then: str) -> None:
    table, text = create(cluster, schema()), f"k,item\n{key},coffee\n1,tea\n"
    post(cluster, table, text).ok()
    change(cluster, table, 2, "update")
    assert post(cluster, table, text + "1,bun\n").json()["reason"] == "row_conflict"
    if then == "delete":
        assert delete(cluster, table, text).ok() == {"deleted": 2}
    else:
        assert post(cluster, table, text + "1,jam\n", "?on_conflict=skip").ok()["inserted"] == 1


def test_a_grown_file_that_conflicts_in_a_later_piece_leaves_the_claim(cluster: Cluster, tmp_path: Path) -> None:
    table, first = create(cluster, schema()), long_file(tmp_path / "a.csv", 2200)
    cluster.cli("load", table, first)
    change(cluster, table, 2150, "update")
    refusal(cluster, table, long_file(tmp_path / "b.csv", 2300))
    assert delete(cluster, table, first.read_text()).ok() == {"deleted": 2200}


def test_a_file_of_several_pieces_replaces_rows_only_if_it_is_not_refused(cluster: Cluster, tmp_path: Path) -> None:
    def changed() -> list[int]:
        return sorted(row["_row"] for row in stored(cluster, table) if row["item"] == "changed")

    table = create(cluster, schema())
    cluster.cli("load", table, long_file(tmp_path / "a.csv", 2500))
    for row in (10, 2200):
        change(cluster, table, row, "update")
    for rows in (2450, 2500):
        other = long_file(tmp_path / "b.csv", rows, other_from=2400)
        assert "--source=NAME" in refusal(cluster, table, other, "--on-conflict=replace")
    assert changed() == [10, 2200]
    grown = cluster.cli("load", table, long_file(tmp_path / "a.csv", 6500), "--on-conflict=replace").stdout
    assert "4000 inserted, 2498 already there, 2 replaced (" in grown and changed() == []


@pytest.mark.parametrize("rule", ["update", "replace"])
def test_a_claim_lasts_as_long_as_a_first_row_whose_time_was_corrected(
    start_cluster: Callable[..., Cluster], rule: str
) -> None:
    timed = {**schema(), "columns": [*schema()["columns"], {"name": "at", "type": "timestamp"}], "order_by": "at"}
    cluster = start_cluster(nodes=1, limits={"expire_rows_interval": "200ms"})
    table, today = create(cluster, timed), datetime.datetime.now(datetime.UTC).date().isoformat()
    start = f"k,item,at\n1,coffee,2020-01-01\n1,coffee,{today}\n"
    post(cluster, table, f"{start}1,tea,{today}\n").ok()
    first = next(row for row in stored(cluster, table) if row["_row"] == 1)
    cluster.retrying("POST", f"/v1/tables/{table}/rows?on_conflict={rule}", [{**first, "at": today}]).ok()
    start_again = f"{start}1,tea,{today}\n1,bun,{today}\n"
    post(cluster, table, start_again, "?on_conflict=skip").ok()  # This moves the claim, with the file's own time.
    change(cluster, table, 3, "update")
    post(cluster, table, "k,item,at\n1,old,2020-01-01\n").ok()  # It shows when the expiry has run.
    cluster.create_table(table, {**timed, "retention_s": 7 * 86400})
    eventually(lambda: len(stored(cluster, table)) == 4, "the expiry")
    assert post(cluster, table, f"{start}1,cake,{today}\n", "?on_conflict=skip").status == 409


def test_a_deletion_that_races_the_grown_file_leaves_its_first_rows(cluster: Cluster) -> None:
    table, chance = create(cluster, schema()), random.Random(1)
    with ThreadPoolExecutor(2) as pool:
        for key in range(300):
            body = f"k,item\n{key},a\n{key},b\n"
            post(cluster, table, body).ok()
            sent = []
            for send, text in chance.sample([(delete, body), (post, f"{body}{key},c\n")], 2):
                sent.append(pool.submit(send, cluster, table, text))
                time.sleep(chance.random() * 0.002)
            answers = [one.result().ok() for one in sent]
            rows = cluster.retrying("GET", f"/v1/tables/{table}/rows?key={key}").ok()["rows"]
            assert sorted(row["item"] for row in rows) == ["a", "b", "c"], answers
