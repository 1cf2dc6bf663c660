# The second run for a fine time sees the first run's statics

**Status:** Open

**Found by:** the SDK fix tester

**How it showed:** A `partition` that takes the `Args` and keeps a `static` array gets `400` for a time with seven digits. 0.3.0 answered.

**Cause:** [Both roundings](times-finer-than-a-microsecond.md) run in one instance, so their partials differ.

**Fix:** None. A guest cannot reset the service's statics apart from the SDK's and the heap's, so the host would have to run two instances. The second run stays, since without it the answers were wrong. A third run, rounded up again, would show that state is the cause, but not that the first run was right.

**Test:** `test_a_fine_time_is_taken_by_a_function_with_a_static` is expected to fail.

**Cost:** None.
