# The second run for a fine time sees the first run's statics

**Status:** Open

**Found by:** the SDK fix tester

**How it showed:** A `partition` that takes the `Args` and keeps a `static` array gets `400` for a time with seven digits. 0.3.0 answered.

**Cause:** [Both roundings](times-finer-than-a-microsecond.md) run in one instance, so their partials differ.

**Fix:** None has landed. The second run stays, since without it the answers were wrong. A third run, rounded up again, would show that state is the cause, but not that the first run was right.

**Test:** `test_a_fine_time_is_taken_by_a_function_with_a_static` is expected to fail.

**Cost:** None.

**What was tried:** A prototype copied the module's statics and heap before the first run. Where the runs differed, it wrote that copy back, keeping only the rows and the first partial, and repeated the second run. It answered the failing case, so a fix is possible. It was left out unfinished: it decodes the `Args` once more in every partition of every call, copies memory in each with a fine time, and any object that outlives the copy corrupts the heap, as one did in its first form. Its cost was not measured.
