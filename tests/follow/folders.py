"""Writes the files of a followed folder."""

import os
import time
from collections.abc import Iterable
from pathlib import Path

from feeds import Row
from harness import Cluster
from servers import Follower, report_of

HEADER = "id,account,step\n"


def text_of(rows: Iterable[Row], header: str = HEADER) -> str:
    return header + "".join(",".join(map(str, row)) + "\n" for row in rows)


def put(path: Path, text: str, modified_s: int | None = None) -> Path:
    """The file appears whole."""
    hidden = path.with_name(".part")
    hidden.write_text(text)
    if modified_s is not None:
        os.utime(hidden, (modified_s, modified_s))
    return hidden.rename(path)


def link(path: Path, target: Path) -> None:
    """The link moves in one step."""
    path.with_name(".link").symlink_to(target)
    path.with_name(".link").rename(path)


def append(path: Path, text: str) -> None:
    with path.open("a") as file:
        file.write(text)


def await_a_look(cluster: Cluster, table: str, follower: Follower) -> None:
    now = time.time()
    follower.until(lambda: report_of(cluster, table).get("copying") is False)
    follower.until(lambda: time.time() - report_of(cluster, table).get("lag_us", 1e18) / 1e6 > now)
