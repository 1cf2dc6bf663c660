# Correcting a file undid the updates of its other rows

**Status:** Fixed

**Found by:** the clients tester

**How it showed:** A masked card number came back.

**Cause:** `check_whole` only counted the stored rows.

**Fix:** The partitions also hash their values, and the sum must be the record's.

**Test:** `test_an_edit_undoes_no_update`

**Cost:** A second scan, of all columns. It needs level 2, for the fields of `SweepSource`, `SourceRows` and `Swept`.
