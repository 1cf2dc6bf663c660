# An `additive` stage was refused for ever where a plain run was answered

**Status:** Fixed.

**Found by:** the `answers` and `stress` testers, at b4b186c.

**How it showed:** A top with a sketch got `503` on an idle cluster. A slow function on a table without `order_by` always missed its deadline. After a storm of new filters, calls
waited 80 s behind slices that nobody wanted.

**Cause:** Kept tallies were charged for an estimate of keys that they did not hold. An attempt that ran out of time left no trace. A window that was wished twice stayed
urgent for ever.

**Fix:** Only held bytes count, whole tallies take their lease when they are made, and an empty store takes any tally. After two long attempts in a row have run out of
time, the family runs plainly for some minutes. A repeated wish lapses three seconds after its last deadline, and a chore
that is still wanted takes no lapsed one along in its turns, as it did in 0.3.0.

**Test:** `test_an_abridged_top_counts_only_the_bytes_that_it_holds`. The differential test demands only a final answer, as before. The other two are `SlowOrders.AFamilyWhoseSlicesTakeTooLongGivesWayToThePlainRun` and
`SlowOrders.SlicesThatNobodyWantsAnyMoreHoldUpNoOthers`.

**Cost:** The unordered table still loses two calls at first, and one after each rest.
