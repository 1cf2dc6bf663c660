# The conversion of a `long double` to a `double` stopped compiling, and nothing said so

**Status:** No bug, but for the docs.

**Found by:** the tester of the SDK fixes, at 96f660c.

**How it showed:** `double mean = long_double_total / n;` built on 0.5.0.

**Cause:** The new compile error for a `double` that becomes a `float` covers every narrowing of a float.

**Fix:** The error stays, since digits are lost there too. The manual and the upgrade steps name it.

**Test:** None.

**Cost:** None.
