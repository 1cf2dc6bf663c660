"""The benchmark's steps for separate machines, each machine on a loopback address."""

import contextlib
import json
import secrets
import subprocess
import sys

from harness import BUILD, ROOT, Ports

DRIVER, GATEWAY, *HOSTS = (f"127.0.0.{number}" for number in range(1, 6))


def test_hosts_load_their_parts_and_a_driver_gets_right_answers(tmp_path):
    (tmp_path / "secret").write_text(secrets.token_hex(32))

    def on_all(*step):
        roles = ["--drivers", DRIVER, "--gateways", GATEWAY, "--hosts", *HOSTS, "--partitions", 6]
        shared = ["--port", ports.first, "--bundle", BUILD, "--secret-file", tmp_path / "secret"]
        machines = []
        for me in (DRIVER, GATEWAY, *HOSTS):
            own = ["--me", me, "--data", tmp_path / me, "--out", tmp_path / "out" / me]
            command = [sys.executable, ROOT / "bench/machines.py", *step, *roles, *shared, *own]
            machines.append(subprocess.Popen(list(map(str, command))))
        assert [machine.wait() for machine in machines] == [0] * len(machines)

    with contextlib.closing(Ports()) as ports:
        try:
            on_all("start", "--cores", 1)
            on_all("form")
            on_all("load", "--load-from", "hosts", "--rows", 30_000, "--accounts", 3000, "--body-rows", 2000)
            on_all("settle")
            calls = ["--rate", 20, "--seconds", 1, "--write-rate", 2000, "--deadline-ms", 30_000, "--min-exact", 5]
            on_all("run", "--class", "B", "--check-threads", 2, *calls)
        finally:
            on_all("stop")
    run = json.loads((tmp_path / "out" / DRIVER / "run.run.json").read_text())
    assert run["check"]["wrong"] == 0
    assert run["check"]["classes"]["B"]["exact"] > 0
    calls = run["phases"]["B"]["all"]
    assert 0 < calls["hosts_50"] <= calls["hosts_90"] <= calls["hosts_100"] < calls["latency"]
    assert calls["fence"] > 0
    assert {last["node"] for last in calls["last"]} <= {2, 3, 4}
    report = [sys.executable, ROOT / "bench/machines.py", "report", "--out", tmp_path / "out"]
    text = subprocess.run(report, capture_output=True, text=True, check=True).stdout
    assert "run.load.json: 30,000 rows" in text
    assert " of slowest calls (fence " in text
