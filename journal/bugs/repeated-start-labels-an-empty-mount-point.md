# A repeated `archive start` began a new archive under a lost mount

**Status:** Fixed.

**Found by:** the archive tester, at 3032c238.

**How it showed:** The command was refused, but left a label on the node's own disk. The lag then read near zero, and a purge succeeded without reaching the share.

**Cause:** Every start claimed the place.

**Fix:** A place that the catalog already names is only visited. The catalog does not record the label's id, so a stray label that 0.7.0 left is still taken.

**Test:** `tests/archive/test_archive_ownership.py`.

**Cost:** An emptied folder needs `archive stop --abandon` before a new start.
