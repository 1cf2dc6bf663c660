# A write that got `422` or `413` stored some of its rows

**Status:** Fixed.

**Found by:** the `writes` tester, at b4b186c.

**How it showed:** A key that came again with another body, just as it expired, got `422` and stored rows in some partitions. With
`body_bytes` near `message_bytes`, a large share got `413` and the others were stored.

**Cause:** Each partition forgets a key by its own clock, and any could refuse it. The leader bounded a share more tightly than the node
that took the write.

**Fix:** The id of the shares includes the request's fingerprint, so only the claim can refuse a key. The node holds each share to the
leader's bound before it sends any. A random number in the claim was rejected: a restore may lose the claim and keep a share.

**Test:** `SpanningWrites.SharesOfAnotherBodyUnderTheKeyMeetNoOldId`, and `test_a_share_that_fits_no_message_refuses_the_whole_write`.

**Cost:** None.
