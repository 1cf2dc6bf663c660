"""Runs clang-tidy on C++ files in parallel, and prints each finding once."""

import argparse
import json
import re
import shlex
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

FINDING_START = re.compile(r"^(?=\S+:\d+:\d+: (?:error|warning): )", re.MULTILINE)


def guest_flags(build: Path) -> list[str]:
    """How services are compiled. They are not in CMake's database, as they are built for another target."""
    flags = shlex.split(Path("sdk/flags.txt").read_text(), comments=True)
    return [flag for flag in flags if not flag.startswith(("-Wl,", "-mexec-model"))] + [
        "-Isdk/include",
        f"-isystem{build}/sdk/include",
    ]


def command_for(file: Path, build: Path, built: set[Path]) -> list[str]:
    command = ["clang-tidy-19", "--quiet", str(file)]
    if file.resolve() in built:
        return [*command, "-p", str(build)]
    if file.name.endswith("_fuzz.cc"):
        return [*command, "--", "-std=c++23", "-Isrc", "-Isdk/include"]
    return [*command, "--", *guest_flags(build)]


def findings(command: list[str]) -> list[str]:
    run = subprocess.run(command, capture_output=True, text=True, check=False)
    if run.returncode == 0:
        return []
    return [text for text in FINDING_START.split(run.stdout) if text] or [run.stderr]


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--build", type=Path, required=True)
    parser.add_argument("--jobs", type=int, required=True)
    parser.add_argument("files", type=Path, nargs="+")
    args = parser.parse_args()

    database = json.loads((args.build / "compile_commands.json").read_text())
    built = {Path(entry["file"]).resolve() for entry in database}
    largest_first = sorted(args.files, key=lambda file: -file.stat().st_size)
    seen: set[str] = set()
    with ThreadPoolExecutor(args.jobs) as pool:
        for texts in pool.map(findings, [command_for(file, args.build, built) for file in largest_first]):
            for text in texts:
                headline = text.partition("\n")[0]
                if headline not in seen:
                    seen.add(headline)
                    print(text, end="", flush=True)
    print(f"clang-tidy: {len(seen)} findings in {len(args.files)} files")
    return 1 if seen else 0


if __name__ == "__main__":
    sys.exit(main())
