# A wrong `additive` mark passed its check through a pair of rare rows

**Status:** Fixed

**Found by:** the calls fix tester

**How it showed:** A dispute that was opened and closed 4,500 rows later was counted as open, once the check had ended. 0.3.0 is wrong too.

**Cause:** The two rows share a piece of the check, but no slice. The check then vouched for the member that only the slices had added to.

**Fix:** A check vouches for the members that the plain run added to. Such a window now always runs plainly.

If other rows rightly add to that member, the answer is still wrong. Finer pieces would not end that, since a slice can end between any two rows. Nor would comparing the first use of each slice with a plain run, since each slice is right by itself, and only their sum is wrong. [No rule short of a plain run of each window does](../rare-rows.md#why-no-rule-ends-it).

**Since 0.7.0:** The marks are not read, and only [a `row`](../shapes.md), which can keep no state, is cut.

**Test:** `test_a_member_that_only_slices_add_to_is_never_used`; `test_two_rare_rows_close_together_never_give_a_wrong_answer`.

**Cost:** The stage is not demoted, so such a window costs the shortcut and the plain run.
