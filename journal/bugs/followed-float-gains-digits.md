# A followed float gains digits

**Status:** Fixed.

**Found by:** a reviewer of earlier fixes.

**How it showed:** The `real` 600000.1 became 600000.1250, and 1e11 became 99999997952.

**Cause:** [The exact binary value](followed-float-loses-digits.md) was stored wherever the column could hold it.

**Fix:** The text counts, unless it has an exponent and more digits than a float always gives back (6, or 15 for a double).

**Test:** `test_a_float_gains_no_digits`.

**Cost:** A `real` below a million is stored as PostgreSQL prints it, so 262144.125 becomes 262144.12.
