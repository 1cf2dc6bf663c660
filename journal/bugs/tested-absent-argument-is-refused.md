# A reducer that tests an absent argument against a null is refused

**Status:** Open

**Found by:** reading the code. It is the price of the fix for [the null that lost to an absent argument](null-loses-to-an-absent-argument.md).

**How it showed:** `if (args.least > high) return json(0);` and then a filter by `args.least` ends the call, if both are empty. With the argument given, or a measure that has values, it is answered.

**Cause:** The SDK sees the comparison, and not whether the code goes on to choose between the two. It ends the call rather than risk a filter that is wrongly off.

**Fix:** None. A second run with the other outcome would tell a test from a choice, but second runs [trapped right reducers](made-up-arguments-fail-right-reducers.md).

**Test:** `test_an_absent_argument_that_was_only_tested_against_a_null_turns_its_filter_off` is expected to fail.

**Cost:** None.
