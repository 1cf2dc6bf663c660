"""The tarball, unpacked outside the checkout, runs the main job with nothing but its own files."""

import json
import re
import shlex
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


@pytest.mark.smoke
@pytest.mark.skipif(BUILD.name != "bundle", reason="it belongs to `./dev test bundle`")
def test_the_readme_of_the_bundle_runs_and_no_link_is_dead(tmp_path):
    for page in BUILD.rglob("*.md"):
        prose = re.sub(r"```.*?```|`[^`\n]*`", "", page.read_text(), flags=re.DOTALL)
        for target in re.findall(r"\]\(([^():#]+)[#)]", prose):
            assert (page.parent / target).exists(), f"{page} links to {target}"

    ports = Ports()
    block = re.search(r"```sh\n(.*?)```", (BUILD / "README.md").read_text(), re.DOTALL)[1]
    up, *steps, down = (shlex.split(line.replace("demo", str(tmp_path / "demo"))) for line in block.splitlines())
    try:
        for command in [[*up, f"--base-port={ports.first}"], *steps]:
            subprocess.run(command, cwd=BUILD, check=True, timeout=3 * PATIENCE_S)
    finally:
        subprocess.run(down, cwd=BUILD, check=True)
        ports.close()
