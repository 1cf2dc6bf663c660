# A null turns a filter off through std::max of a list, std::clamp and std::minmax

**Status:** Fixed

**Found by:** the tester of the SDK fixes, at 57feff9. The fix cbc2817 caused it, and 57feff9 mended only the forms with two operands. 0.4.0 ends these calls, except that with `std::min` of a list.

**How it showed:** With an absent argument and an empty measure, `std::max(n, m)` ends the call, but `std::max({n, m})`, `std::min({n, m})`, `std::clamp(n, m, m)` and `std::minmax(m, n).second` gave a filter that passed every row. So did the member `swap`, which the journal names and the README does not.

**Cause:** It is that of [the null that loses to an absent argument](null-loses-to-an-absent-argument.md). These forms do not reach the SDK's own `min` and `max`.

**Fix:** All of them order the two optionals, and that now voids the argument's mark. The member `swap` is left, and is in the known issues.

**Since 0.7.0:** A reducer says [`if_given`](../arguments.md#optionals), and any other empty optional ends the call. Nothing is marked or run again.

**Test:** `test_a_null_that_an_algorithm_passes_over_ends_the_call` in `tests/sdk/test_absent_arguments.py`.

**Cost:** See that bug.
