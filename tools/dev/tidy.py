"""Runs clang-tidy on C++ files in parallel, and prints each finding once.

A file that passed is not checked again while it, its headers, its flags and the checks stay the same.
"""

import argparse
import functools
import hashlib
import json
import re
import shlex
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

FINDING_START = re.compile(r"^(?=\S+:\d+:\d+: (?:error|warning): )", re.MULTILINE)


def built_flags(build: Path) -> dict[Path, list[str]]:
    """The flags of each file that CMake compiles, with this checkout's paths made relative."""
    flags = {}
    for entry in json.loads((build / "compile_commands.json").read_text()):
        words = shlex.split(entry["command"].replace(f"{Path.cwd()}/", ""))
        flags[Path(entry["file"]).resolve()] = words[1 : words.index("-o")]
    return flags


def other_flags(file: Path, build: Path) -> list[str]:
    """Fuzz targets are compiled only in their own build, and services for another target."""
    if file.name.endswith("_fuzz.cc"):
        return ["-std=c++23", "-Isrc", "-Isdk/include"]
    flags = [flag for flag in Path("sdk/flags.txt").read_text().split() if not flag.startswith(("-Wl,", "-mexec"))]
    return [*flags, "-Isdk/include", f"-isystem{build}/sdk/include"]


@functools.cache
def digest(path: str) -> bytes:
    return hashlib.sha256(Path(path).read_bytes()).digest()


def fingerprint(file: Path, flags: list[str]) -> str:
    rule = subprocess.run(["clang++-19", *flags, "-M", str(file)], capture_output=True, text=True, check=False).stdout
    inputs = [".clang-tidy", "/usr/bin/clang-tidy-19", str(file), *shlex.split(rule.replace("\\\n", " "))[1:]]
    return hashlib.sha256(b"".join(map(digest, inputs)) + shlex.join([str(file), *flags]).encode()).hexdigest()


def findings(file: Path, flags: list[str], passed: Path) -> list[str]:
    mark = passed / fingerprint(file, flags)
    if mark.exists():
        return []
    command = ["clang-tidy-19", "--quiet", str(file), "--", *flags]
    run = subprocess.run(command, capture_output=True, text=True, check=False)
    if run.returncode != 0:
        return [text for text in FINDING_START.split(run.stdout) if text] or [run.stderr]
    mark.touch()
    return []


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--build", type=Path, required=True)
    parser.add_argument("--passed", type=Path, required=True, help="a folder in which to remember what passed")
    parser.add_argument("--jobs", type=int, required=True)
    parser.add_argument("files", type=Path, nargs="+")
    args = parser.parse_args()
    args.passed.mkdir(parents=True, exist_ok=True)
    built = built_flags(args.build)

    def check(file: Path) -> list[str]:
        return findings(file, built.get(file.resolve()) or other_flags(file, args.build), args.passed)

    seen: set[str] = set()
    with ThreadPoolExecutor(args.jobs) as pool:
        for texts in pool.map(check, sorted(args.files, key=lambda file: -file.stat().st_size)):
            for text in texts:
                headline = text.partition("\n")[0]
                if headline not in seen:
                    seen.add(headline)
                    print(text, end="", flush=True)
    print(f"clang-tidy: {len(seen)} findings in {len(args.files)} files")
    return 1 if seen else 0


if __name__ == "__main__":
    sys.exit(main())
