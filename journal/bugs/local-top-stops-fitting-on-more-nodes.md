# A deep page of a `LocalTop` was refused once nodes were added

**Status:** Fixed.

**Found by:** the rankings tester.

**How it showed:** `skip(80000).keep(20)` over 600,000 cards was answered on three nodes, and got a final `422` on six.

**Cause:** Each host sent its best `keep` keys in its first reply, and all of them counted against `call_bytes`.

**Fix:** A host whose best keys exceed its share tells only their ceiling. The coordinator closes those gaps a few at a time, keeps the best
so far, and holds only the winners to the cap. The messages are unchanged.

**Test:** `AnyHosts.ALongLocalTop*` in `partial/combiner_test.cc`.

**Cost:** Such a page takes another round or more. Gaps no longer share a round with a spanning top. Neither was timed.
