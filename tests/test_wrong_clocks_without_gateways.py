"""Two wrong clocks of six tell no time after a restore, though the gateways are down and a sound node pauses."""

import time

from test_resending_after_a_restore import RETENTION_S
from test_restore_beside_a_fast_clock import fast_clock
from test_restore_without_gateways import GATEWAYS, standby
from test_time_of_a_restore import row


def test_two_wrong_clocks_of_six_overwrite_no_live_row(start_cluster, tmp_path, monkeypatch):
    cluster = standby(start_cluster, tmp_path / "backup")
    cluster.cli("restore", tmp_path / "backup")
    cluster.kill(*GATEWAYS)
    with monkeypatch.context() as machines:
        machines.setenv("LD_PRELOAD", fast_clock(tmp_path, 2 * RETENTION_S))
        for node in (2, 3):
            cluster.stop(node)
            cluster.start(node)
    time.sleep(2)
    cluster.pause(1)
    time.sleep(1.5)
    cluster.resume(1)
    time.sleep(5)  # All three answer again, and disagree.
    for node in (1, 2, 3):
        answer = cluster.request("POST", "/v1/tables/notes/rows?on_conflict=skip", [row(1, 0, cents=1)], node=node)
        assert answer.retryable or answer.ok().get("skipped") == 1, (node, answer.body)
