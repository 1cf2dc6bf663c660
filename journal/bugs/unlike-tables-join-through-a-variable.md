# A join of unlike tables through a variable was published

**Status:** Fixed

**Found by:** the SDK fix tester

**How it showed:** A rate that was looked up in one table was applied to only one partition of the other. 0.3.0 refuses that deploy, and no release had this.

**Cause:** To take [a sum for each of two unlike tables](right-services-refused.md), the SDK watched the heap between the loops. A scalar or an array is not on the heap.

**Fix:** That change is undone, since a wrong answer is worse than a refusal with advice.

**Test:** `test_a_join_of_unlike_tables_through_a_variable_is_refused`

**Cost:** Such sums are refused again, unless each input reads its partition column.
