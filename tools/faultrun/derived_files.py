"""Spoils the files of stored sums and of their menu. They are derived, so no answer may change."""

import contextlib
import os
import random
import re
from pathlib import Path

SUMS = re.compile(r".*/(sums/\d+/\d+|menu)/[^/]+")


class DerivedFiles:
    def __init__(self, folder: Path, seed: int) -> None:
        self._folder = folder
        self._random = random.Random(seed)
        self._earlier: dict[Path, bytes] = {}

    def spoil(self) -> None:
        """Also under running nodes. A few files, or half of them, are removed or given other bytes."""
        share, other = self._random.choice([0, 0.02, 0.5]), b""
        for path in self._find():
            if self._random.random() >= share:
                continue
            with contextlib.suppress(FileNotFoundError), path.open("r+b") as file:
                present = file.read()
                at = self._random.randrange(len(present) + 1)
                flipped = present[:at] + bytes(byte ^ 1 for byte in present[at : at + 1]) + present[at + 1 :]
                spoilt = self._random.choice([None, present[:at], flipped, other, self._earlier.get(path, b"")])
                self._earlier[path] = other = present
                if spoilt is None:
                    path.unlink()
                    continue
                file.seek(0)
                file.write(spoilt)
                file.truncate()

    def _find(self) -> list[Path]:
        paths = (Path(folder, name) for folder, _, names in os.walk(self._folder) for name in names)
        return sorted(path for path in paths if SUMS.fullmatch(str(path)))
