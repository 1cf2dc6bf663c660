# A link at the old path of a moved local cluster ended its archive

**Status:** Fixed

**Found by:** the reviewer of the archive and access fixes.

**How it showed:** `cluster up` left the archive "to its original", and later writes were in no archive.

**Cause:** The [fix for moved clusters](moved-cluster-drops-its-archive.md) took anything at the old path for an original.

**Fix:** The old path must lead to another folder.

**Test:** `test_a_moved_cluster_keeps_its_archive` in `tests/archive/test_archive_ownership.py`.

**Cost:** None.
