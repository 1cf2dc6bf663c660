# A reducer that tests an absent argument against a null is refused

**Status:** Fixed

**Found by:** reading the code. It is the price of the fix for [the null that lost to an absent argument](null-loses-to-an-absent-argument.md).

**How it showed:** `if (args.least > high) return json(0);` and then a filter by `args.least` ends the call, if both are empty. With the argument given, or a measure that has values, it is answered.

**Cause:** The SDK sees the comparison, and not whether the code goes on to choose between the two. It ends the call rather than risk a filter that is wrongly off.

**Fix:** Where the call would end, the reducer is run again with each such comparison reversed in turn. If each of those runs gives an answer and no plan, the comparisons guard a `return` and chose nothing, and the first run's plan stands. Second runs once [trapped right reducers](made-up-arguments-fail-right-reducers.md), but here a trap only ends a call that was lost anyway.

**Since 0.7.0:** A reducer says [`if_given`](../arguments.md#optionals), and any other empty optional ends the call. Nothing is marked or run again.

**Test:** `test_an_absent_argument_that_was_tested_against_a_null_is_still_absent_in_the_next_round` and the cases `guarded_*` in `tests/sdk/test_absent_arguments.py`.

**Cost:** Up to 32 more runs of such a reducer, which repeat its log lines. One that reads the null on the reversed way, as in `if (high > least) least = *high`, now ends with a trap for an empty optional, in place of the advice.

**What is left:** A test whose other outcome is another plan looks just like a choice. An argument that is only passed on to the next stage counts as a null there: that stage may never filter by it, so the call is not lost yet, and a trap on the reversed way would refuse a right reducer.
