# A table that is hashed by a domain column stopped its follower

**Status:** Fixed in 0.10.0.

**Found by:** the [second reader](../postgres-copies.md#tried-by-a-second-reader) of the count of rows.

**How it showed:** One partition was rewritten and another attached, and the follower asked for `--copy-again`.

**Cause:** `UNION` gave the log's keys the base type, which `satisfies_hash_partition` refuses.

**Fix:** They are cast back to their domains.

**Test:** `test_a_table_may_be_hashed_by_a_domain`.

**Cost:** One query for each column of the key, in such a copy.
