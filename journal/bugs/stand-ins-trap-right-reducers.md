# The runs with stand-ins failed right reducers

**Status:** Fixed

**Found by:** the SDK fix tester

**How it showed:** `if (high.value()) return json(*high.value());` trapped at the `*`. A reducer that tested more than 16 empty measures lost an absent argument. A mean that is taken only if a `Max` has a value divides by zero. No release had these.

**Cause:** Nulls were numbered by each reading, so one measure had a value at the test and none at the use. Past 16, every doubt stayed. And a stand-in fills a `Max` while the count beside it stays 0.

**Fix:** Reducers no longer run on made-up values: [absent arguments are marked](../absent-arguments.md).

**Test:** The cases `measure_read_twice` and `many_tested_nulls`, and `test_a_reducer_that_divides_only_if_a_measure_has_values_is_answered`, in `tests/sdk/test_unseen_slips.py`.

**Cost:** Services must be built again.

**What failed:** Release 0.4.0 gave all readings of one measure a value together. That left the division, since no count is known to belong to a measure.
