# A copy of a local cluster wrote into the original's archive

**Status:** Fixed in part

**Found by:** the archive tester, at 3032c238.

**How it showed:** Restores gave the copy's state, and its purge removed the original's history.

**Cause:** The copy kept the cluster's id and the archive's place.

**Fix:** A copy's nodes open no archive while the file `copied` exists, and `cluster up` removes it once the catalog names no archive. Data folders that are copied and adopted by hand are not covered.

**Test:** `tests/archive/test_archive_ownership.py`.

**Cost:** None.
