# Restored rows expire before the operator can keep them

**Status:** Open.

**Found by:** the known-issues tester, at 3032c238.

**How it showed:** Rows that a later change of the retention had saved were gone seconds after a restore.

**Cause:** Expiry goes by the present time as soon as the tables are installed.

**Fix:** None has been tried.

**Test:** `tests/archive/test_archive_ownership.py`.
