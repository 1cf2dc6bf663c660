# A first send got `409 repeated_body`

**Status:** Fixed

**Found by:** the reviewer of the fixes of `load`

**How it showed:** A body with a new row and a correction was applied, yet refused. Sent again with a key, as the refusal advised, it doubled the new row.

**Cause:** The check expected every row to be inserted, even one that brought its `_row` and `_digest`.

**Fix:** It expects as many insertions as the node numbered rows.

**Test:** `test_a_first_body_with_a_correction_is_no_repeat`

**Cost:** It compares counts. A repeat gets 200 if rows with their own numbers were deleted meanwhile, and at least as many as the node numbers.
