# One wrong bit on each node can take out result groups that have no damage

**Status:** Open.

**Found by:** the gaps tester.

**How it showed:** 12 of 24 groups had no readable replica.

**Cause:** Nothing scrubs the result store, and the first wrong byte sets all of it aside.

**Test:** `test_a_wrong_bit_in_a_stored_result_is_found_unasked`, expected to fail, shows the lack of a scrub.
