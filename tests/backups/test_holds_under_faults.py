"""A backup's holds meet lost leaders, purges, damage and changes of rights."""

import subprocess
from pathlib import Path

from conftest import StartCluster
from harness import TALLYHOST, Response, eventually
from test_backup_faults import NOTES, proxy, through
from test_backup_holds import ROWS, restored, rows_of
from test_backup_saves_a_later_catalog import PARTITIONS, two_that_stop_a_partition


def test_a_renewal_that_reaches_no_leader_fails(start_cluster: StartCluster) -> None:
    cluster = start_cluster(partitions=2)
    assert cluster.retrying("POST", "/v1/backup/holds/7?lease_s=90").status == 200
    cluster.retrying("DELETE", "/v1/backup/holds/7?partition=0").ok()
    cluster.retrying("PUT", "/v1/backup/holds/7?lease_s=90").ok()
    cluster.kill(2, 3)
    assert cluster.request("PUT", "/v1/backup/holds/7?lease_s=90", node=1).status == 503


def test_a_purge_outwaits_a_hold_that_lasts_longer_than_it_bears_failures(start_cluster: StartCluster) -> None:
    """The node refuses after 30 s. The command bears other refusals for a minute, with pauses of a second."""

    def answer(verb: str, path: str, body: bytes) -> Response:
        if not refusals:
            refusals.append(cluster.request(verb, path, body or None))
            cluster.retrying("DELETE", "/v1/backup/holds/7").ok()
        if len(refusals) == 200:
            return cluster.retrying(verb, path, body or None)
        refusals.append(refusals[0])
        return refusals[0]

    cluster = start_cluster(nodes=1, partitions=1)
    refusals: list[Response] = []
    assert cluster.retrying("POST", "/v1/backup/holds/7?lease_s=600").status == 200
    done = through(answer, cluster, "table", "purge", "notes")
    assert done.returncode == 0 and "a backup" in done.stderr, done.stderr


def test_damage_in_a_block_that_only_a_backup_holds_leaves_an_only_replica_serving(
    start_cluster: StartCluster, tmp_path: Path
) -> None:
    def answer(verb: str, path: str, body: bytes) -> Response:
        if "/groups/" in path and due:
            cluster.retrying("DELETE", "/v1/tables/gone").ok()
            for block in due:
                block.write_bytes(bytes(block.stat().st_size))
            due.clear()
        return cluster.request(verb, path, body or None)

    cluster = start_cluster(nodes=1, partitions=1)
    for table, rows in (("notes", ROWS), ("gone", [{"key": 2, "n": 0, "text": "ZQXJ-WKVY"}])):
        cluster.create_table(table, NOTES)
        cluster.insert(table, rows)
    cluster.retrying("POST", "/v1/tables/notes/purge").ok()
    due = [block for block in cluster.data_dir(1).rglob("*.block") if b"ZQXJ-WKVY" in block.read_bytes()]
    assert due
    with proxy(answer) as url:
        command = [TALLYHOST, "backup", tmp_path / "backup", "--url", url, "--token", cluster.token]
        with subprocess.Popen(command) as backup:
            try:
                eventually(lambda: "is damaged" in cluster.log(1), "the backup to meet the damage")
            finally:
                backup.kill()
    assert "is damaged here" not in cluster.log(1)
    assert rows_of(cluster) == ROWS


def test_a_right_that_is_taken_away_after_a_hold_is_not_saved_without_the_writes_that_used_it(
    start_cluster: StartCluster, tmp_path: Path
) -> None:
    """Two nodes that are a majority of some partition, but not of the catalog, draw the taking of the holds out."""

    def answer(verb: str, path: str, body: bytes) -> Response:
        response = source.request(verb, path, body or None, node=staying)
        if verb == "POST" and "/holds/" in path and response.status == 200 and away:
            for node in away:
                source.start(node)
            away.clear()
            source.insert("notes", rows)
            source.retrying("PUT", "/v1/principals/writer", {"read": ["notes"]}).ok()
        return response

    source = start_cluster(nodes=6, partitions=PARTITIONS)
    source.create_table("notes", NOTES)
    source.retrying("PUT", "/v1/principals/writer", {"write": ["notes"]}).ok()
    rows = [{"key": key, "n": 0, "text": ""} for key in range(20)]
    away = two_that_stop_a_partition(source.await_healthy())
    staying = min(set(source.ids) - away)
    source.kill(*away)
    done = through(answer, source, "backup", tmp_path / "backup")
    assert done.returncode == 0 and not away, done.stderr
    target = restored(start_cluster, tmp_path / "backup", PARTITIONS)
    assert all(rows_of(target, key=row["key"]) == [row] for row in rows)
