# A backup could save a table's definition from after its rows

**Status:** Fixed

**Found by:** the promise tester, in the fix that has [partitions hold their state](../backup-holds.md).

**How it showed:** While a backup waited for one partition's leader, a row was replaced and the table was then given a `version_by`. The backup had the old row and the new definition.
Sent again after the restore, the replace counted as stale. One paused node was enough in two trials of five.

**Cause:** The holds of earlier attempts were kept, and the catalog of the last was saved. Only a drop made the command start anew.

**Fix:** It also starts anew if a table has been altered. Rights and services that change in that time still reach the backup early.

**Test:** `tests/backups/test_backup_saves_a_later_catalog.py`

**Cost:** Tables that are altered without a moment's pause make a backup fail, as drops do.

**What failed:** The first fix compared only finished alterations, and the test failed once when the alteration was still under way.
