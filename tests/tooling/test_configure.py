"""The build takes the system's libraries, whatever the shell has activated."""

import os
import subprocess
import sys
from pathlib import Path

from harness import ROOT


def test_an_active_conda_environment_lends_no_library(tmp_path: Path) -> None:
    conda = sys.prefix  # The tests run in the one that ./dev makes.
    active = {"PATH": f"{conda}/bin:{os.environ['PATH']}", "CONDA_PREFIX": conda, "CMAKE_PREFIX_PATH": conda}
    command = ["cmake", "-S", ROOT, "-B", tmp_path, "-G", "Ninja", f"-DTH_CONDA_PREFIX={conda}"]
    subprocess.run(command, env={**os.environ, **active}, check=True, capture_output=True)
    taken = [line for line in (tmp_path / "CMakeCache.txt").read_text().splitlines() if conda in line]
    assert taken == [f"TH_CONDA_PREFIX:PATH={conda}"]
