# A correction in a new column was dropped as already there

**Status:** Fixed

**Found by:** the clients tester

**How it showed:** The fees stayed null, with status 0.

**Cause:** Only the record's columns were compared.

**Fix:** Values in later columns are an edit under `--if-changed=edited`. Otherwise `load` names the way to store them.

**Test:** `test_an_edit_of_a_gained_column_is_not_dropped`
