# A top ten with sketches was refused once nodes were added

**Status:** Fixed.

**Found by:** the rankings tester.

**How it showed:** Ten shops with three `ApproxDistinct` each were answered on three nodes, and got a final `422` on eight.

**Cause:** First replies and rounds were sized by the average key, and the leaders were far larger. Nothing followed a wrong estimate but
the refusal.

**Fix:** A host cuts its first reply by the real bytes of its keys. If first replies still pass a cap, the plan runs again as if it had
countless hosts, so that each holds its rows back. A round of a proof that passes a cap gives way to a shuffle.

**Test:** `AnyHosts.ATopFitsThoughItsLeadersAreFarLargerThanOtherKeys` in `partial/combiner_test.cc`.

**Cost:** A call that can never fit may scan once more before it is refused.
