# SIMILAR TO misread a named class

**Status:** Fixed

**Found by:** the reviewer, at 13bb2623.

**How it showed:** `'[[:alnum:]_]+'` matched a point, and no underscore.

**Cause:** A class ended at its first `]`.

**Fix:** A class is copied whole.

**Test:** `tests/query/statements/names_and_order.test`.

**Cost:** None.
