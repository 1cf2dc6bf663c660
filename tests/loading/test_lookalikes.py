"""Input that may or may not be what it looks like is refused, with a way on."""

import subprocess
from pathlib import Path

import pytest
from harness import TALLYHOST, Cluster
from small_tables import create, create_with, refusal, values
from tills import OTHER, items, load, schema, write


def test_a_new_file_is_no_growth_while_the_old_one_lies_beside_it(cluster: Cluster, tmp_path: Path) -> None:
    table, till = create(cluster, schema()), write(tmp_path / "till.csv", "k,item\n1,coffee\n")
    load(cluster, table, till)
    old = till.rename(tmp_path / "till.csv.1")
    assert str(old) in refusal(cluster, table, write(till, "k,item\n1,coffee\n1,tea\n"))
    cluster.cli("source", "rename", table, till, old)
    load(cluster, table, till, OTHER)
    assert items(cluster, table) == ["coffee", "coffee", "tea"]


def test_a_pipe_in_another_order_is_refused(cluster: Cluster) -> None:
    def pipe(*rows: str) -> int:
        command = [str(TALLYHOST), "load", table, "-", "--dir", str(cluster.dir)]
        text = "k,item\n" + "".join(f"1,{row}\n" for row in rows)
        return subprocess.run(command, input=text, text=True, capture_output=True, check=False).returncode

    table = create(cluster, schema())
    assert [pipe("coffee", "tea"), pipe("jam", "tea", "coffee"), pipe("bun")] == [0, 1, 0]
    assert items(cluster, table) == ["bun", "coffee", "tea"]


def test_an_apostrophe_before_a_formula_needs_an_option(cluster: Cluster, tmp_path: Path) -> None:
    file = write(tmp_path / "phones.csv", "k,id,v\n1,1,'tis\n1,2,'+1555\n")
    for choice, phone in {"strip": "+1555", "keep": "'+1555"}.items():
        table = create_with(cluster, v="string")
        assert "line 3: an export puts such an apostrophe" in refusal(cluster, table, file)
        cluster.cli("load", table, file, f"--apostrophes={choice}")
        assert values(cluster, table)[1] == phone


@pytest.mark.parametrize("text", ["'s-Hertogenbosch", "\tDelft", " =1"], ids=ascii)
def test_so_does_any_other_that_an_export_adds(cluster: Cluster, tmp_path: Path, text: str) -> None:
    table, file = create_with(cluster, v="string"), write(tmp_path / "cities.csv", f'k,id,v\n1,1,"\'{text}"\n')
    assert "an export puts such an apostrophe" in refusal(cluster, table, file)
    cluster.cli("load", table, file, "--apostrophes=strip")
    assert values(cluster, table) == [text]
