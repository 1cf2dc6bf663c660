# A charset, a precondition and a repeated name are passed over

**Status:** Fixed

**Found by:** the `edges` tester, at b4b186c

**How it showed:** Latin-1 was stored as other letters, `If-Match` did not stop a drop, and `{"admin":false,"admin":true}` made an admin.

**Cause:** Nothing looked at them.

**Fix:** Each is refused.

**Test:** `tests/loading/test_misreadings.py`, `test_another_charset_is_refused_unless_it_reads_the_same` and
`test_a_request_that_says_more_than_would_be_read_is_refused`

**Cost:** None.
