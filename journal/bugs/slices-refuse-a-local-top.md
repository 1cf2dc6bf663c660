# Slices gave a final `budget` to a `LocalTop` that a scan answers

**Status:** Fixed.

**Found by:** the reads tester.

**How it showed:** The first of six windows was answered by a scan. The others got a final `422`.

**Cause:** When the coordinator asked for a host's whole tally, `make_whole` returned the error of the caps. A scan drops a local top's losers first.

**Fix:** Every failure of `make_whole` now has the partitions ordered again, and that order runs plainly if it meets a cap.

**Test:** `test_slices_answer_a_local_top_of_more_keys_than_its_cap`.

**Cost:** Such a call is ordered twice.
