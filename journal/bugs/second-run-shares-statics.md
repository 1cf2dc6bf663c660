# The second run for a fine time sees the first run's statics

**Status:** Fixed

**Found by:** the SDK fix tester

**How it showed:** A `partition` that takes the `Args` and keeps a `static` array gets `400` for a time with seven digits. 0.3.0 answered.
It can give a wrong answer too, which was found by reading the code. After `static const Time last = args.from + days(1)`, every run compares with the time that the first one rounded up, so `at <= last` counts a row on the edge.

**Cause:** [Both roundings](times-finer-than-a-microsecond.md) run in one instance, so their partials differ.

**Fix:** None has landed. The second run stays, since without it the answers were wrong. A third run, rounded up again, would show that state is the cause, but not that the first run was right.

**Since 0.7.0:** An [`Instant`](../arguments.md#times) keeps its digits, a `Time` refuses them, and no function runs twice.

**Test:** `test_a_fine_time_is_taken_by_a_function_with_a_static` and `test_a_fine_time_that_a_static_keeps_counts_no_row_after_it` in `tests/sdk/test_fine_times.py`.

**Cost:** None.

**What was tried:** A prototype copied the module's statics and heap before the first run. Where the runs differed, it wrote that copy back, keeping only the rows and the first partial, and repeated the second run. It answered the failing case, so a fix is possible. It was left out unfinished: it decodes the `Args` once more in every partition of every call, copies memory in each with a fine time, and any object that outlives the copy corrupts the heap, as one did in its first form. Its cost was not measured.

A second prototype noted the guard of each of the service's statics as it was initialised, by a call that it added to the LLVM assembly, and cleared those guards before each run of `partition`. The wrong answer became a `400`. But so did the right answer of a function that fills a `static std::vector` once, behind a `static bool`: the vector was made anew, and the flag, which has no guard, stayed set. It was dropped.
What is left to try is a fresh instance for each rounding, which the runtime would have to start.
