# A rounded sum of quotients in many groups was refused

**Status:** Fixed in part.

**Found by:** the tester of the fixes of SQL, and the random comparison under a small cap. It was never released.

**How it showed:** `round(sum(amount / qty), 2)` by 100,000 groups ended with `overflow`.

**Cause:** With too many pairs of a group and a divisor, hosts add up floats, whose error left each exact half open.

**Fix:** Hosts also tell whether all of a group's quotients have one fixed denominator, 10^9 times the least multiple of 1 to 22. The sum then has it too, and only one such number lies within the error.
Still refused are a half whose terms have other divisors, totals of cut sums that cancel, and a half in a sliding frame that dozens of long divisors have passed through.

**Test:** `test_sums_of_small_divisors_are_exact_in_many_groups`, and an expected failure beside it.

**Cost:** One more measure for each group of that plan.

**What failed:** To take every sum for the short decimal that lies within its error would end those refusals too, but is a guess.
