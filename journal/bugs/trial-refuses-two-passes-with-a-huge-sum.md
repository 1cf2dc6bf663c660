# The join trial refuses two passes that sum in a `double` if an argument has 18 digits

**Status:** Fixed

**Found by:** the author tester, at d0bcc98. 0.4.0 answers these calls.

**How it showed:** Two passes over one table total each card, and then add `a * 0.029` to a local `double` for the cards above a limit. The stage got `500 wrong_join` for 14 of 40 ids with 18 digits, and for none with 11 to 17.

**Cause:** The id becomes an amount of made-up rows. The sum is then so large that it has no fraction, so it is printed like an integer, and was compared exactly. The controls that excuse a rounding give rows to one input alone, where this sum is 0.

**Fix:** In the trial of one table on extreme values, two whole numbers that are both exactly doubles may differ by 1e-13 of their size. Such a difference is excused, and looked for again without the large numbers.

**Test:** `test_two_passes_that_sum_in_a_double_are_answered_for_ids_of_18_digits` in `tests/joins/test_ratios_of_two_tables.py`.

**Cost:** Two more runs, only where the first placements differ. A wrong join of a table with itself is now missed if only a huge number shows it, and it changes a sum of such numbers by less than 1e-13. A join that was written to do so was refused for 47 of 60 arguments with 13 to 15 digits before, and is for 4 now.

**What failed:** Allowing 1e-9 for every number from 1e14 on also hid that join for arguments of 18 digits.
