# Another principal's erased result gives `410`, and not `404`

**Status:** Open.

**Found by:** the `guards` tester, at b4b186c.

**How it showed:** Any token can learn that a call with some id was answered and erased.

**Cause:** The result store refuses an erased result before the endpoint has seen whose it was.

**Fix:** None was tried. The store should return the tombstone's principal.

**Test:** `tests/test_disclosure.py`, `test_anothers_erased_result_looks_like_no_result`, is expected to fail.

**Cost:** None.
