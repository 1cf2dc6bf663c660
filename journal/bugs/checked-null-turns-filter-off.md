# A null turned a filter off if the reducer checked its value

**Status:** Fixed

**Found by:** the SDK fix tester

**How it showed:** After `if (high && *high < 5) return ...`, a filter by an empty `high` passed every row. No release had this for a filter.

**Cause:** The [fix for nulls in the next stage's arguments](empty-measure-carried-in-args.md) cleared every doubt when no run with stand-ins went the same way, and so took no evidence for proof.

**Fix:** An absent argument now [carries a mark through its copies](../absent-arguments.md), so the SDK knows which empty optional a filter got, whatever the reducer tested before.

**Test:** The cases `checked_null*` and `test_a_checked_null_as_the_default_of_an_argument_turns_no_filter_off` in `tests/sdk/test_unseen_slips.py`, and `tests/sdk/test_absent_arguments.py`, which has the same with a quantile.

**Cost:** Services must be built again. After a reducer has read a null, a filter by an empty optional that it computed from an absent argument ends the call, where 0.4.0 could answer.

**What failed:** Release 0.4.0 ran the reducer again with values for the nulls. It could not find a value that passes an arbitrary check, so `args.least ? args.least : high` still turned the filter off. Marking the unused bytes of an absent optional was weighed. A compiler may copy them into a null, and strings are not copied by bytes.
