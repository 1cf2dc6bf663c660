# A totals row with an empty key was stored in the table that was proposed for it

**Status:** Fixed

**Found by:** the loading fix tester, in the fix of [totals rows](totals-and-second-headers-become-rows.md)

**How it showed:** `,7.00` under `id,amount` was loaded, and doubled every sum.

**Cause:** The gap made the proposal number the rows, so the empty id was no key.

**Fix:** In a table that numbers its rows, the first gap in the first column counts as an empty key. The proposal itself still takes the row.

**Test:** `tests/loading/test_clear_evidence.py`, `test_a_totals_row_with_an_empty_key_is_refused_by_its_proposed_table`

**Cost:** A real row with that gap and that sum needs `totals=keep`.
