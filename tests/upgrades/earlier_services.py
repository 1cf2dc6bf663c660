"""Modules that earlier releases built, and a cluster that has one."""

import json
import lzma
import tarfile
from pathlib import Path
from typing import Any

from conftest import StartCluster
from format_fixtures import FIXTURES
from harness import Cluster


def module(name: str, folder: Path) -> Path:
    """Unpacks one of fixtures/modules."""
    path = folder / f"{name}.wasm"
    path.write_bytes(lzma.decompress((FIXTURES / "modules" / f"{name}.wasm.xz").read_bytes()))
    return path


def start_unfinished(start_cluster: StartCluster, folder: Path, release: str = "0.7.0", **options: Any) -> Cluster:
    """One node with four partitions on that release's data folder, with its service `risk`, before `upgrade finish`."""
    with tarfile.open(FIXTURES / f"release-{release}.tar.xz") as archive:
        archive.extractall(folder / "fixture", filter="tar")
    cluster = start_cluster(nodes=1, **options)
    cluster.stop(1)
    cluster.wipe(1)
    (folder / "fixture" / "data").rename(cluster.data_dir(1))
    token = json.loads((folder / "fixture" / "data.json").read_text())[0][0]["token"]
    file = cluster.dir / "cluster.json"
    file.write_text(json.dumps({**json.loads(file.read_text()), "token": token}))
    cluster.start(1)
    return cluster
