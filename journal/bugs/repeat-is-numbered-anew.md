# A keyed repeat that needed the newer table lost some rows and doubled others

**Status:** Fixed

**Found by:** the API fix tester, as a gap in the fix of [the repeat by a newer table](repeat-is-read-by-a-newer-table.md)

**How it showed:** A replace with a `source` was stored in part. The table gained a column and `version_by`. The repeat got `200`, with some 800 rows missing and as many doubled.

**Cause:** Partitions that the first try had missed refused the old reading. The second reading counted the new column in the digests, so the rows went to other partitions.

**Fix:** The second reading numbers the rows by the first one's columns.

**Test:** `tests/writes/test_repeats_after_changes.py`

**Cost:** None.
