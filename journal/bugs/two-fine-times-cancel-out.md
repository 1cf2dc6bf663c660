# The roundings of two fine times cancel out

**Status:** Open

**Found by:** the SDK fix tester

**How it showed:** `t >= from && t <= to`, with both times finer than a microsecond and as many rows just outside each edge, counted the rows of one edge. 0.3.0 does too.

**Cause:** [The check](times-finer-than-a-microsecond.md) rounds all times up, and then all down. Each run is wrong at another edge, by the same amount.

**Fix:** None was tried. Any two runs can cancel out, so it takes one for each combination of roundings, and a plan that carries them all. Refusing two fine times whenever `partition` gets them would refuse the many right services that take the whole `Args`.

**Test:** `test_two_fine_times_count_no_row_outside_them` is expected to fail.

**Cost:** None.
