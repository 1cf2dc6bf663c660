"""A table that is created and altered while a backup takes its holds is saved with a definition that fits its rows."""

from harness import tallyhost
from relay import relay
from test_backup_saves_a_later_catalog import PARTITIONS, PLAIN, REPLACE, state, two_that_stop_a_partition

KEYS = range(48)
WORK = [
    ("PUT", "/v1/tables/payments", PLAIN),
    ("POST", REPLACE, [{"id": key, "version": 5, "state": "pending"} for key in KEYS]),
    ("POST", REPLACE, [{"id": key, "version": 1, "state": "settled"} for key in KEYS]),
    ("PUT", "/v1/tables/payments", {**PLAIN, "version_by": "version"}),
]


def work(cluster):
    for number, request in enumerate(WORK):
        cluster.retrying(*request, headers={"Idempotency-Key": f"step-{number}"}).ok()


def test_writes_to_a_table_that_came_during_a_slow_start_of_the_backup_are_sent_again(start_cluster, tmp_path):
    def admit(verb, path, _body):
        attempts.extend([path] if verb == "POST" and "/holds/" in path else [])
        if len(attempts) == 2 and away:  # The outage ends in the pause between two attempts.
            while away:
                old.start(away.pop())
            work(old)
        return True

    old, attempts = start_cluster(nodes=6, partitions=PARTITIONS), []
    away = two_that_stop_a_partition(old.await_healthy())
    old.kill(*away)
    with relay(old, admit) as url:
        tallyhost("backup", tmp_path / "backup", "--url", url, "--token", old.token)
    assert {state(old, key) for key in KEYS} == {"settled"}
    old.down()

    new = start_cluster(partitions=PARTITIONS)
    new.cli("restore", tmp_path / "backup")
    work(new)
    assert {state(new, key) for key in KEYS} == {"settled"}
