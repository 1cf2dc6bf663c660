# The span between two fine times is wrong by their rounding

**Status:** Open

**Found by:** the author tester, at d0bcc98. 0.4.0 has it too. It is small, as it needs a span within a microsecond of a limit.

**How it showed:** A client with a clock of nanoseconds sends `from`, and `to` as seven days later less one nanosecond. `args.to - args.from >= days(7)` is true, and `(args.to - args.from) / days(1)` is 7 where it is 6. The call gets `200`. No `count()` of a time is used, so the known issue does not cover it. With times of whole microseconds the answer is right.
It breaks sdk.md, Arguments: such a call should be exact or get a `400`.

**Cause:** Both times are rounded up, and then both down, so their difference is the same in both runs, and the true one does not lie between. two-fine-times-cancel-out.md says that a comparison which holds for both roundings holds between them "however many times there are". That is not so for a difference.

**Fix:** None was attempted in handlers and reducers. A run with one time rounded up and the other down would show it. In `partition` such a run [refused right services](two-fine-times-cancel-out.md), whose two times have the same fraction. It would have to be made only if the fractions differ, which plans do not carry.

**Test:** `test_the_span_between_two_fine_times_is_exact_or_refused` in `tests/test_span_of_fine_times.py`. The times of six digits are its control.

**Cost:** None.
