"""Spares the nodes of tests from compiling the same service again, by a stand-in for clang on their PATH.

Nodes themselves have no such cache, since they must not load code from a folder that they do not own.
"""

import functools
import hashlib
import os
import shutil
import subprocess
import tempfile
from pathlib import Path

import harness

CACHE = harness.CACHE / "native"
# All that clang reads outside its working folder.
TOOLCHAIN = ["clang-19", "libclang-common-19-dev", "libllvm19", "lld-19", "libsimde-dev"]


def path_without_cache() -> list[str]:
    return [folder for folder in os.get_exec_path() if Path(folder).parent != CACHE]


@functools.cache
def stand_in_folder() -> Path:
    script = Path(__file__).with_suffix(".sh")
    real = shutil.which("clang-19", path=os.pathsep.join(path_without_cache()))
    assert real, "clang-19 is not installed"
    versions = subprocess.check_output(["dpkg-query", "--show", *TOOLCHAIN])
    folder = CACHE / hashlib.sha256(script.read_bytes() + versions + real.encode()).hexdigest()[:16]
    if not (folder / "clang-19").exists():
        folder.mkdir(mode=0o700, parents=True, exist_ok=True)
        with tempfile.TemporaryDirectory(dir=folder) as draft:
            Path(draft, "real").symlink_to(real)
            shutil.copy(script, Path(draft, "clang-19"))
            for name in ("real", "clang-19"):
                Path(draft, name).replace(folder / name)
    return folder


def use(wanted: bool) -> None:
    """Holds for the processes that are started from now on."""
    os.environ["PATH"] = os.pathsep.join(([str(stand_in_folder())] if wanted else []) + path_without_cache())
