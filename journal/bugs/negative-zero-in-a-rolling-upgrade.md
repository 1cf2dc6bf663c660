# A constant `-0.0` gave wrong answers while two releases ran together

**Status:** Fixed.

**Found by:** the reviewer of the core's fixes.

**How it showed:** With one of three nodes still on 0.7.0, `where coalesce(f, -0.0::double) < -1000` counted 38 rows for 0. No release had this bug.

**Cause:** [The fix of divisions](division-by-a-negative-zero.md) tied only the division to level 2. A constant that is, or folds to, `-0.0` was sent in its new form, which 0.7.0 takes for the least of all floats.

**Fix:** Below level 2, `Terms::add`, through which every constant passes, drops the sign.

**Test:** `Query.AHostOfTheFirstLevelIsSentNoNegativeZero`, which failed before the fix.

**Cost:** None.
