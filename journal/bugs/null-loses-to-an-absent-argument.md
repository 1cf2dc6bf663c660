# A null that is compared with an absent argument is passed over

**Status:** Fixed in part

**Found by:** reading the code, after [absent arguments were marked](../absent-arguments.md). That change caused it: 0.4.0 ends such a call.

**How it showed:** `std::max(args.least, high)` with both empty gave the argument, so a filter by it passed every row.

**Cause:** Two empty optionals are equal, and the code then chooses the first. What reaches the filter is the absent argument.

**Fix:** The SDK has its own `std::min`, `std::max` and `std::swap` for optionals, which keep the null. A choice that is written out, as `a < b ? b : a`, or made by `std::ranges::max`, still takes the argument. Every release does the same if the argument is given.

**Test:** The cases `greater`, `lesser` and `swapped` in `tests/test_absent_arguments.py`. `test_a_null_that_loses_a_comparison_with_an_absent_argument_ends_the_call` is expected to fail.

**Cost:** None.

**What failed:** Taking the mark off an argument that is compared with a null was weighed, and not tried. It would refuse a right reducer that only tests `args.least > high` and then filters by its argument.
