# A followed file skipped new values of known keys

**Status:** Fixed

**Found by:** the follow tester

**How it showed:** A file with new prices for the same keys was passed over.

**Cause:** A record hashes only the keys, and the follower took that as proof of the values.

**Fix:** The CRC of the text must match too. A file is known by its inode and its birth time.

**Test:** `test_new_values_of_known_keys_are_stored`

**Cost:** `SourceRecord::origin`, at level 2. A replaced file keeps a record, and each start reads a loaded file once more.
