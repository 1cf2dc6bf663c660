"""Turns the links of a bundle's pages into plain text where only the source has what they lead to."""

import re
import sys
from pathlib import Path

LINK = re.compile(r"!?\[([^\[\]]*)\]\(([^():#\s]+)(?:#[^()\s]*)?\)")


def unlink_source(page: Path, source_folder: Path) -> None:
    """A link that is dead in the source too is left for the tests to find."""

    def mend(link: re.Match[str]) -> str:
        only_in_source = not (page.parent / link[2]).exists() and (source_folder / link[2]).exists()
        return f"{link[1]} (in the source)" if only_in_source else link[0]

    page.write_text(LINK.sub(mend, page.read_text(encoding="utf-8")), encoding="utf-8")


if __name__ == "__main__":
    bundle, source = map(Path, sys.argv[1:])
    for found in bundle.rglob("*.md"):
        unlink_source(found, source / found.parent.relative_to(bundle))
