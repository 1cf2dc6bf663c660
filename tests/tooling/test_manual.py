"""Every link of the manual leads somewhere, and so does every page that a source file names."""

import functools
import re
import subprocess
from pathlib import Path

from harness import ROOT

CODE = re.compile(r"```.*?```|`[^`\n]*`", re.DOTALL)
LINK = re.compile(r"\]\(([^():#\s]*)(?:#([^()\s]+))?\)")


def tracked(*patterns: str) -> list[Path]:
    names = subprocess.run(["git", "ls-files", *patterns], cwd=ROOT, check=True, capture_output=True, text=True).stdout
    return [ROOT / name for name in names.splitlines()]


@functools.cache
def anchors(page: Path) -> set[str]:
    headings = re.findall(r"^#+ (.*)", re.sub(r"```.*?```", "", page.read_text(), flags=re.DOTALL), re.MULTILINE)
    return {re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-") for heading in headings}


def test_no_link_is_dead():
    dead = []
    for page in tracked("*.md", ":!journal"):
        for path, anchor in LINK.findall(CODE.sub("", page.read_text())):
            # The bundle's README is moved to the bundle's top.
            folder = ROOT if page.name == "README.bundle.md" else page.parent
            target = folder / path if path else page
            if not target.exists() or (anchor and anchor not in anchors(target)):
                dead.append(f"{page.relative_to(ROOT)}: {path}#{anchor}")
    assert not dead, "\n".join(dead)


def test_the_pages_that_sources_name_exist():
    missing = [
        f"{source.relative_to(ROOT)}: {name}"
        for source in tracked("*.h", "*.cc", "*.py", "*.sh", "*.cmake", "*.toml", "*.yml", "*.js")
        for name in re.findall(r"\b(?:docs|journal)/[\w./-]+\.md", source.read_text())
        if not (ROOT / name).exists()
    ]
    assert not missing, "\n".join(missing)
