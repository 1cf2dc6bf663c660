# A plain row with `op` and `source` emptied the table

**Status:** Fixed

**Found by:** the contracts tester, at 3032c238.

**How it showed:** A row whose `op` was `t` erased all rows.

**Cause:** A nested field was taken for proof of an envelope, though `--unknown-columns=ignore` allows it in a row.

**Fix:** A message with a column of the table at its top is a row.

**Test:** `test_a_row_with_the_fields_of_an_envelope_is_a_row`.

**Cost:** None.
