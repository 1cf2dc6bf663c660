"""Spoils the files of slices in a stopped node's folder. They are derived, so no answer may change."""

import random
from pathlib import Path


class SliceFiles:
    def __init__(self, folder: Path, seed: int) -> None:
        self._folder = folder
        self._random = random.Random(seed)
        self._earlier: dict[Path, bytes] = {}

    def spoil(self) -> None:
        """Each file is torn, put back to what it was at an earlier call, or left alone."""
        for path in sorted([*self._folder.rglob("*.slices.derived"), *self._folder.rglob("*.records.derived")]):
            present = path.read_bytes()
            torn = present[: self._random.randrange(len(present) + 1)]
            path.write_bytes(self._random.choice([torn, self._earlier.setdefault(path, present), present]))
