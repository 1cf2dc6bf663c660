# A job that kept dropping a scratch table made every backup fail

**Status:** Fixed.

**Found by:** the storage fix tester. A fix had caused it, and b4b186c does not have it.

**How it showed:** `backup` ended with "tables keep being dropped", and left nothing that could be restored.

**Cause:** Each drop began another pass, and the backup gave up after the fourth.

**Fix:** From the fourth pass on, only the drop of a table that the backup's start had begins another. Otherwise the backup ends well, and
names the table.

**Test:** `test_a_table_that_comes_and_goes_all_the_time_stops_no_backup`.

**Cost:** Such a backup takes four passes. It can lack rows that were moved out of the named table during the last, when that table was
itself made during the backup.
