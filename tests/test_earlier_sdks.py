"""A service that an earlier SDK built is named, whatever was done to its module."""

import shutil
import subprocess
from pathlib import Path

from conftest import StartCluster
from harness import BUILD, eventually
from test_service_checks import HEAD, route


def test_a_stripped_module_of_an_earlier_sdk_is_named(start_cluster: StartCluster, tmp_path: Path) -> None:
    shutil.copytree(BUILD / "sdk" / "include", tmp_path / "include")
    exports = tmp_path / "include" / "tallyhost" / "detail" / "exports.h"
    exports.write_text(exports.read_text().replace("abi::kSdkRevision", "0"))
    (tmp_path / "service.cc").write_text(HEAD + route("One", "1"))
    flags = [f"@{BUILD}/sdk/flags.txt", "-Iinclude", "-Wl,--strip-all"]
    subprocess.run(["clang++-19", *flags, "service.cc", "-o", "bare.wasm"], cwd=tmp_path, check=True)
    cluster = start_cluster(nodes=1)
    cluster.deploy("bare", tmp_path / "bare.wasm")
    assert cluster.call("bare/One", {}).ok() == 1
    eventually(lambda: "bare was built with an earlier SDK" in str(cluster.retrying("GET", "/v1/cluster").ok()))
