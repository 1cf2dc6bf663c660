# After its folder has hung, a node cannot start an archive anywhere

**Status:** Open.

**Found by:** the archive tester, at 3032c238.

**How it showed:** `archive start` timed out in a healthy folder.

**Cause:** All places share eight threads, and each new writer blocks another.

**Fix:** None has been tried.

**Test:** None in the repository yet.
