"""The advice of `load` works when it is pasted into a shell."""

import re
import subprocess
from pathlib import Path

import pytest
from harness import TALLYHOST, Cluster
from small_tables import create_with, refusal, stored


@pytest.mark.parametrize("delimiter", ["\t", ","], ids=["tsv", "csv"])
def test_the_advice_for_an_escaped_null_can_be_pasted(cluster: Cluster, tmp_path: Path, delimiter: str):
    table = create_with(cluster, note="string", fraud="bool", grade="string")
    path = tmp_path / "export.txt"
    path.write_text("k,id,note,fraud,grade\n1,1,\\N,Y,A\n1,2,late,N,N\n".replace(",", delimiter))
    advice = re.search(r"set (--null\S+), or", refusal(cluster, table, path)).group(1)
    done = subprocess.run(["sh", "-c", f"{TALLYHOST} load {table} {path} --dir {cluster.dir} {advice}"], check=False)
    got = [(row["note"], row["fraud"], row["grade"]) for row in sorted(stored(cluster, table), key=lambda r: r["id"])]
    assert (done.returncode, got) == (0, [(None, True, "A"), ("late", False, "N")])
