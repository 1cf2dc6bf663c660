"""A load that followed a shorter retention is sent again after a restore."""

import time

import pytest
from harness import eventually
from small_tables import create, stored
from test_sources import post, schema

HELD = pytest.mark.xfail(reason="the claim expires only after accept-time", raises=AssertionError, strict=True)


@pytest.mark.parametrize("restored", [False, pytest.param(True, marks=HELD)])
def test_a_file_that_followed_a_shorter_retention_is_sent_again(start_cluster, tmp_path, restored):
    timed = {**schema(), "columns": [*schema()["columns"], {"name": "at", "type": "timestamp"}], "order_by": "at"}
    today = time.strftime("%Y-%m-%d", time.gmtime(time.time() + 86400))
    first, second = (f"k,item,at\n1,coffee,2020-01-01\n1,{x},{d}\n" for x, d in (("tea", "2020-01-01"), ("bun", today)))
    source, target = (start_cluster(nodes=1, limits={"expire_rows_interval": "200ms"}) for _ in range(2))
    table = create(source, timed)
    post(source, table, first).ok()
    source.cli("backup", tmp_path / "backup")
    if restored:
        target.cli("restore", tmp_path / "backup")
    c = target if restored else source
    c.create_table(table, {**timed, "retention_s": 3600})
    if not restored:
        eventually(lambda: not stored(c, table), "the rows to expire")
    time.sleep(2)
    assert post(c, table, second).ok()["inserted"] == 2
