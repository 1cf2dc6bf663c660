# A purge drops all earlier times of the archive without asking

**Status:** Fixed

**Found by:** the review of the known faults.

**How it showed:** It printed a note, and went on.

**Cause:** Nobody was asked.

**Fix:** The note says that every table is meant, and at a terminal the command waits for a yes.

**Test:** `test_purge_at_a_terminal.py`.

**Cost:** None known.

**What failed:** Nothing.
