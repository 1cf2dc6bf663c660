# A `TallyVia` took its labels from a half-copied table

**Status:** Fixed.

**Found by:** the promise tester.

**How it showed:** During `--copy-again` of the labels, calls got `200` with sums under null.

**Cause:** `check_whole` went over a job's inputs, and not its references.

**Fix:** It goes over both.

**Test:** `test_no_call_takes_labels_from_half_a_copy`.

**Cost:** Such calls get `503` until the copy is whole.
