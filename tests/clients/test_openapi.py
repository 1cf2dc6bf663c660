"""docs/openapi.json names every field that a node's answers have."""

import json
from collections.abc import Iterator
from typing import Any

from harness import ROOT, Cluster, tallyhost
from small_tables import create_with

DESCRIPTION = json.loads((ROOT / "docs/openapi.json").read_text())


def properties(schema: dict[str, Any]) -> dict[str, Any]:
    if "$ref" in schema:
        return properties(DESCRIPTION["components"]["schemas"][schema["$ref"].rpartition("/")[2]])
    parts = [properties(part) for part in schema.get("allOf", [])]
    return {name: one for part in [schema.get("properties", {}), *parts] for name, one in part.items()}


def unnamed(value: Any, schema: dict[str, Any], place: str) -> Iterator[str]:
    if isinstance(value, list):
        for one in value:
            yield from unnamed(one, schema.get("items", {}), place)
    elif isinstance(value, dict) and (known := properties(schema)):
        for name, one in value.items():
            yield from unnamed(one, known[name], f"{place}.{name}") if name in known else [f"{place}.{name}"]


def test_no_answer_has_a_field_that_is_not_described(cluster: Cluster) -> None:
    table = create_with(cluster, v="string")
    tallyhost("load", table, "-", "--source=feed", "--dir", cluster.dir, input="k,id\n1,1\n")
    missing: set[str] = set()
    for path in (
        "/v1/cluster",
        "/v1/activity",
        "/v1/tables",
        "/v1/tables/{name}",
        "/v1/principals",
        "/v1/services",
        "/v1/tables/{name}/sources",
    ):
        schema = DESCRIPTION["paths"][path]["get"]["responses"]["200"]["content"]["application/json"]["schema"]
        missing.update(unnamed(cluster.retrying("GET", path.format(name=table)).ok(), schema, path))
    assert not missing
