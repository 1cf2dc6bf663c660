"""The tarball, unpacked outside the checkout, runs the main job with nothing but its own files."""

import json
import subprocess

import pytest
from harness import BUILD, PATIENCE_S, Ports
from traffic import ALL_TIME, activity_row


@pytest.mark.smoke
@pytest.mark.skipif(BUILD.name != "bundle", reason="it belongs to `./dev test bundle`")
def test_the_installed_product_builds_deploys_loads_and_answers(tmp_path):
    subprocess.run(["tar", "-xzf", BUILD.parent / "tallyhost.tar.gz", "-C", tmp_path], check=True)
    home = (tmp_path / "tallyhost").rename(tmp_path / "some place")
    (tmp_path / "rows.json").write_text(json.dumps([activity_row(number) for number in range(1, 1001)]))

    def run(*arguments):
        # With this PATH, a compiler of the machine cannot stand in for a missing one.
        options = {"cwd": tmp_path, "env": {"PATH": str(home / "bin")}, "timeout": 3 * PATIENCE_S, "text": True}
        return subprocess.check_output(["tallyhost", *arguments], **options)

    ports = Ports()
    try:
        run("cluster", "up", "--dir=cluster", "--partitions=12", "--cores=1", f"--base-port={ports.first}")
        run("table", "put", "--dir=cluster", "activity", home / "examples/risk/activity.json")
        run("load", "--dir=cluster", "activity", "rows.json")
        run("build", home / "examples/risk", "--output=risk.wasm")
        run("deploy", "--dir=cluster", "risk.wasm")
        summary = json.loads(run("call", "--dir=cluster", "risk/summary", json.dumps(ALL_TIME)))
        assert (summary["count"], summary["sum"]) == (1000, 500500)
    finally:
        run("cluster", "down", "--dir=cluster")
        ports.close()
