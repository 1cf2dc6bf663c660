# Restored rows expire before the operator can keep them

**Status:** Fixed

**Found by:** the known-issues tester, at 3032c238.

**How it showed:** Rows that a later change of the retention had saved were gone seconds after a restore.

**Cause:** Expiry goes by the present time as soon as the tables are installed.

**Fix:** A restore lists the tables with a retention in `Catalog::held_tables`, and nothing expires in those. Putting a table's schema, changed or not, ends its hold, and `accept-time` ends all. The command and `status` name the tables. A hold has no time limit, since that would erase unasked again.

**Test:** `test_a_restore_erases_no_row_unasked` in `tests/archive/test_archived_expiry.py`.

**Cost:** One more step after a restore, until which rows outlive their retention. The catalog and `FinishRestore` each have a field of level 2, at which every new cluster forms.
