# A grown file that conflicts only in an empty text still takes the claim

**Status:** Fixed.

**Found by:** the tester of the rows' mends.

**How it showed:** A small file was loaded, and a column without a value was updated to `""` (or the other way round). The grown file got `409 row_conflict`. The deletion of the stored file then answered `{"deleted": 0, "shared": 2}`, though no other file
is stored. With any other new value it deletes both rows.

No fix caused it: [the fix](refused-file-takes-the-claim.md) misses it, and the README names only conflicts after the first 8 MiB.

**Cause:** `check_growth` finds a changed row by `RowHashes::check`, to which neither no value nor the empty text adds anything. The partition tells the two apart, after the claim has moved.

**Fix:** A third hash, which is not stored, says which columns have the empty text.

**Test:** `test_a_grown_file_that_conflicts_in_an_empty_text_leaves_the_claim` in `tests/test_claims_and_empty_texts.py`.

**Cost:** Eight more bytes for each row that a check finds.

**Since:** Tests named here were removed in f6cd6258, when [sources](../sources.md) replaced the mechanism, and `tests/loading/` tests them.
