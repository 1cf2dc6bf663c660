"""Stages whose `partition` has several `Rows`: the build refuses them, and `key` takes their bodies as they are."""

from __future__ import annotations

import functools
import re
import tempfile
from pathlib import Path

from harness import tallyhost

AS_WRITTEN = "as-written.txt"  # Beside a service.cc that as_key() has made.


def key_of(column: str, source: str) -> str:
    """A PartitionColumn of the column's table, which the source need not declare."""
    [table] = set(re.findall(rf'Column<"(\w+)\.\w+", [^;]*> {column};', source))
    declared = re.search(rf'PartitionColumn<"{table}\.\w+", [^;]*> (\w+);', source)
    return declared[1] if declared else f'PartitionColumn<"{table}.card", std::int64_t>{{}}'


def as_key(source: str) -> str:
    """Makes each `partition` of several `Rows` a `key` of as many `Group`s, whose rows have the same columns."""

    def group(rows: re.Match[str]) -> str:
        return f"Group<{key_of(rows[1], source)}, {rows[1]}"

    def function(found: re.Match[str]) -> str:
        return "void key(" + re.sub(r"Rows<(\w+)", group, found[1]) if found[1].count("Rows<") > 1 else found[0]

    return re.sub(r"void partition\(([^)]*)", function, source)


@functools.cache
def refused_routes(source: str) -> frozenset[str]:
    """The routes that the build refuses for their inputs. It fails if there is any other error."""
    with tempfile.TemporaryDirectory() as folder:
        Path(folder, "service.cc").write_text(source)
        printed = tallyhost("build", folder, "--output", Path(folder, "service.wasm"), check=False).stderr
    routes = set()
    for error in re.split(r":\d+: error: ", printed)[1:]:
        assert "partition() takes only one Rows or Groups" in error, error
        routes.add(re.findall(r'\| .*TH_ROUTE\("\w+ /([^"]+)"', error)[0])
    assert routes, printed
    if "too many errors" not in printed:
        return frozenset(routes)
    rest = re.sub(r'TH_ROUTE\("\w+ /([^"]+)".*', lambda route: "" if route[1] in routes else route[0], source)
    return refused_routes(rest) | routes


def check_wrong_join(service: Path, route: str, body: str = "{}") -> None:
    """It is refused as it was written. As a `key`, its answer does not depend on where the rows lie."""
    assert route.split("?")[0] in refused_routes((service / AS_WRITTEN).read_text())
    together, apart = (tallyhost("test", service, route, body, f"--partitions={n}").stdout for n in (1, 64))
    assert together == apart
