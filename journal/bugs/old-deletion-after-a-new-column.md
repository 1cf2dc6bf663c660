# The repeat of a deletion by content that b4b186c took deleted rows that were loaded since

**Status:** Fixed.

**Found by:** the loading fix tester.

**How it showed:** The table had gained a column that the deletion ignored, and the file had been loaded again. The repeat deleted some of the new rows.

**Cause:** The new column changes the digests, and so the partitions. Only [repeated inserts](old-keys-have-no-note.md) asked every partition for the first outcome.

**Fix:** Deletions ask too. If the table may have gained a column and the first try did not delete every row, the repeat is refused with `stored_in_part`.

**Test:** `test_a_repeated_deletion_by_content_spares_rows_that_were_loaded_since`.

**Cost:** That refusal also meets the repeat of a finished deletion that had missed some rows.
