# The join trial refuses a difference of doubles if an argument is a long id

**Status:** Fixed

**Found by:** the tester of the SDK fixes, at 57feff9. The fix 64c4e15 caused it: 0.4.0 answers these calls.

**How it showed:** A stage adds payments to a local `double`, subtracts refunds, and skips the card that its argument names. It joins nothing. It got `500 wrong_join` for 2 of 30 ids with 12 digits, 27 of 30 with 13 and all 30 with 14, and for none with up to 11. Times in milliseconds since 1970 have 13 digits.
A module that 0.4.0 had built, deployed and answered was refused right after the nodes were upgraded, and a rebuild did not help.

**Cause:** `trial_values` puts each number of the arguments into every cell, so the id becomes an amount in both tables. The two large sums cancel, and the rounding that is left is more than 1e-9 of the difference. The controls give rows to one table only, where nothing cancels, so `nearly_equal` says that they agree.

**Fix:** In every set of rows but the first, the controls' partials are compared byte for byte. Any rounding within one table then shows that the stage sums doubles itself, and that set proves nothing.

**Test:** `test_a_difference_of_doubles_is_answered_whichever_id_it_is_given` in `tests/joins/test_two_passes.py`

**Cost:** [A wrong join that needs a large number](trial-misses-slow-joins-and-large-codes.md) is missed if the stage also sums one table's values in a `double` of its own.
