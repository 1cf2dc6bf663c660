# After one failed removal, a key file kept deleted rows until a purge

**Status:** Fixed.

**Found by:** the core tester.

**How it showed:** Nine scrub intervals after a passing `EIO`, the file had a dropped row's text.

**Cause:** Only a purge tried the removal again.

**Fix:** Each pass of the scrubber does too, and a file that stays does not hold up the others.

**Test:** `test_a_purge_or_a_scrub_removes_a_key_file_that_could_not_be_removed_before`

**Cost:** None.
