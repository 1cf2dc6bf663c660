# Each migration makes a follower's copy start over

**Status:** Open.

**Found by:** a review of the known issues.

**How it showed:** Any `ALTER TABLE` that waits for the copy's lock ends the copy.

**Cause:** All queries of the source would queue behind that statement, so the copy lets go, and its snapshot is lost with its transaction.

**Fix:** Not tried. It could copy by ranges of keys under an exported snapshot, and hold the lock for one range at a time.

**Test:** `test_a_copy_goes_on_after_a_migration`, expected to fail.
