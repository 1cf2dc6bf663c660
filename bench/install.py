"""Installs what the peers need, where it is missing. Standard library only."""

import os
import shutil
import subprocess
from pathlib import Path

DEBIAN_PROGRAMS = {
    "tarantool": ("tarantool", Path("/usr/bin/tarantool")),
    "clickhouse": ("clickhouse-server", Path("/usr/sbin/clickhouse-server")),
}
CONDA_PACKAGES = ("python=3.12", "python-duckdb", "numpy", "pyarrow", "msgpack-python")
CHDB_PACKAGE = "chdb@3.4.0"
CACHE = Path(os.environ.get("XDG_CACHE_HOME") or Path.home() / ".cache") / "tallyhost"
SERVICE_POLICY = "/usr/sbin/policy-rc.d"


def as_root(*command: str, text: str = "") -> None:
    prefix = [] if os.geteuid() == 0 else ["sudo"]
    subprocess.run([*prefix, "env", "DEBIAN_FRONTEND=noninteractive", *command], input=text.encode(), check=True)


def ensure_debian_peers(peers: list[str]) -> None:
    """Debian starts a server when it installs one. A policy file forbids that now, and disabling it does at boot."""
    wanted = [DEBIAN_PROGRAMS[peer] for peer in peers if peer in DEBIAN_PROGRAMS]
    missing = [package for package, program in wanted if not program.exists()]
    if not missing:
        return
    own_policy = not Path(SERVICE_POLICY).exists()
    if own_policy:
        as_root("install", "-m", "755", "/dev/stdin", SERVICE_POLICY, text="#!/bin/sh\nexit 101\n")
    try:
        as_root("apt-get", "update", "-qq")
        as_root("apt-get", "install", "-qq", "--yes", "--no-install-recommends", *missing)
    finally:
        if own_policy:
            as_root("rm", SERVICE_POLICY)
    if Path("/run/systemd/system").is_dir():
        for package in missing:
            if any(Path("/etc/systemd/system").glob(f"*.wants/{package}.service")):
                as_root("systemctl", "disable", "--now", package)


def ensure_chdb() -> Path:
    """Current ClickHouse as a library. None of the package's scripts is run."""
    folder = CACHE / "chdb"
    library = folder / "node_modules/@chdb/lib-linux-x64-gnu/libchdb.so"
    if not library.exists():
        if not shutil.which("npm"):
            raise SystemExit("npm is needed to install chDB")
        subprocess.run(["npm", "install", "--ignore-scripts", "--prefix", str(folder), CHDB_PACKAGE], check=True)
    return library


def has_peer_modules(python: Path) -> bool:
    check = [str(python), "-c", "import duckdb, msgpack, numpy, pyarrow"]
    return python.exists() and subprocess.run(check, capture_output=True, check=False).returncode == 0


def ensure_peer_python() -> Path:
    """The project's own environment if it has the modules, and otherwise one for the peers."""
    own = CACHE / "peers-env"
    for environment in (CACHE / "env", own):
        if has_peer_modules(environment / "bin/python"):
            return environment / "bin/python"
    micromamba = shutil.which("micromamba", path=os.pathsep.join([*os.get_exec_path(), str(CACHE / "bin")]))
    if not micromamba:
        raise SystemExit("micromamba is needed to install DuckDB from conda-forge")
    subprocess.run([micromamba, "create", "-y", "-q", "-p", str(own), "-c", "conda-forge", *CONDA_PACKAGES], check=True)
    return own / "bin/python"
