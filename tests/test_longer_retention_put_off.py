"""Step 5 of a restore puts a longer retention off, and keeps the other changes of the table in their order."""

import time

from test_backup_holds import rows_of
from test_resending_after_a_restore import EXPIRING, QUICK_EXPIRY, RETENTION_S, send
from test_time_of_a_restore import row

LONGER = {**EXPIRING, "retention_s": 24 * RETENTION_S}
FOREVER = {name: value for name, value in EXPIRING.items() if name != "retention_s"}


def restored(start_cluster, tmp_path):
    source, target = (start_cluster(nodes=1, partitions=1, limits=QUICK_EXPIRY) for _ in range(2))
    source.create_table("notes", EXPIRING)
    source.cli("backup", tmp_path / "backup")
    target.cli("restore", tmp_path / "backup")
    return target


def put_off(schema):
    return {**schema, "retention_s": EXPIRING["retention_s"]}


def test_a_table_that_was_made_again_keeps_its_rows(start_cluster, tmp_path):
    cluster, archive = restored(start_cluster, tmp_path), [row(n, 100 * RETENTION_S, cents=1) for n in (1, 2, 3)]
    cluster.create_table("notes", put_off(LONGER))
    cluster.retrying("DELETE", "/v1/tables/notes").ok()
    cluster.create_table("notes", FOREVER)
    send(cluster, "archive", "", archive).ok()
    cluster.create_table("notes", FOREVER)
    cluster.cli("accept-time")
    time.sleep(2)  # Several rounds of expiry.
    assert rows_of(cluster) == archive


def test_a_later_version_by_stays_set(start_cluster, tmp_path):
    cluster, new = restored(start_cluster, tmp_path), row(1, 0, cents=700) | {"version": 5}
    final = {**LONGER, "version_by": "version"}
    for schema in (LONGER, final):
        cluster.create_table("notes", put_off(schema))
    send(cluster, "new", "on_conflict=replace", [new]).ok()
    cluster.create_table("notes", final)
    cluster.cli("accept-time")
    send(cluster, "late", "on_conflict=replace", [new | {"version": 4, "cents": 100}]).ok()
    assert rows_of(cluster) == [new]
