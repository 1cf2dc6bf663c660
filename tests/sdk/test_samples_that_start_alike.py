"""`tallyhost test` loses no row of two sample files for a table without a key."""

import json
from pathlib import Path

import pytest
from harness import tallyhost
from test_several_sample_files import HEADER, orders


@pytest.mark.parametrize(("start", "end"), [("cup", "pot"), ("mug", "pot"), ("mug", "kettle")])
def test_samples_that_start_alike_are_counted(tmp_path: Path, start: str, end: str) -> None:
    tallyhost("new", "shop", cwd=tmp_path)
    path = tmp_path / "shop" / "tables" / "orders.json"
    schema = json.loads(path.read_text())
    schema["columns"] += [{"name": name, "type": "int64"} for name in ("_row", "_digest")]
    path.write_text(json.dumps({**schema, "primary_key": ["customer_id", "_row", "_digest"]}))
    flags = []
    for name, first, second in (("a", "mug", "kettle"), ("b", start, end)):
        (tmp_path / f"{name}.csv").write_text(HEADER + orders(range(1), first) + orders(range(1, 2), second))
        flags += ["--rows", f"orders={tmp_path / f'{name}.csv'}"]
    said = tallyhost("test", tmp_path / "shop", "revenue", *flags, check=False).stderr
    assert "orders has 4 rows" in said
