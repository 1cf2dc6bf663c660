# A principal that was made during a backup got another id after the restore

**Status:** Fixed in part.

**Found by:** the `operator` tester, at d7bdfce.

**How it showed:** Its rows in a table without a key got other digests when they were sent again. A later deletion that named them by their digests then deleted nothing.

**Cause:** The backup skips the ids of principals that were made while it ran, since it may hold their results. The digest of a keyed write rests on the id.

**Fix:** The backup saves those principals without rights or tokens. One that was also removed while the backup ran, or that took the name of a removed one, still gets another id. So do later ones if the backup has no `admin`, since the restore then makes one. Those cases were not attempted: ids must never be reused, so they need a digest that rests on something else, and stored digests must not change.

**Test:** `tests/test_principals_after_a_restore.py`. Its cases `after_a_guest` and `without_admin` are expected to fail.

**Cost:** A restored cluster lists such a principal before it is made again.
