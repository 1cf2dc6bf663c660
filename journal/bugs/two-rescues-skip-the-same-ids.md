# After two rescues from one copy of a disk, a new table has the rows of a forgotten one

**Status:** Fixed.

**Found by:** the fixer of the rescues, on a lead from reading the code. It is a gap in the fix for [a single rescue](new-table-takes-a-forgotten-id.md).

**How it showed:** The catalog went on from a copy of one disk, and a table was made and filled. Then it went on from the same copy again, with the other nodes' copies of the catalog damaged. A new table answered its first insert of 100 rows with 100 duplicates.

**Cause:** Both rescues skipped the same 10,000 ids.

**Fix:** A leader skips up to 100,000 more, at random. The second rescue starts from the same state as the first, so only chance or a clock can make them differ, and clocks may be wrong.
If the two histories make `n` tables in all, they share an id with a chance of about `n` in 100,000. The same holds for principals.

**Test:** `test_two_rescues_from_one_copy_give_out_different_ids`.

**Cost:** Skipping ends after about 35,000 such elections, where it was 200,000. If the second rescue skips fewer ids, the forgotten table's rows stay on the disks, out of reach, until later ids pass it.
