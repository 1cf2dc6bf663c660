# After the first rare row, a right `additive` stage misses every deadline for good

**Status:** Fixed

**Found by:** the tester of the calls' mends, at 19dbda9. A fix caused it: 680fc7f, for [a pair of rare rows](pair-of-rare-rows-passes-the-check.md).

**How it showed:** A rightly marked summary has a `Count disputes` that no row has added to. Its long window is answered from slices in a few milliseconds, and a plain run does not fit the deadline. One disputed row is
written. Then 102 of 102 calls got `504` over 24 s, and nothing was being checked. One call with a deadline of 10 s ended it. f1ed709 answered again after 3.5 s, and an undisputed row changes nothing. It takes no fault.

**Cause:** The shortcut adds to an untried member, so the order runs plainly. `ReuseAudit::run_unproved` now replaces `wish.members` with what the plain run added to, which is nothing if that run was late.
The window is proved and no member is wished for, so `WholeAudit::start` returns at once. The member is never tried, and every later call does the same.

**Fix:** If the plain run has no outcome, the check runs even on a window that is proved, and notes the members that its own rows add to.

**Test:** `tests/windows/test_first_rare_row.py`

**Cost:** None.
