# A `rank` with another signature was ignored in a stage of `partition`, and in any final stage

**Status:** Fixed.

**Found by:** the rankings tester.

**How it showed:** `static void rank(Partial&)` compiled, and the answer had all keys, highest first.

**Cause:** `check_shape` let such stages use the name freely. It finds a name by deriving from the stage, which a final one forbids. That
also hid an unlisted overload of `row`.

**Fix:** A stage of `partition` keeps only a `rank` that cannot change a `Partial`. In a final stage, names are found by their addresses and
by trial calls. C++ gives no way to see a private member of a final class.

**Test:** `test_a_wrong_signature_is_one_error_that_names_its_stage_and_says_what_to_write`, which fails against 0.7.0.

**Cost:** None.
