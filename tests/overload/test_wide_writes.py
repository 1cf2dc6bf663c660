"""A body within the stated limits is stored or refused in bounded memory, whatever its shape."""

import json
import tarfile

import pytest
from format_fixtures import FIXTURES, WIDE_ROWS, post_rows, rows_of_one_key, wide_schema
from harness import eventually

# A quarter of the 4 GiB that the default limits are made for.
MOST_MIB = 1024


def peak_mib(cluster):
    return max(map(cluster.peak_mib, cluster.ids))


def stored_rows(cluster, token=None):
    return sum(group["rows"] for group in cluster.retrying("GET", "/v1/cluster", token=token).ok()["partitions"])


def many_nulls():
    return rows_of_one_key(WIDE_ROWS), WIDE_ROWS


def one_value_in_each_frame():
    rows = 400_000
    lines = (json.dumps({"k": 1, "n": n, f"c{n % 125}": n + 0.1, f"c{125 + n % 125}": -1.1}) for n in range(rows))
    return "\n".join(lines), rows


def some_for_every_partition():
    rows = 1200 * 900
    return "k,n\n" + "".join(f"{n},0\n" for n in range(rows)), rows


def long_strings():
    rows = 60
    lines = (
        json.dumps({"k": 1, "n": n, **{f"c{c}": f"{n}-{c}".ljust(4096, "x") for c in range(250)}}) for n in range(rows)
    )
    return "\n".join(lines), rows


@pytest.mark.parametrize(
    ("shape", "kind", "partitions"),
    [
        (many_nulls, "int64", 12),
        (one_value_in_each_frame, "float64", 12),
        (some_for_every_partition, "int64", 1200),
        (long_strings, "string", 12),
    ],
)
def test_c1_a_wide_write_is_stored_in_bounded_memory(start_cluster, shape, kind, partitions):
    cluster = start_cluster(partitions=partitions)
    cluster.create_table("wide", wide_schema(kind))
    body, rows = shape()
    assert post_rows(cluster, body, key="once").ok()["inserted"] == rows
    eventually(lambda: stored_rows(cluster) == rows)
    assert peak_mib(cluster) < MOST_MIB
    cluster.kill(*cluster.ids)
    cluster.up()
    assert post_rows(cluster, body).ok() == {"inserted": 0, "duplicates": rows}
    assert peak_mib(cluster) < MOST_MIB


@pytest.mark.serial  # Each body must be read within the deadline of a write.
def test_c1_rows_that_outgrow_their_body_are_refused_in_bounded_memory(start_cluster):
    cluster = start_cluster(nodes=1, partitions=120)
    cluster.create_table("wide", wide_schema("int64"))
    response = post_rows(cluster, "k,n\n" + "".join(f"{k},0\n" for k in range(100)) * 136_000)
    assert (response.status, response.json()["reason"]) == (413, "stored_bytes")
    response = post_rows(cluster, "k,n\n" + "1,0\n" * 16_000_000)
    assert (response.status, response.json()["reason"]) == (413, "partition_bytes")
    assert stored_rows(cluster) == 0
    assert peak_mib(cluster) < MOST_MIB


def test_short_rows_of_one_partition_are_refused_or_stored_in_bounded_memory(start_cluster):
    cluster = start_cluster(nodes=1)
    cluster.create_table("t", {"columns": [{"name": "k", "type": "int64"}], "partition_by": "k", "primary_key": ["k"]})
    cluster.insert("t", [{"k": 1}])

    def post(rows):
        return cluster.retrying("POST", "/v1/tables/t/rows", "k\n" + "1\n" * rows, headers={"Content-Type": "text/csv"})

    assert post(4_500_000).ok() == {"inserted": 0, "duplicates": 4_500_000}
    response = post(2**25 - 10)
    assert (response.status, response.json()["reason"]) == (413, "partition_bytes")
    assert peak_mib(cluster) < MOST_MIB / 2


def test_c1_a_log_with_a_wide_write_opens_in_bounded_memory(start_cluster, tmp_path):
    with tarfile.open(FIXTURES / "logs" / "wide-write.tar.xz") as archive:
        archive.extractall(tmp_path, filter="tar")
    cluster = start_cluster(nodes=1)
    cluster.stop(1)
    cluster.wipe(1)
    (tmp_path / "data").rename(cluster.data_dir(1))
    cluster.start(1)
    eventually(lambda: stored_rows(cluster, (tmp_path / "token").read_text()) == WIDE_ROWS)
    assert peak_mib(cluster) < MOST_MIB
