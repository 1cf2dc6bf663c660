# After one cold overrun, cheap calls of the route missed every deadline

**Status:** Fixed

**Found by:** the calls fix tester

**How it showed:** One call passed `cpu_ms` on rows that were not in the cache. Then 40 of 40 calls for ten rows got `504`. No release had this.

**Cause:** The route's next order read all its rows beforehand. If that made it late, it passed the same duty on to the next.

**Fix:** An order that has inherited the duty passes it on only if it passes `cpu_ms` itself.

**Test:** `test_cheap_calls_stay_cheap_after_one_cold_overrun`

**Cost:** The one order after each such overrun can still be late.
