"""Makes the system calls of real nodes fail, through a library that they preload."""

from __future__ import annotations

import contextlib
import subprocess
from collections.abc import Iterator
from pathlib import Path

import pytest

HANG = -1  # For an errno: the call waits until the fault ends.


class FailingCalls:
    """For the processes that a test starts from now on."""

    def __init__(self, folder: Path, monkeypatch: pytest.MonkeyPatch) -> None:
        library, self._rule = folder / "failing_calls.so", folder / "failing_calls.rule"
        source = Path(__file__).with_suffix(".c")
        subprocess.run(["clang-19", "-shared", "-fPIC", "-o", library, source], check=True)
        monkeypatch.setenv("LD_PRELOAD", str(library))
        monkeypatch.setenv("FAILING_CALLS", str(self._rule))

    @contextlib.contextmanager
    def failing(self, call: str, number: int, pattern: object = "*", *, once: bool = False) -> Iterator[None]:
        """Fails a call that failing_calls.c names, such as "open" or "write", with this errno, on matching paths."""
        draft = self._rule.with_suffix(".draft")
        draft.write_text(f"{call} {number} {int(once)} {pattern}")
        draft.rename(self._rule)
        try:
            yield
        finally:
            self._rule.unlink(missing_ok=True)

    def nearly_full(self, folder: Path, free_mib: int) -> contextlib.AbstractContextManager[None]:
        """The disk of this data folder seems to have only so much room."""
        return self.failing("measure", free_mib, f"{folder}*")
