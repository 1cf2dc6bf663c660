"""`tallyhost test` reads a column that a sample's path names, or refuses the sample, as `load` does."""

import json
from pathlib import Path

import pytest
from harness import ROOT, tallyhost


@pytest.mark.parametrize("place", ["file", "folder"])
def test_a_sample_keeps_the_column_of_its_folder(tmp_path: Path, place: str) -> None:
    header, row = "payment_id,account_id,ts,merchant,amount,currency", "1,1,2026-01-01T00:00:00Z,m,5.00,EUR"
    path = tmp_path / "country=DE" / "part-0.csv"
    path.parent.mkdir()
    path.write_text(f"{header},country\n{row},DE\n" if place == "file" else f"{header}\n{row}\n")
    command = ("test", ROOT / "examples/payments", "spend", "--rows", f"payments={path}")
    if place == "folder":
        assert "--folders=columns" in tallyhost(*command, check=False).stderr
    done = tallyhost(*command, *["--folders=columns"] * (place == "folder"))
    assert [one["country"] for one in json.loads(done.stdout)] == ["DE"]
