# Two fine times beside a long list get `422 plan_bytes`

**Status:** Fixed

**Found by:** the tester of the SDK fixes, at 96f660c. [The runs with mixed roundings](span-between-two-fine-times.md) caused it.

**How it showed:** A call with 11,000 ids and two times with different nanoseconds was refused. 0.5.0 answered.

**Cause:** The plan has a copy of the arguments for each run.

**Fix:** None was tried. The runs stay, since the bug that they ended was a silent wrong answer.

**Since 0.7.0:** An [`Instant`](../arguments.md#times) keeps its digits, a `Time` refuses them, and no function runs twice.

**Test:** `test_a_long_list_beside_two_fine_times` in `tests/sdk/test_right_programs.py`.

**Cost:** None.
