# A checkpoint that was written and not stored left deleted rows and erased results for good

**Status:** Fixed.

**Found by:** the `races` tester, at b4b186c.

**How it showed:** One `open` failed during a backup. A later purge succeeded, and the erased answer was still in the group's folder.

**Cause:** A checkpoint deleted only the files that the last stored one had named.

**Fix:** After each stored checkpoint, all in the folder that it does not name is deleted, and a failure to do so is tried again while
purges wait.

**Test:** `test_a_checkpoint_that_was_written_and_not_stored_leaves_no_file`.

**Cost:** One listing of a folder for each checkpoint.
