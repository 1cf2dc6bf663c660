# A stopped archive, or a second standby, leaves two primaries

**Status:** Fixed

**Found by:** the review of the known faults.

**How it showed:** After `archive stop`, `promote` lost a write and both clusters confirmed more. Two standbys that were promoted at once both did.

**Cause:** A stopped archive looked like a dead primary, and `successor` was read and then written.

**Fix:** A stop leaves a mark, which refuses a promotion without the flag. A standby writes a claim, and goes on only if it lists no other.

**Test:** `test_a_stopped_archive_needs_the_flag_…` and `test_no_primary_is_stopped_beside_the_claim_…` in `test_promotion.py`.

**Cost:** `archive stop` waits up to 3 s for its mark. Without that mark, as when the archive is out of reach, the primary counts as cut off.

**What failed:** The stop's own entry cannot serve, as the writer ends before it has stored that.
