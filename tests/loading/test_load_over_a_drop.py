"""A load whose table is dropped and made again while it runs."""

import subprocess
from pathlib import Path

from harness import TALLYHOST, Cluster
from small_tables import create_with, stored

LONGER_THAN_A_PIPE = 20_000


def test_a_load_stores_nothing_in_a_later_table_of_the_same_name(cluster: Cluster, tmp_path: Path) -> None:
    table = create_with(cluster, v="string")
    schema = cluster.retrying("GET", f"/v1/tables/{table}").ok()
    rows = "k,id,v\n" + "".join(f"1,{n},{'x' * 100}\n" for n in range(LONGER_THAN_A_PIPE))
    command = [TALLYHOST, "load", table, "-", "--dir", cluster.dir]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stderr=subprocess.PIPE, text=True) as load:
        load.stdin.write(rows)  # The command reads its input after the schema, and sends nothing until that ends.
        cluster.cli("table", "drop", table, "--yes")
        cluster.create_table(table, schema)
        message = load.communicate()[1]
    assert (load.returncode, len(stored(cluster, table))) == (1, 0)
    assert "has been dropped" in message

    (tmp_path / "a.csv").write_text(rows)
    cluster.cli("load", table, tmp_path / "a.csv")
    assert len(stored(cluster, table)) == LONGER_THAN_A_PIPE
