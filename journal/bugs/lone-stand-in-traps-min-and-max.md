# A reducer that tests a `Min` and then reads the `Max` of the same values fails when there are none

**Status:** Fixed

**Found by:** the tester of the calls' mends, at 19dbda9. The last fixes did not cause it, as f1ed709 fails too. The runs with stand-ins did: 0.3.0 answers.

**How it showed:** `if (all.low.value()) return json(*all.high.value() - *all.low.value());`, before a plan that passes an absent argument on, gets `500 function_trapped` whenever no row was added. Testing both measures passes.
It is a relative of [the division that is left](stand-ins-trap-right-reducers.md), but the README's line names only a divisor.

**Cause:** The run with a value for every null goes another way, so each measure then gets one alone. The `Min` has a value and the `Max` none, which no rows can bring about.

**Fix:** Reducers no longer run on made-up values: [absent arguments are marked](../absent-arguments.md).

**Test:** `test_a_reducer_that_tests_only_one_of_a_min_and_a_max_is_answered`

**Cost:** Services must be built again.
