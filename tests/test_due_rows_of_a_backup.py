"""An update that is sent again finds a row that was due at the backup, but had not been dropped yet."""

from pathlib import Path

import pytest
from conftest import StartCluster
from test_backup_holds import rows_of
from test_resending_after_a_restore import EXPIRING, QUICK_EXPIRY, RETENTION_S, outwait_held_expiry, send
from test_time_of_a_restore import row


@pytest.mark.parametrize("due_in_s", [120, -120])
def test_an_update_is_sent_again_though_one_of_its_rows_was_due_at_the_backup(
    start_cluster: StartCluster, tmp_path: Path, due_in_s: int
) -> None:
    """Rounds are ten minutes apart by default. The source's longer interval only keeps one from falling in the test."""
    source = start_cluster(nodes=1, partitions=1, limits={"expire_rows_interval": "24h"})
    target = start_cluster(nodes=1, partitions=1, limits=QUICK_EXPIRY)
    source.create_table("notes", EXPIRING)
    source.insert("notes", [row(1, RETENTION_S - due_in_s, cents=100), row(2, 0, cents=100)])
    source.cli("backup", tmp_path / "backup")
    update = [{"key": 1, "n": 1, "at": row(1, 0, cents=0)["at"]}, {"key": 1, "n": 2, "cents": 900}]
    assert send(source, "update", "on_conflict=update", update).ok()["updated"] == 2

    target.cli("restore", tmp_path / "backup")
    outwait_held_expiry()
    answer = send(target, "update", "on_conflict=update", update)
    target.cli("accept-time")
    assert rows_of(target) == rows_of(source), answer.body
