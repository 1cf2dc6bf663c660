"""The open bugs of the mirrors of Delta tables."""

from pathlib import Path

import pyarrow as pa
import pytest
from deltalake import write_deltalake
from harness import Cluster, tallyhost
from relay import relay
from small_tables import create_with
from tills import count


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="appended files are stored one by one")
def test_no_call_sees_a_part_of_a_commit(cluster: Cluster, tmp_path: Path) -> None:
    table, pieces = create_with(cluster), []
    write_deltalake(tmp_path, pa.table({"k": [1], "id": [1]}), partition_by="k")
    cluster.cli("load", table, tmp_path)
    write_deltalake(tmp_path, pa.table({"k": [2, 3], "id": [2, 3]}), partition_by="k", mode="append")

    def admit(_method: str, path: str, _body: bytes) -> bool:
        if "/rows" not in path:
            return True
        pieces.append(path)
        return len(pieces) == 1

    with relay(cluster, admit) as url:
        tallyhost("load", table, tmp_path, "--url", url, "--token", cluster.token, check=False)
    assert count(cluster, table) in (1, 3)
