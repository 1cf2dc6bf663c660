# A topic that is read anew erases a row that was made again and then updated by a client

**Status:** Open.

**Found by:** a tester of the followers' fixes.

**How it showed:** The topic had version 1, a tombstone and version 2, and a client stored 3. After `--end` and a new reading, the row was gone.

**Cause:** The old tombstone keeps version 3, so 2 is stale. The topic and table look as they do when [a stale message follows a true delete](tombstone-forgets-the-stored-version.md).

**Fix:** None has been tried. The rule that dropped the stored version brought deleted rows back instead.

**Test:** `test_a_new_reading_keeps_a_reborn_row_that_a_client_updated` is expected to fail.
