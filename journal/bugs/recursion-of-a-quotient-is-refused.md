# A recursion that carried a quotient was refused

**Status:** Fixed

**Found by:** the tester of the fixes of SQL. It was never released.

**How it showed:** Interest on an average over 360 months, or 20 steps of Newton's method, got `422 overflow`, which did not name the cause.

**Cause:** [The quotient stayed exact](../travelling-quotients.md) from step to step, and passed 1,000 bits.

**Fix:** A column that starts as a quotient goes on with 32 digits once its packed text passes 80 symbols, which takes a fraction of at least 40 digits. 0.9.0 kept 16 at every step, and PostgreSQL rounds each division too. A `numeric` that becomes a quotient stays exact or refused, and the refusal names the cast that avoids it.

**Test:** `tests/query/statements/travelling_quotients.test`.

**Cost:** Each step computes the rounded value too, which was not timed. A step that alone more than doubles the digits can still be refused.
