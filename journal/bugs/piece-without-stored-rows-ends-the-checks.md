# If all rows of a middle piece have been deleted, a refused file stores rows and keeps the claim

**Status:** Fixed.

**Found by:** the operator tester, at d0bcc98.

**How it showed:** A file of three pieces is loaded into a table without a key. All rows of its second piece are deleted, and a row of the third is updated. The grown file is refused for that row, but only after it has put 2,194 deleted rows back and taken the claim. `table delete --rows` with the stored file then deletes nothing (`4500 kept for another file`). If some rows of the second piece are left, the refusal stores nothing and the deletion works.
It breaks loading.md ("A grown file with a row that has been updated stores nothing new"). It needs a deleted stretch of 8 MiB.

**Cause:** Since 0eb9251, `show_later_pieces` stops at the first piece that has no stored row, and takes it for the end of what is stored. The claim says how far that reaches.

**Fix:** The checks go on for as far as the claim reaches, which the command knows from the mark that the node asked for. A file without a claim has no such bound, and its checks [end as before](fork-at-an-updated-row.md).

**Test:** `tests/test_piece_without_stored_rows.py`.

**Cost:** The pieces that have gone are sent twice.

**Since:** Tests named here were removed in f6cd6258, when [sources](../sources.md) replaced the mechanism, and `tests/loading/` tests them.
