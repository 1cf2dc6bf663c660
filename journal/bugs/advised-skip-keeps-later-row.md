# After the advised `skip`, the later row of a key stays

**Status:** Fixed

**Found by:** the `loading` tester, at b4b186c

**How it showed:** In a file of 9 MB, 1 of 101 keys kept its first row.

**Cause:** Under `reject` the pieces go in parallel, so a later row was stored while the first was refused.

**Fix:** If a later piece was sent, the refusal advises only `replace`, or a new table.

**Test:** `tests/loading/test_load_advice.py`, `test_skip_is_not_advised_once_later_rows_were_sent`

**Cost:** None.
