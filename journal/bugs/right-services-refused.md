# New checks of the SDK refused right services

**Status:** Fixed

**Found by:** the SDK fix tester

**How it showed:** After a rebuild these failed: a copy of an absent argument after a null key was listed, a scratch `Map` that is cleared only if filled, a count beside a tally for each input, a look at a group's first row before its loop, a `long double` in an answer, 350,000 small `Map`s, and two sums over unlike tables. No release had this.

**Cause:** Each check was wider than the slip that it is for.

**Fix:** A null makes only optionals of its family of types suspect. A cleared `Map` that each input fills is no join. Other members may stand beside the tallies. A loop is refused only once rows have been passed. A `long double` is rounded. Values are allocated four at a time, not sixteen. [A mark](../absent-arguments.md) tells a copy of an absent argument from a null key. Two sums over unlike tables are still refused.

**Since 0.7.0:** `partition` takes one `Rows` or `Groups`, and there is no trial. Tables meet in [a `key`](../shapes.md), whose answer cannot depend on where rows lie, or each has a `row`.

**Test:** `test_a_right_service_is_answered` and `test_a_copy_of_an_absent_argument_is_told_from_a_null_key` in `tests/sdk/test_right_services.py`; `test_the_right_service_is_answered` in `tests/sdk/test_unseen_slips.py`; `test_two_sums_over_unlike_tables_are_answered`.

**Cost:** The speed of the smaller blocks was not measured.

**What failed:** In 0.3.0 two refusals stayed, since simply undoing them would have brought back wrong answers. Leaving unlike tables to the trial on made-up rows alone was rejected for the same reason. Taking them if no container outlasts the loop over one input [let joins through a variable pass](unlike-tables-join-through-a-variable.md), and was undone. The trial is better now, but it is still no proof, and the refusal comes at the deploy and names a change of two lines.
No check of runs can take its place. A stage that also keeps a rate from the one shop with a given hash has the same types as two plain sums, and does the same on every partition that lacks that shop or has no payments. So a cluster may never run it on rows that show the join, and its answer is wrong all the same.
