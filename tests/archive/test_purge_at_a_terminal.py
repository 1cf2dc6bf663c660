"""A purge ends the archive's way back, so a person is asked first."""

import os
import subprocess

from archives import PLAIN
from harness import TALLYHOST


def test_a_purge_goes_on_only_after_a_yes(start_cluster, tmp_path):
    cluster = start_cluster(nodes=1, partitions=1)
    cluster.create_table("notes", PLAIN)
    cluster.cli("archive", "start", tmp_path / "archive")
    bases = set(os.listdir(tmp_path / "archive/bases"))

    def keeps_its_past_after(answer: bytes, status: int) -> bool:
        keyboard, terminal = os.openpty()
        os.write(keyboard, answer)
        command = [TALLYHOST, "table", "purge", "notes", "--dir", cluster.dir]
        assert subprocess.run(command, stdin=terminal, stderr=terminal, check=False).returncode == status
        os.close(keyboard)
        os.close(terminal)
        return bases <= set(os.listdir(tmp_path / "archive/bases"))

    assert keeps_its_past_after(b"no\n", 1)
    assert not keeps_its_past_after(b"yes\n", 0)
