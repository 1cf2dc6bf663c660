# An empty measure in the next stage's `Args` turned its filter off

**Status:** Fixed

**Found by:** the SDK fix tester

**How it showed:** `run<Next>({all.high.value()})` with no values, and a filter by that member in the next reducer, counted every row.

**Cause:** A reducer took every empty optional in its `Args` for an absent argument.

**Fix:** The plan's state names the empty members that may stand for a null, and a filter by one of them ends the call. At first a member was trusted if the earlier `Args` had an absent one of its name, which missed a null in the place of that very argument. Now the reducer runs a second time with a value for each null, and only a member that is still empty is trusted. If that run goes another way, each null gets a value in a run of its own. Nulls within lists and tuples of the `Args` were not looked at, and now are.

Since 0.5.0 [a mark on absent arguments](../absent-arguments.md) has replaced those runs, and their cost below.

**Test:** The cases `empty_carried` and `absent_carried`, and `test_a_null_in_the_place_of_an_absent_argument_is_refused`, in `tests/sdk/test_right_services.py`; the cases `null_*` and `narrower_null` in `tests/sdk/test_unseen_slips.py`.

**Cost:** Nine bytes in each plan's state. A reducer runs at least twice if it has read a null and passes on a copy of an empty optional of a like type. If it fails in that run, so does the call. One that passes an absent argument only where a measure is empty, and the measure otherwise, cannot be told from the slip.
