# With a lower `body_bytes`, a file that loaded could not be corrected

**Status:** Fixed.

**Found by:** the tester of the loading fixes.

**How it showed:** With 9 MiB, each correction of a file of 5.3 MB ended with 413.

**Cause:** The requests of [a correction](half-corrected-file-is-counted.md) can be larger than a piece.

**Fix:** After such a refusal the loader deletes the old rows, and sends the file in pieces.

**Test:** `test_a_correction_needs_no_larger_body_than_a_load`.

**Cost:** Such a correction is not one step in each partition.
