# The span between two fine times is wrong by their rounding

**Status:** Open

**Found by:** the author tester, at d0bcc98. 0.4.0 has it too. It is small, as it needs a span within a microsecond of a limit.

**How it showed:** A client with a clock of nanoseconds sends `from`, and `to` as seven days later less one nanosecond. `args.to - args.from >= days(7)` is true, and `(args.to - args.from) / days(1)` is 7 where it is 6. The call gets `200`. No `count()` of a time is used, so the known issue does not cover it. With times of whole microseconds the answer is right.
It breaks sdk.md, Arguments: such a call should be exact or get a `400`.

**Cause:** Both times are rounded up, and then both down, so their difference is the same in both runs, and the true one does not lie between. two-fine-times-cancel-out.md says that a comparison which holds for both roundings holds between them "however many times there are". That is not so for a difference.

**Fix:** None is in place.

**What failed:** A third run of handlers and reducers was built. It is made only if the dropped fractions differ, and rounds the times with the greatest fraction up and the others down. The reducer's state carries those arguments too.
It gave both wrong calls their `400`. But it also gave one to a reducer that answers a rate, `3600 / seconds(to - from)`, when the two times came from separate readings of a clock. That answer is right to 11 digits, and is far commoner than a span within a microsecond of a limit, so the run was dropped.
If the third run is judged by its comparisons alone, the rate is answered and `>= days(7)` is refused, but `/ days(1)` still gives 7. That half was not kept either: it came too late for a tester, and covers neither `partition` nor three different fractions. In `partition` a run without regard to the fractions [refused right services](two-fine-times-cancel-out.md).

**Test:** `test_the_span_between_two_fine_times_is_exact_or_refused` in `tests/test_span_of_fine_times.py`. The times of six digits are its control.

**Cost:** None.
