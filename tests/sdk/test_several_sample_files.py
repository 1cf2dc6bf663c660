"""`tallyhost test` reads every sample file of a table."""

import json
from pathlib import Path

import pytest
from harness import tallyhost

HEADER = "order_id,customer_id,placed_at,product,total\n"


def orders(ids: range, product: str) -> str:
    return "".join(f"{order},{order % 10},2026-03-02T09:15:00Z,{product},1.00\n" for order in ids)


@pytest.fixture(scope="module")
def template(tmp_path_factory: pytest.TempPathFactory) -> Path:
    folder = tmp_path_factory.mktemp("samples")
    tallyhost("new", "shop", cwd=folder)
    return folder / "shop"


@pytest.mark.parametrize("files", [1, 2])
def test_every_sample_file_of_a_table_is_counted(template: Path, tmp_path: Path, files: int) -> None:
    march, april = orders(range(100), "kettle"), orders(range(100, 200), "mug")
    flags = []
    for number, rows in enumerate([march + april] if files == 1 else [march, april]):
        (tmp_path / f"{number}.csv").write_text(HEADER + rows)
        flags += ["--rows", f"orders={tmp_path / f'{number}.csv'}"]
    done = tallyhost("test", template, "revenue", *flags)
    assert "orders has 200 rows" in done.stderr
    assert {product: sales["orders"] for product, sales in json.loads(done.stdout).items()} == {
        "kettle": 100,
        "mug": 100,
    }
