"""A short fault run on real processes, as `./dev faults` makes it."""

import os
import subprocess
import sys
from pathlib import Path

import pytest
from harness import ROOT

pytestmark = pytest.mark.uncached


def test_the_promises_hold_while_nodes_fail(tmp_path):
    build = Path(os.environ.get("TALLYHOST_BUILD", ROOT / "build")).resolve()
    command = [sys.executable, "-m", "tools.faultrun", "local", f"--build={build}", f"--dir={tmp_path}"]
    command += ["--minutes=0.67", "--nodes=5", "--rate=30", "--seed=7"]
    with subprocess.Popen(command, cwd=ROOT, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True) as run:
        try:
            output = run.communicate()[0]
        finally:
            run.terminate()  # After a timeout. Unlike a kill, this lets it stop its nodes.
    broken = [line for line in output.splitlines() if line.startswith("BROKEN")]
    assert run.returncode == 0, f"{(broken or output.splitlines()[-1:])[:2]}\n{output}"
