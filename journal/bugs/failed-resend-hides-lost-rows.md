# After a rescue, a `--resend` that failed made the lost rows of keyed files "already there"

**Status:** Fixed.

**Found by:** the tester of the fixes of `load`.

**How it showed:** A rescue left 4,767 of 6,000 rows. The advised `load --resend` stopped at a conflict. The next plain load called all
6,000 already there.

**Cause:** The resend marked the record as having seen the rescue before it sent a row, and kept its position. The position went back only
if the record had changed, which it no longer did once every first load drew its generation.

**Fix:** A load that does not resume also resets the position of a record that is older than the last rescue.

**Test:** `test_a_failed_resend_does_not_hide_missing_rows`.

**Cost:** None.
