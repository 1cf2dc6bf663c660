# A change of `version_by` made a mirror forget its erasures

**Status:** Fixed in 0.10.0.

**Found by:** the tester of the fixes of loads.

**How it showed:** After a delete, `table put` with or without `version_by`, and `VACUUM FULL`, the row was back.

**Cause:** The hash of a deleted key covers the id of the version's column.

**Fix:** A mirror with versions also keeps the hash that a table without them has. That one decides where the other is not found.

**Test:** `test_it_stays_out_after_a_change_of_version_by`.

**Cost:** Twice the bytes, hashes and look-ups for the deletes of a mirror with versions.
