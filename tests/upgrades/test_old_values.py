"""Keyed writes of b4b186c with values that are now refused. The fixture is its folder after `post_old_value`."""

from collections.abc import Callable
from pathlib import Path

import pytest
from harness import Cluster, Response
from test_old_keys import upgrade

COLUMNS = {"k": "string", "id": "int64", "f": "float64", "at": "timestamp"}
VALUES = {
    "columns": [{"name": name, "type": kind, "nullable": name in ("f", "at")} for name, kind in COLUMNS.items()],
    "partition_by": "k",
    "primary_key": ["k", "id"],
}
OLD_VALUES = {
    "plain": "k,id,f,at\na,1,0.5,2026-03-24\n",
    "digits": "k,id,f\na,2,9007199254740993\n",
    "years": "k,id,at\na,3,9999-12-31T23:59:59-05:00\n",
    "title": "a,b\nk\tid\na\t4\n",
}


def post_old_value(cluster: Cluster, key: str, token: str | None = None) -> Response:
    headers = {"Idempotency-Key": key, "Content-Type": "text/csv"}
    return cluster.retrying("POST", "/v1/tables/values/rows", OLD_VALUES[key], headers=headers, token=token)


@pytest.mark.parametrize("key", OLD_VALUES)
def test_a_repeat_with_a_value_that_is_now_refused_gets_its_first_counts(
    start_cluster: Callable[..., Cluster], tmp_path: Path, key: str
) -> None:
    cluster, token = upgrade(start_cluster, tmp_path, "old-values")
    assert post_old_value(cluster, key, token).ok() == {"inserted": 1, "duplicates": 0}
