# A null turned a filter off if the reducer checked its value

**Status:** Fixed in part

**Found by:** the SDK fix tester

**How it showed:** After `if (high && *high < 5) return ...`, a filter by an empty `high` passed every row. No release had this for a filter.

**Cause:** The [fix for nulls in the next stage's arguments](empty-measure-carried-in-args.md) cleared every doubt when no run with stand-ins went the same way, and so took no evidence for proof.

**Fix:** If the run with a value for every null goes another way, a filter by a copy ends the call, as in 0.3.0. A member of the next `Args` is then trusted only if it has the name of an absent argument, gets a value when the absent arguments do, and gets none from any one null.

One form is left, which 0.3.0 also has: `{.least = args.least ? args.least : high}` after a check that rejects both stand-ins. In every run that the SDK can make it behaves like the right and common `if (high) return ...;` followed by `{.least = args.least}`, since the SDK cannot find a value that passes an arbitrary check. The same goes for a default beside a tested null, if it is a key like that one or comes after the sixteenth measure.

**Test:** The cases `checked_null*` and `null_or_absent_beside_a_tested_one` in `tests/test_unseen_slips.py`. `test_a_checked_null_as_the_default_of_an_argument_turns_no_filter_off` is expected to fail.

**Cost:** A reducer that tests a null is refused if it gives a filter a copy of an absent argument. The next stage is refused if that reducer renames the argument, or goes another way when it is given. The case `absent_on_another_way` therefore now passes the member itself.

**What failed:** Marking the unused bytes of an absent optional was weighed. A compiler may copy them into a null, and strings are not copied by bytes.
