# The roundings of two fine times cancel out

**Status:** Fixed

**Found by:** the SDK fix tester

**How it showed:** `t >= from && t <= to`, with both times finer than a microsecond and as many rows just outside each edge, counted the rows of one edge. 0.3.0 does too.

**Cause:** [The check](times-finer-than-a-microsecond.md) rounds all times up, and then all down. Each run is wrong at another edge, by the same amount.

**Fix:** Each comparison of times or of microseconds must come out the same in both runs, which the SDK's own overloads of the operators note. One that does so for both roundings does so for the time between them, unless it compares [the span between two such times](span-between-two-fine-times.md). That also ends the same slip with one time that starts a closed window, and in a reducer. The first run also initialises statics, which may compare times, so it is repeated if its comparisons differ. Comparisons of the integers from `count()` are not seen, and there only the outcomes are compared. The [mixed runs](span-between-two-fine-times.md) show the slip in those outcomes if the two times differ in their digits after the sixth, so it is left only for times that end alike.

**Since 0.7.0:** An [`Instant`](../arguments.md#times) keeps its digits, a `Time` refuses them, and no function runs twice.

**Test:** `test_two_fine_times_count_no_row_outside_them` and the two tests after it in `tests/sdk/test_fine_times.py`.

**Cost:** Services must be built again. Each comparison of times in a service tests one flag; that was not measured. A call with a fine time gets its `400` in a few more cases: if a row on the very edge adds nothing anyway, or equals the rounded time in a comparison by `<=>`, which optionals and tuples use.

**What failed:** A run for each combination of roundings was weighed. It takes a plan that carries them all, and still misses one time that is used at both edges. No code can see a comparison of two integers without slowing every loop. Refusing whenever a function gets two fine times would refuse the many right services that take the whole `Args`.
A third run of `partition`, with only the first time rounded down, was built. It caught the case with `count()`, but gave a `400` to a function that divides by `(to - from).count()` for an hour whose ends have the same nanoseconds, which is answered exactly. That is far commoner than equal rows on both edges, so it was undone.
No check can take all right functions and no wrong one. `(at - to).count() <= 0` and `(at - to).count() < 1` compile to the same code, and for a fine `to` only the second is exact when it is rounded up.
