"""Other versions of the risk service, made from the source that came with the build under test."""

import re
import secrets
from pathlib import Path


def shipped(build: Path) -> str:
    """A bundle holds its examples, and a build folder lies beside them."""
    root = build.resolve().parent if (build / "CMakeCache.txt").exists() else build
    return (root / "examples/risk/risk.cc").read_text()


def replaced(source: str, pattern: str, replacement: str) -> str:
    changed, count = re.subn(pattern, replacement, source)
    if not count:
        raise SystemExit(f"risk.cc has nothing that matches {pattern}")
    return changed


def with_string_ids(source: str) -> str:
    if "using Id =" in source:
        return replaced(source, "using Id = std::int64_t", "using Id = std::string")
    source = source.replace("min_risk, merchant;", "min_risk;\n  std::optional<std::string> merchant;")
    return replaced(source, r'(_id", | Keys<| Top<)std::int64_t', r"\1std::string")


def with_new_text(source: str) -> str:
    """The message also gets another length, which moves the data behind it."""
    return replaced(source, "from must not be after to", f"to is before from ({secrets.token_hex(16)})")


def with_new_row(source: str) -> str:
    """Every function of rows treats one amount apart. No row has it, so the code differs and the answers do not."""
    amount = (1 << 40) + secrets.randbelow(1 << 40)
    if "rows.chunks()" in source:  # as up to version 0.6
        return replaced(source, r"(amounts\] : rows.chunks\(\)\))", rf"\1 if (amounts[0] != {amount})")
    return replaced(source, r"(amount\] = row;)", rf"\1 if (amount == {amount}) return;")
