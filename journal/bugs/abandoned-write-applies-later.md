# A write without a key applied after its client had given it up

**Status:** Fixed.

**Found by:** the `clients` tester, at b4b186c.

**How it showed:** nginx gave up a delete at a paused node and repeated it at another. The first copy later erased rows that had been
acknowledged since.

**Cause:** Writes lacked the rule that changes have, and nothing told a write that its client had gone.

**Fix:** A write without a key that may have lain unread for over a second gets `504`. Once its client hangs up, no share is sent again, and
a share that is on its way lapses 2 s after it was sent (longer for a large write, or after a lapse). What a leader has logged cannot be
taken back, so only a key is a full guard.

**Test:** `tests/writes/test_late_writes.py`, the two tests of writes without a key, and `Stale.AWriteWithoutAKeyThatLayUnreadIsNotApplied`.

**Cost:** A write without a key that reaches a node during a pause of over a second must be sent again. So must one whose client closes its
side over 250 ms after sending.
