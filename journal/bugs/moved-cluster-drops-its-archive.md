# Renaming a local cluster's folder ended its archive in silence

**Status:** Fixed

**Found by:** the upgrade tester.

**How it showed:** `status` said that all was well, and a restore lacked every later row.

**Cause:** The [fix for copies](copied-cluster-writes-the-originals-archive.md) took any other path for a copy.

**Fix:** A folder is a copy only while the original's data folders exist. `cluster up` then says that it has left the archive.

**Test:** `test_a_moved_cluster_keeps_its_archive` in `tests/archive/test_archive_ownership.py`.

**Cost:** A copy on another machine counts as moved, as one that is adopted by hand does.
