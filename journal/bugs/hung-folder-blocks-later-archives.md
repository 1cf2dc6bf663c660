# After its folder has hung, a node cannot start an archive anywhere

**Status:** Fixed

**Found by:** the archive tester, at 3032c238.

**How it showed:** `archive start` timed out in a healthy folder.

**Cause:** All places share eight threads, and each new writer blocks another.

**Fix:** A place has at most 12 calls running, and further ones fail at once. The pool may grow to 256 threads, so a node outlasts 21 places that hang for good.

**Test:** `test_a_hung_folder_blocks_no_other` in `tests/archive/test_archive_ownership.py`. The tester's script was run with `archive stop --abandon`, since a plain stop of a hung archive is now refused.

**Cost:** None, as threads start only when they are needed.
