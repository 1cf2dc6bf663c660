# The runs with stand-ins failed right reducers

**Status:** Fixed in part

**Found by:** the SDK fix tester

**How it showed:** `if (high.value()) return json(*high.value());` trapped at the `*`. A reducer that tested more than 16 empty measures lost an absent argument. A mean that is taken only if a `Max` has a value divides by zero. No release had these.

**Cause:** Nulls were numbered by each reading, so one measure had a value at the test and none at the use. Past 16, every doubt stayed. And a stand-in fills a `Max` while the count beside it stays 0.

**Fix:** All readings of one measure get a value together, as do all keys, and a run with values for the absent arguments gives evidence for any number of nulls. The division is left: no count is known to belong to a measure, and a guest cannot survive a trap. Without the second run, a null would turn a filter off again, which is worse.

**Test:** The cases `measure_read_twice` and `many_tested_nulls` in `tests/test_unseen_slips.py`. `test_a_reducer_that_divides_only_if_a_measure_has_values_is_answered` is expected to fail.

**Cost:** One more run of a reducer that tests a null and passes an absent argument on. It was not measured.
