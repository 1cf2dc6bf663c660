# A promotion in the middle of a catch-up destroys a replaced table

**Status:** Fixed

**Found by:** the tester of the operator's tools.

**How it showed:** A table was replaced during a large load. The promoted standby had neither edition, and answered `500 table_missing`.

**Cause:** A cut ended after 32 MiB even without a point. The partitions applied the swap's drop, and the promotion went back to a catalog that listed the old generation.

**Fix:** Nothing is applied before its point is in hand, and a cut ends where the primary began to alter or drop a table. See [the decision](../promotion-by-what-was-read.md).

**Test:** `test_a_lost_archive_leaves_no_part_of_a_replacement` and the seeded model in `test_promotion.py`; `StandbyBacklog`.

**Cost:** The leader needs disk for a stretch without a point, and shows none of it until it has all.

**What failed:** Nothing.
