# Equal totals of cut sums fell into different groups

**Status:** Fixed, but for the order of lists and for windows on hosts.

**Found by:** the tester of the fixes of SQL. It was never released.

**How it showed:** Three accounts that net exactly 10, as the sum of two sums with ten rates each, had three ranks and three groups, and did not join.

**Cause:** Sorts, keys and lists compare packed texts. Only a comparison within an expression heeded the errors, and a value that is computed from cut ones lies on no grid.

**Fix:** A column with a quotient that has an error is checked before it is sorted or matched: two texts that differ must not overlap. Such quotients go through a join and not a list. A sum and its exact opposite add up to zero.
Not checked are the order within `string_agg` and `array_agg`, and distinct counts and tops that hosts take of their own windows.

**Test:** `test_equal_totals_of_cut_sums_are_equal_or_refused`, and an expected failure for lists.

**Cost:** Each such check sorts and unpacks the column's distinct values. Any other column of strings is walked once more.
