# A copy that started by itself brought erased rows back

**Status:** Fixed in 0.10.0.

**Found by:** the reviewer of the project's admitted faults, and the tester of loads and followers.

**How it showed:** After a delete and a purge here, `VACUUM FULL` there brought the row back, also in a table with versions. So did a rewrite of a Delta table.

**Cause:** Only a table with versions remembered deletes, and a copy of PostgreSQL never asked for those.

**Fix:** A client's delete in a mirror leaves the hash of its key for ever. A copy that nobody asked for leaves those keys out, and any other change from the source forgets the hash. In a Delta mirror without a key, a delete that finds a row leaves a mark in its partition, and a copy stops at that. For deletes from before level 4, it also stops if it has fewer rows than it loaded, unless they expire.

**Test:** `tests/follow/test_erased_rows.py`.

**Cost:** Level 4. 32 bytes for each such row, also after its table is dropped, and a hash and a look-up for each change of a mirror while its partition has any deleted version. Before a copy without a key, one entry in each partition.

**What failed:** Stopping at any copy after a delete is simpler, but the first erasure would end all unattended upkeep. Counting rows was the only check without a key at first, and could not tell a delete from an expiry.

**What is left:** A change that only a copy has seen [may leave the row out](truncated-source-lacks-a-deleted-key.md).
