# A null that is compared with an absent argument is passed over

**Status:** Fixed

**Found by:** reading the code, after [absent arguments were marked](../absent-arguments.md). That change caused it: 0.4.0 ends such a call.

**How it showed:** `std::max(args.least, high)` with both empty gave the argument, so a filter by it passed every row.

**Cause:** Two empty optionals are equal, and the code then chooses the first. What reaches the filter is the absent argument.

**Fix:** The SDK has its own `std::min`, `std::max` and `std::swap` for optionals, which keep the null. Any other ordering of an absent argument against an unmarked empty optional voids the mark of that argument and its copies, so a filter by it ends the call. The member `swap` does nothing with two empty optionals and has no layer that the SDK could replace, so it is specialised for numbers, strings, times and decimals, which are what measures and keys give to filters.

**Test:** The cases `greater`, `lesser`, `swapped` and `chosen*` in `tests/sdk/test_absent_arguments.py`. `test_a_null_that_is_swapped_in_by_the_member_function_ends_the_call`.

**Cost:** [Some reducers that only test the two are refused too](tested-absent-argument-is-refused.md). Ordering two empty optionals reads their marks, which was not measured.

**What failed:** Overloads of `min` and `max` alone [missed the other algorithms](null-is-lost-among-several.md), and choices that are written out.
