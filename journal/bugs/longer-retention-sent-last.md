# A longer retention that was sent last undid later changes of its table

**Status:** Fixed.

**Found by:** the tester of the fixes to rescues and restores, at a4a0f8e.

**How it showed:** Step 5 of a restore said to send a longer retention last. If the table had been made again meanwhile without one, all its old rows were erased. A later `version_by` was removed, and a stale row won.

**Cause:** That change is a `PUT` of the whole schema.

**Fix:** The manual keeps all changes in their order with the earlier retention, and ends with the table's final schema.

**Test:** `tests/test_longer_retention_put_off.py` follows the new steps. It shows that they work, and would pass on the earlier code too.

**Cost:** None.

**Since:** Tests named here were removed in ea997dd1, when [the archive](../archive.md) replaced sending writes again, and `tests/archive/` and `tests/backups/` test restores.
