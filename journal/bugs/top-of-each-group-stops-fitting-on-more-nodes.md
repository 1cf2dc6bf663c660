# The top of each group was refused once nodes were added

**Status:** Fixed.

**Found by:** the rankings tester.

**How it showed:** The top 100 of 200 countries, one with 1.2 million keys, was answered on three nodes, and got a final `422` on six.

**Cause:** The spread of a group over slices went by the sum of all hosts' groups. It fell to one, and the large group then exceeded
`partial_bytes` in its slice. Deep pages did the same.

**Fix:** If a slice passes a cap, the shuffle is repeated with every group spread over 64 slices, which depend on the rows alone. The
coordinator merges slices a few at a time and drops the losers, so those no longer count against `call_bytes`.

**Test:** `Contest.AGroupThatNoOneSliceCanHoldFitsOnAnyNumberOfHosts` and `AnyHosts.ADeepPageThatNoOneSliceCanHoldFitsBesideAPlainTally` in
`partial/`.

**Cost:** Such a call shuffles twice, and may need a longer deadline. That was not timed.
