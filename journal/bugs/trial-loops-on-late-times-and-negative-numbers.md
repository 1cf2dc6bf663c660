# The join trial's late times and negative numbers make right stages miss their deadline

**Status:** Fixed

**Found by:** the tester of the SDK fixes, at 57feff9. The fix 64c4e15 caused it: 0.4.0 answers these calls in a few milliseconds.

**How it showed:** One stage over two tables counts the hours from its argument to each row's time. Another counts the bits of a column of flags, with `rest >>= 1`. With `cpu_ms = 10000`, each got `504` on every call under the default deadline, over 110 rows.
With the default `cpu_ms` the first took 114 ms where 0.4.0 took 4 ms, and with 5,000 it took 560 ms. Those times are of a module that 0.4.0 had built and deployed before the upgrade, and a rebuild did not change them.

**Cause:** Every trial now has rows with the number -1, and with the year 2100 if the stage reads a time. The first loop then takes 650,000 steps for each row, and the second never ends. The trial uses a tenth of the stage's `cpu_ms` at every call, on the coordinator, and that share is not bounded by the deadline. This brings back [the trial that outlasts the deadline](join-trial-outlasts-the-deadline.md) for stages that were safe from it.

**Fix:** A run on any set of rows but the first gets 10 ms, whatever the stage's `cpu_ms`. The first set has no such values.

**Test:** `test_a_stage_that_loops_on_late_times_or_negative_numbers_keeps_its_deadline` in `tests/joins/test_two_passes.py`

**Cost:** Such a stage still loses that time on each of up to three sets, at every call. A wrong join that only those sets show [is missed](trial-misses-slow-joins-and-large-codes.md) if a run takes longer.
