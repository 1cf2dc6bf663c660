"""Every route of examples/payments/desk against DuckDB, by the benchmark that times them."""

import subprocess
import sys
from contextlib import closing
from pathlib import Path

from harness import BUILD, ROOT, Ports, tallyhost

DESK = ROOT / "examples/payments/desk"
MAY = '"from": "2026-05-01T00:00:00Z", "to": "2026-05-08T00:00:00Z"'


def test_answers_equal_those_of_duckdb(tmp_path: Path) -> None:
    """A call has room for each merchant once, but not once from each host."""
    with closing(Ports()) as ports:
        shape = ["--rows=200000", "--nodes=5", "--set=default_budget.call_bytes=320KiB", f"--base-port={ports.first}"]
        options = ["--calls=3", "--pause-s=0", f"--build={BUILD}", f"--dir={tmp_path / 'cluster'}"]
        command = [sys.executable, str(ROOT / "bench/questions.py"), *shape, *options]
        done = subprocess.run(command, capture_output=True, text=True, check=False)
    assert done.returncode == 0, done.stdout + done.stderr
    assert done.stdout.count("| equal |") == (DESK / "desk.cc").read_text().count("TH_ROUTE")


def test_windows_run_without_a_cluster() -> None:
    done = tallyhost("test", DESK, "movers", f"{{{MAY}}}")
    assert "window 1" in done.stderr
    assert done.stdout == (
        '[{"merchant":"rail","rise":99.00},{"merchant":"books","rise":28.98},{"merchant":"bakery","rise":3.60}]\n'
    )


def test_only_the_name_of_a_zone_is_taken_for_one() -> None:
    for zone in ("Europe/Atlantis", "../zoneinfo/Europe/Paris", "America/", ""):
        done = tallyhost("test", DESK, "series", f'{{{MAY}, "zone": "{zone}"}}', check=False)
        assert "zone must be a name" in done.stdout
