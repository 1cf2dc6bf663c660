# Calls that found no line were not paced in an overload

**Status:** Fixed.

**Found by:** a full run of the tests, at e132d73b.

**How it showed:** With only the newest level changed, `Bottlenecks/Overload.TenTimesTheGoodputWithRetriesKeepsIt/2` had a p99 of 112 ms for refusals (bound 100) and 209 ms for writes (bound 200).
A node at level 2 writes one more file, which shifts the simulator's draws. The test was left as it is.

**Cause:** Only calls that left the line were paced. In a storm the line is cut short and often runs empty, and arrivals then filled the window at once. They ended together, in one long turn of the gateway's loop.

**Fix:** `Admission::may_start` decides for both. Over 32 seeds:

| p99, ms | Refusals | Writes |
|---|---|---|
| Before | 78 to 112 | 153 to 209 |
| After | 73 to 88 | 151 to 193 |

A lower gain (1.1) and a shorter wait for flows that give way (0.6 and 0.667 of the target) also passed on eight seeds. They only tune around the gap, and were not kept.

**Test:** That one, and `Admission.CallsThatFindNoLineInAnOverloadKeepThePace`.

**Cost:** About two points of goodput in that simulated storm: 106% in place of 108%.
