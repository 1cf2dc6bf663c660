"""A sketch takes memory for the values that it holds, however far apart they lie."""

from __future__ import annotations

import bisect
import math
import random
import shutil
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from harness import ROOT, Cluster, tallyhost

EDGES = [-1000, 0, 1000]
COLUMNS = {"n": "int64", "series": "int64", "value": "float64"}


@pytest.fixture(scope="module")
def service(tmp_path_factory: pytest.TempPathFactory) -> Path:
    folder = tmp_path_factory.mktemp("sketches")
    shutil.copy(ROOT / "tests" / "services" / "sketches.cc", folder)
    tallyhost("build", folder, "--output", folder / "sketches.wasm")
    return folder / "sketches.wasm"


@pytest.mark.parametrize(("keys", "rows"), [(300, 4200), (5000, 20_000), (20, 20_000)])
def test_widely_spread_floats_under_many_keys_fit_a_small_memory(
    cluster: Cluster, service: Path, keys: int, rows: int
) -> None:
    """Cut down from seeds 2001014, 2019003, 2022000 and 2037026 of the differential test."""
    noise = random.Random(keys)
    values = [noise.choice([-1, 1]) * 10 ** noise.uniform(-300, 300) for _ in range(rows)]
    columns = [{"name": name, "type": kind} for name, kind in COLUMNS.items()]
    cluster.retrying("DELETE", "/v1/tables/samples")
    cluster.create_table("samples", {"columns": columns, "partition_by": "n", "primary_key": ["n"]})
    cluster.insert("samples", ({"n": n, "series": n % keys, "value": value} for n, value in enumerate(values)))
    cluster.deploy("samples", service)

    with ThreadPoolExecutor(6) as pool:
        responses = list(pool.map(lambda _: cluster.call("samples/sketches", {}), range(12)))
    answers = responses[0].ok()
    assert {response.body for response in responses} == {responses[0].body}
    assert len(answers) == keys
    for key, (lowest, highest, rank, total, distinct, histogram) in enumerate(answers):
        own = sorted(values[key::keys])
        assert [value for value in own if lowest <= value <= highest][rank - 1] == own[(len(own) - 1) // 2]
        assert highest - lowest <= abs(lowest) / 64
        assert float(total) == math.fsum(own)
        assert abs(distinct - len(own)) <= 1 + len(own) * 0.08  # Five standard errors, and one collision.
        buckets = Counter(bisect.bisect_right(EDGES, value) for value in own)
        assert [bucket["count"] for bucket in histogram] == [buckets[at] for at in range(len(EDGES) + 1)]
