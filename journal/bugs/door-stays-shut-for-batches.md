# After an overload or an outage, an idle cluster refused most calls of each batch

**Status:** Fixed in part. In the unit tests' model, batches of 20 every 120 ms still meet refusals 2 to 5 s after an outage, on 12 seeds of 20. Gaps of 100 ms and eight from 140 to 900 ms meet none. That rest has no fix and no expected failure.

**Found by:** the services tester. Release 0.7.0 has it too.

**How it showed:** A principal sent 20 cheap calls at once, twice a second. After 15 s of overload, or with two nodes paused, 19 of each 20 got `503 overloaded` until the client fell silent for a second.

**Cause:** Slow calls take away a window's room for a burst. That room came back, and a line counted as new, only after a second without refusals. Places lapsed between the batches, so each met a window of one call and a line that seemed minutes old. Its refusals kept that state up.

**Fix:** A flow has recovered if its calls are quick and none has waited or been refused for half of the target and a call's work. Its next line is then new, and it gets room for as many calls as have work for one target, up to 64. So dear calls gain no room. Pacing and giving way still last for a second after a refusal.

**Test:** `AdmissionTest.BatchesAreServedAgainAfterAnOutage` and `BatchesAreServedAgainAfterAStorm`, which fail on all 20 seeds without the fix. `AStormInBatchesStartsNoCallTooLate` guards the other side.

**Cost:** None was measured: all 22 cases of `tallysim --overload 6` print the same figures as before. The rule does not reach a flow whose calls wait for over half of the target even on an idle cluster. That case was not tried.

**What failed:** Nothing else was built. Full trust in any flow without a running call would let 64 dear calls in during a storm.
