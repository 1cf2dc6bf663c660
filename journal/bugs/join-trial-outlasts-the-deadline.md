# The trial of joins made every call of a right stage miss its deadline

**Status:** Fixed

**Found by:** the SDK fix tester

**How it showed:** A stage that counts the days between two times got `504` on every call. No release had this.

**Cause:** Made-up times lay up to a million days apart, and each run of the trial had the stage's whole `cpu_ms`, with no bound on the merge.

**Fix:** The times lie within two years. A run gets a tenth of the stage's `cpu_ms`, or 50 ms if that is more, and the trial gives up at the first run that passes this or makes a partial of 2 MiB.

**Test:** `test_a_stage_that_loops_long_on_made_up_rows_is_answered`

**Cost:** A function that never ends on made-up rows still costs each call that share. A wrong join in a function that slow is missed.
