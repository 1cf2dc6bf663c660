# After an upgrade, a load doubles rows whose key has a round float

**Status:** Fixed. The fix of [round floats](round-float-gains-digits.md) caused it.

**Found by:** the tester of the Delta fixes.

**How it showed:** 0.7.0 loaded the 32-bit float of 3e10 into a key as 30000001024. The same command then added 30000000000, and `table delete --rows` missed the old row.

**Cause:** Equal bytes gave other keys, and only a change of options was refused.

**Fix:** That fix is undone.

**Test:** The tester's script, with 0.7.0's program. `test_a_round_float_gains_no_digits` is a strict expected failure, so it shows a return of that reading.

**Cost:** The older bug is open again.

**What failed:** A guard on the record of a file cannot see the same rows in one that was moved or written again.
