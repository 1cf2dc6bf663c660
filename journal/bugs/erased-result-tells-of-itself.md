# Another principal's erased result gives `410`, and not `404`

**Status:** Fixed.

**Found by:** the `guards` tester, at b4b186c.

**How it showed:** Any token can learn that a call with some id was answered and erased.

**Cause:** The result store refuses an erased result before the endpoint has seen whose it was.

**Fix:** A read by id gets the tombstone, and the endpoint looks at its principal first. An expired result has no owner any more, and every id of its age gets `410`, used or not.

**Test:** `tests/access/test_disclosure.py`, `test_anothers_erased_result_looks_like_no_result`.

**Cost:** None.
