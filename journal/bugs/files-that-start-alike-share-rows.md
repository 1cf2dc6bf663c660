# A table without a key drops the rows that two files start with

**Status:** Fixed in part

**Found by:** the `usage` tester and the `known` tester, at b4b186c

**How it showed:** Two tills' files gave 4 of 6 sales, and deleting one took two rows of the other.

**Cause:** A digest depends only on the rows so far.

**Fix:** The nodes look for a stored row that goes on otherwise, and refuse the file until it has a `source`. A deletion keeps shared rows.
See [the design](../sources-of-rows.md). Three cases remain, in whole or in part: [an updated row](fork-at-an-updated-row.md), [simultaneous
loads](simultaneous-files-share-rows.md) and [equal digests](short-texts-share-a-digest.md).

**Test:** `tests/test_sources.py`, `test_a_file_that_starts_like_another_needs_a_source`, `test_files_may_part_in_any_piece_or_between_two`
and `test_files_that_an_earlier_release_let_share_rows_keep_them`

**Cost:** One read of the touched partitions before a body without a key, and before a file's first piece. Pieces that are stored already go
one at a time. A grown file and a deletion by content scan the table, and need every partition. A new message between nodes. Not measured.
