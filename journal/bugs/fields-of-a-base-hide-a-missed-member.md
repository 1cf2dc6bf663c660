# `TH_FIELDS` that names a member of the base may miss one of its own

**Status:** Fixed

**Found by:** the SDK fix tester

**How it showed:** `struct B : A { int y; bool z; TH_FIELDS(x, y) }` compiled, and lost `z`.

**Cause:** The count takes `x` for a member of `B`, and the base for one more part.

**Fix:** The members of an aggregate are counted through all its bases, and the list must be that long.

**Test:** `test_a_list_that_names_a_member_of_the_base_misses_no_other` in `tests/sdk/test_right_services.py`, and the assertions at the end of `sdk/test/doors_test.cc`.

**Cost:** None.
