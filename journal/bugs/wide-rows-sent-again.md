# Wide rows that were sent again in another order held their partition for minutes

**Status:** Fixed.

**Found by:** the `known` tester, at b4b186c.

**How it showed:** 100,000 rows of 250 columns took 3 s of CPU, and 32 s when sent again shuffled.

**Cause:** Each slice of about 1,000 rows was compared with the stored rows by itself, and touched every block.

**Fix:** A write finds the stored rows of all slices first, and compares in their order.

**Test:** `test_wide_rows_that_are_sent_again_in_another_order_cost_about_the_same`.

**Cost:** 16 bytes for each row that is already stored, and one more hash for each row. The time of ordinary writes was not measured.
