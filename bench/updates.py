"""Times updates against replaces of the same rows through HTTP, on the local cluster that `--dir` names."""

import argparse
import hashlib
import http.client
import itertools
import json
import random
import statistics
import time
import uuid
from pathlib import Path
from typing import Any
from urllib.parse import urlsplit

TYPES = {"card": "string", "id": "string", "ts": "timestamp", "merchant": "string", "amount": "decimal(12,2)"}
TYPES |= {"currency": "string", "device": "int64", "status": "string", "version": "int64"}
HEADERS = {"replace": ",".join(TYPES), "update": "card,id,status,version"}
LOAD_ROWS = 100_000
REPEATS = {1: 400, 100: 100, 50_000: 5}  # By the rows of a body.


def line(rule: str, number: int, version: int) -> str:
    digest = hashlib.blake2b(str(number).encode(), digest_size=16).digest()
    mixed = int.from_bytes(digest)
    key, change = f"card-{mixed % 100_003},{uuid.UUID(bytes=digest)}", f"status-{version % 5},{version}"
    if rule == "update":
        return f"{key},{change}"
    ts = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(1_767_225_600 + number))
    return f"{key},{ts},merchant-{mixed % 99_991},{mixed % 49_999 / 100:.2f},EUR,{mixed % 200_003},{change}"


class Node:
    def __init__(self, folder: Path) -> None:
        cluster = json.loads((folder / "cluster.json").read_text())
        self._token = cluster["token"]
        self._connection = http.client.HTTPConnection(urlsplit(cluster["nodes"][0]["url"]).netloc)

    def send(self, method: str, path: str, body: str = "", kind: str = "application/json") -> Any:
        headers = {"Authorization": f"Bearer {self._token}", "Content-Type": kind}
        self._connection.request(method, f"/v1/tables/{path}", body.encode(), headers)
        response = self._connection.getresponse()
        answer = response.read()
        if response.status >= 300:
            raise SystemExit(answer.decode())
        return json.loads(answer or "null")

    def write(self, rule: str, numbers: list[int], version: int) -> float:
        """Returns the seconds that it took."""
        body = "\n".join([HEADERS[rule], *(line(rule, number, version) for number in numbers)])
        start = time.perf_counter()
        counts = self.send("POST", f"status_changes/rows?on_conflict={rule}", body, "text/csv")
        if counts.get(f"{rule}d" if version else "inserted") != len(numbers):
            raise SystemExit(f"{len(numbers)} rows were answered with {counts}")
        return time.perf_counter() - start


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--dir", type=Path, required=True)
    parser.add_argument("--rows", type=int, default=4_000_000)
    options = parser.parse_args()
    node, draw, versions = Node(options.dir), random.Random(1), itertools.count(1)
    columns = [{"name": name, "type": kind} for name, kind in TYPES.items()]
    schema = {"columns": columns, "partition_by": "card", "order_by": "ts", "primary_key": ["card", "id"]}
    node.send("PUT", "status_changes", json.dumps(schema))
    for first in range(0, options.rows, LOAD_ROWS):
        node.write("replace", list(range(first, min(first + LOAD_ROWS, options.rows))), 0)
    print("| Rows of a body | `version_by` | Replace, median ms | Update, median ms |\n|---|---|---|---|")
    for (size, repeats), versioned in itertools.product(REPEATS.items(), (False, True)):
        node.send("PUT", "status_changes", json.dumps(schema | ({"version_by": "version"} if versioned else {})))
        seconds: dict[str, list[float]] = {rule: [] for rule in HEADERS}
        for _, rule in itertools.product(range(repeats), HEADERS):
            seconds[rule].append(node.write(rule, draw.sample(range(options.rows), size), next(versions)))
        medians = " | ".join(f"{1000 * statistics.median(each):.1f}" for each in seconds.values())
        print(f"| {size:,} | {'yes' if versioned else 'no'} | {medians} |", flush=True)
    node.send("DELETE", "status_changes")


if __name__ == "__main__":
    main()
