# The Python client cannot write back some floats that it has read

**Status:** Fixed

**Found by:** the files tester, at e132d73b.

**How it showed:** Writing back 2**182 got `400`.

**Cause:** `_encode` spells a `Decimal` without its exponent, and `survives_double` compares with other digits than the shortest.

**Fix:** The node also takes the shortest digits of a double, which are those that it prints.

**Test:** `test_python_writes_back_each_float_that_it_has_read`
