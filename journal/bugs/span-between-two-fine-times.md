# The span between two fine times is wrong by their rounding

**Status:** Fixed

**Found by:** the author tester, at d0bcc98. 0.4.0 has it too. It is small, as it needs a span within a microsecond of a limit.

**How it showed:** A client with a clock of nanoseconds sends `from`, and `to` as seven days later less one nanosecond. `args.to - args.from >= days(7)` is true, and `(args.to - args.from) / days(1)` is 7 where it is 6. The call gets `200`. No `count()` of a time is used, so the known issue does not cover it. With times of whole microseconds the answer is right.
It breaks sdk.md, Arguments: such a call should be exact or get a `400`.

**Cause:** Both times are rounded up, and then both down, so their difference is the same in both runs, and the true one does not lie between. two-fine-times-cancel-out.md says that a comparison which holds for both roundings holds between them "however many times there are". That is not so for a difference.

**Fix:** If the times differ in their remainders below a microsecond, there are mixed runs, each of which rounds down the times below one remainder and raises the others. Every span then takes both whole values around its true length in some run. Handlers, `partition` and reducers all make them, and a plan carries the arguments of each.
A mixed run must compare as the others do, give the same partial, and give a plan whose bounds are theirs. Its answer must be the same too, but for numbers with a fraction that agree to a millionth. Times with equal remainders have an exact span and get no such run.

**What is left:** That millionth: a rate over such a span is that of the rounded span. Only the first four different remainders get runs. A span between an argument and a time that the reducer parses from text is not tried both ways.

**What failed:** The mixed run was first built to demand the very same answer. It gave a `400` to a reducer that answers a rate, `3600 / seconds(to - from)`, when the two times came from separate readings of a clock. That answer is right to 11 digits, and such calls are common.
Judged by its comparisons alone, it answered the rate, but `/ days(1)` still gave 7. In `partition` a run without regard to the remainders [refused right services](two-fine-times-cancel-out.md).

**Since 0.7.0:** An [`Instant`](../arguments.md#times) keeps its digits, a `Time` refuses them, and no function runs twice.

**Test:** `test_the_span_between_two_fine_times_is_exact` and `test_a_rate_over_a_fine_span_is_exact` in `tests/sdk/test_fine_times.py`.

**Cost:** Services must be built again. With two such times, a `partition` that takes them runs three times in place of two. The call now gets a `400` if a bound holds their span, as that of the period before does, or if a partial or a whole number in the answer depends on its last microsecond.
