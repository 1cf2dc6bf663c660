# `load` stored half a line of another user's file

**Status:** Fixed.

**Found by:** the `clients` tester, at d7bdfce.

**How it showed:** A file that another user was still writing ended in `12` of `1252`, and 12 was stored.

**Cause:** Only the owner of a file can ask whether it has a writer, and no answer was taken for none.

**Fix:** Without an answer, a file that has changed in the last 10 minutes counts as unfinished.

**Test:** `tests/loading/test_another_users_unfinished_file.py`.

**Cost:** Such a file needs `--last-line` if its last line has no line end, also on a file system without leases.
