# One wrong bit on each node took out result groups that had no damage

**Status:** Fixed.

**Found by:** the gaps tester.

**How it showed:** 12 of 24 groups had no readable replica.

**Cause:** Nothing scrubbed the result store, and the first wrong byte set all of it aside. The copies that followed met the peers' wrong
bytes, so those did the same. A read that met damage inside a scan also waited for a lock that its own thread held.

**Fix:** `ResultScrubber` checks every file once in each `scrub_interval`. A read or a compaction that meets damage moves nothing, and
compactions pause. The caretaker sets the store aside once the peers hold every group.

**Test:** `test_a_wrong_bit_in_a_stored_result_is_found_unasked`, `test_wrong_bits_in_other_groups_on_all_nodes_at_once_lose_no_result` and
`Rocks.R4_AFlippedBitInATableCostsOnlyItsBlockUntilTheStoreIsSetAside`.

**Cost:** Up to `scrub_bytes_per_s` of further reads. A damaged store that no peer can replace is not compacted, and a purge that meets the
damage fails. Damage that keeps RocksDB from opening or from taking writes still sets the whole store aside at once.

**What failed:** A scrub that only scanned the keys missed a flipped bit. A scan reads no filter, and takes blocks from the cache.
