# An empty measure in the next stage's `Args` turned its filter off

**Status:** Fixed in part

**Found by:** the SDK fix tester

**How it showed:** `run<Next>({all.high.value()})` with no values, and a filter by that member in the next reducer, counted every row.

**Cause:** A reducer took every empty optional in its `Args` for an absent argument.

**Fix:** The plan's state names the empty members that may stand for a null, and a filter by one of them ends the call. A member is trusted if the earlier `Args` had an absent one of its name, so a null that takes the place of that very argument is still missed.

**Test:** The cases `empty_carried` and `absent_carried` of `tests/test_right_services.py`. `test_a_null_in_the_place_of_an_absent_argument_is_refused` is expected to fail.

**Cost:** A byte in each plan's state. An absent argument that is passed on under another name is refused too, if the reducer read a null of its type.
