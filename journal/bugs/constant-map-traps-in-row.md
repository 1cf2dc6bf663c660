# `row` could not read a constant `Map` at namespace scope

**Status:** Fixed.

**Found by:** the rankings tester.

**How it showed:** `find` with a tuple key, or a loop, ended every call with `function_trapped`.

**Cause:** Const functions wrote to caches in their object, and `row` cannot write to a global.

**Fix:** `find` encodes its key on the stack. A map that is filled while globals are made decodes its entries at once. In `row` and `key`, a
tally or a sparse measure sorts a copy.

**Test:** The last three cases of `test_ordinary_code_is_answered`, which fail against 0.7.0.

**Cost:** A global `Map` holds its keys twice. A tally that `row` or `key` has for itself is sorted for each loop over it.
