"""A file that a writer has open gives no half row, whoever owns it."""

import os
import shutil
import subprocess
from pathlib import Path

import pytest
from harness import TALLYHOST, Cluster
from small_tables import create_with, values

NOBODY = 65534


@pytest.mark.skipif(os.geteuid() != 0 or not shutil.which("setpriv"), reason="gives a file to another user")
@pytest.mark.parametrize("owner", [pytest.param(0, id="own"), pytest.param(NOBODY, id="another")])
def test_half_a_line_of_another_users_file_is_not_stored(cluster: Cluster, tmp_path: Path, owner: int) -> None:
    table = create_with(cluster, v="int64")
    path = tmp_path / "upload.csv"
    with path.open("w") as writer:
        writer.write("k,id,v\n1,1,700\n1,2,12")  # Of 1252.
        writer.flush()
        os.chown(path, owner, owner)
        # Like any ordinary user, the command may take a lease only on its own files.
        command = ["setpriv", "--bounding-set=-lease", TALLYHOST, "load", table, path, "--dir", cluster.dir]
        done = subprocess.run(command, capture_output=True, text=True, check=False)
    assert 12 not in values(cluster, table)
    assert "--last-line" in done.stderr
