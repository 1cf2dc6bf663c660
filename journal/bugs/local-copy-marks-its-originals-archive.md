# A copy of a local cluster marked its original's archive as stopped

**Status:** Fixed

**Found by:** reading the code of [the owed marks](stop-in-an-outage-leaves-two-primaries.md).

**How it showed:** `cluster up` in a copied folder, and then a restart, left `stopped` in the archive of an original that was down. A plain `promote` was then refused.

**Cause:** The copy stops its archive while it may not open the place, and the mark stayed owed.

**Fix:** A node owes no mark to a place that it may not open.

**Test:** `test_a_local_copy_never_marks_its_originals_archive` in `tests/archive/test_bad_links.py`.

**Cost:** None.

**What failed:** Nothing.
