"""A short fault run on real processes, as `./dev faults` makes it."""

import os
import subprocess
import sys
from pathlib import Path

ROOT = Path(__file__).parent.parent


def test_the_promises_hold_while_nodes_fail(tmp_path):
    build = Path(os.environ.get("TALLYHOST_BUILD", ROOT / "build")).resolve()
    command = [sys.executable, "-m", "tools.faultrun", "local", f"--build={build}", f"--dir={tmp_path}"]
    command += ["--minutes=0.67", "--nodes=5", "--rate=30", "--seed=7"]
    run = subprocess.run(command, cwd=ROOT, capture_output=True, text=True, check=False)
    assert run.returncode == 0, run.stdout + run.stderr
