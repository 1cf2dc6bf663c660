# A copy of a local cluster wrote into the original's archive

**Status:** Fixed

**Found by:** the archive tester, at 3032c238.

**How it showed:** Restores gave the copy's state, and its purge removed the original's history.

**Cause:** The copy kept the cluster's id and the archive's place.

**Fix:** A local copy's nodes open no archive while the file `copied` exists, and `cluster up` removes it once the catalog names no archive.

For folders that are adopted by hand, a writer ends when it finds a later writer's head. A new writer waits until the head has stood still for 3 s, and ends if it moves. After three such ends a keeper tries no more until `archive start` or its next term. So one cluster writes, and the other warns.

A copy that started while the original did not write still got the archive. So a folder that is adopted with `--original-is-gone` now [writes none until it meets an unadopted peer](../adopted-folders-and-the-archive.md), or `archive start` is given.

**Test:** `tests/archive/test_archive_ownership.py`, above all `test_a_copy_by_hand_leaves_a_stopped_clusters_archive_alone`.

**Cost:** After a failover or a restart, the archive goes on no sooner than 3 s after its last head. A new base after a break within ten seconds of the last head begins 3 s later still.
