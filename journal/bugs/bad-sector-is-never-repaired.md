# A bad sector in the result store or the log was never repaired

**Status:** Fixed.

**Found by:** the `storage` tester, at b4b186c.

**How it showed:** With `EIO` at one offset of a table file, a result got `503` for good beside two sound replicas. In the log, it kept the
node from starting.

**Cause:** Only wrong bytes counted as damage there.

**Fix:** A read that gets `EIO` four times in half a second is damage, in the node's own files and in RocksDB's tables alike. The store or
the log is then set aside, and copied from the peers. RocksDB's manifest is read another way, and is not covered.

**Test:** `test_a_bad_sector_in_the_result_store_is_repaired_from_the_peers` and `test_a_bad_sector_in_the_log_is_repaired_from_the_peers`.

**Cost:** A disk that refuses reads for longer than that, and still takes a rename, costs the node a copy of its data.
