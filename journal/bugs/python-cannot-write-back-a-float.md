# The Python client cannot write back some floats that it has read

**Status:** Open

**Found by:** the files tester, at e132d73b.

**How it showed:** Writing back 2**182 got `400`.

**Cause:** `_encode` spells a `Decimal` without its exponent, and `survives_double` compares with other digits than the shortest.

**Fix:** None has been tried.

**Test:** None yet.
