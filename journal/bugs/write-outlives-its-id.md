# A write applied twice when its node had a longer deadline than the leader's memory

**Status:** Fixed.

**Found by:** the `fences` tester, at b4b186c.

**How it showed:** A node with `write_deadline=5min` was cut off with a write in flight. Three minutes later its resend undid a later,
acknowledged write. A short `result_retention` did the same to a keyed write.

**Cause:** The sender resent by its own limit, and the partition forgot ids by the leader's.

**Fix:** A write's id carries the time for which its node may resend it, and is dated ahead by twice that. A repeat that may be resent
beyond its id's date moves the date.

**Test:** `Senders.AWriteIsRememberedForAsLongAsItsNodeMayResendIt` and `Senders.ARetryThroughANodeWithALongerDeadlineProlongsThat`.

**Cost:** Ids stay 60 s longer by default, and a late retry starts its key's retention again. An entry has 4 bytes more, and earlier
releases cannot read it.
