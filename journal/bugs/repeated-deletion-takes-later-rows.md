# A repeated deletion by content removed rows that were loaded since

**Status:** Fixed

**Found by:** the loading fix tester, in the fix of [files that start alike](../sources-of-rows.md)

**How it showed:** A keyed deletion kept five rows for another file. After they were deleted and loaded anew, its repeat removed them. A
repeated insert got `same_start` in place of its first counts.

**Cause:** Each try checked the source anew, so the repeat went to partitions that had never seen the write's id.

**Fix:** The key's note keeps what the first check found, and a repeat goes by it. A repeated deletion also checks again, and spares the rows
that have become another file's, in case its first try did not reach them.

**Test:** `tests/loading/test_sources.py`, `test_a_repeated_deletion_gives_its_first_counts_and_deletes_nothing` and
`test_a_repeated_insert_gives_its_first_counts_after_its_file_was_corrected`

**Cost:** A few bytes in a key's note, which no release has stored yet. A repeat may read its body twice. Not measured.
