# The pieces of an unpublished answer never expired in a quiet group

**Status:** Fixed

**Found by:** the `record` tester, at c1e4fcb, as a lead from the code

**How it showed:** In a test of the store, the group's clock did not run for them.

**Cause:** Only a publication moved the newest call, up to which records age.

**Fix:** A piece moves it too.

**Test:** `Results.LoosePiecesExpireThoughNoResultFollows`

**Cost:** None. No release has written the command whose effect changed.
