"""A key of two parts depends on its own row alone, although the runtime knows its strings by codes of the chunk."""

from __future__ import annotations

import random
import shutil
from collections import Counter
from pathlib import Path
from typing import Any

from conftest import StartCluster
from harness import ROOT, tallyhost
from test_shapes import schema

# Without their ends and escapes, several pairs of these would be spelled alike.
TEXTS = ["", "a", "ab", "b", "\0", "a\0", "\0\0b", "a\0\1", "\1", "é" * 100]
TILLS = [-(2**63), -4, -3, -2, -1, 0, 1, 2**32, 2**63 - 1]


def test_pairs_equal_a_model_as_their_values_grow_from_few_to_many(start_cluster: StartCluster, tmp_path: Path) -> None:
    cluster = start_cluster(nodes=1, partitions=2, limits={"memory_table_rows": 1024})
    columns = {"card": "int64", "n": "int64", "shop": "string", "town": "string", "till": "int64"}
    cluster.create_table("visits", schema("card", ["card", "n"], **columns))
    (folder := tmp_path / "pairs").mkdir()
    shutil.copy(ROOT / "tests" / "services" / "pairs.cc", folder)
    tallyhost("build", folder)
    cluster.deploy("pairs", folder / "pairs.wasm")

    noise = random.Random(1)
    rows: dict[int, dict[str, Any]] = {}
    for values in (0, 30, 3000):
        texts, tills = TEXTS + [str(n) for n in range(values)], TILLS + list(range(values))
        # The first card's rows fill several chunks, and later rounds replace rows of earlier ones.
        numbers = noise.sample(range(12_000), 7000)
        for n in numbers:
            shop, town = noise.choices(texts, k=2)
            rows[n] = {"card": n % 200 * (n > 8000), "n": n, "shop": shop, "town": town, "till": noise.choice(tills)}
        cluster.retrying("POST", "/v1/tables/visits/rows?on_conflict=replace", [rows[n] for n in numbers]).ok()
        expected = {
            "texts": Counter((row["shop"], row["town"]) for row in rows.values()),
            "mixed": Counter((row["till"], row["town"]) for row in rows.values()),
            "numbers": Counter((row["till"], len(row["shop"].encode())) for row in rows.values()),
        }
        for shape in ("row", "key", "row", "row"):
            answer = cluster.call(f"pairs/{shape}", {}).ok()
            assert answer["addresses"] == 1
            for name, counts in expected.items():
                assert sorted(answer[name]) == sorted([*pair, count] for pair, count in counts.items()), (shape, name)
