# A stored file with millions of rows in one partition could be neither sent again nor deleted

**Status:** Fixed

**Found by:** the `engine` tester, at c1e4fcb

**How it showed:** With 3.6 million rows of one key, any node but the leader timed out, and the leader logged a dropped message.

**Cause:** The check of sources asked for all of a partition's rows at once, and the answer passed `message_bytes`.

**Fix:** It asks for 2 MiB of keys and digests at a time, each with its own range of rows.

**Test:** `test_the_stored_rows_of_one_key_are_found_in_several_messages` in `tests/test_source_claims.py`

**Cost:** More messages. Not measured.

**Since:** Tests named here were removed in f6cd6258, when [sources](../sources.md) replaced the mechanism, and `tests/loading/` tests them.
