# Short regular expressions were too long

**Status:** Fixed

**Found by:** the reviewer, at 13bb2623.

**How it showed:** `^\p{L}+$` and `^.{2,200}$` got 400.

**Cause:** An expression could have 1,000 instructions, and RE2 compiles classes to bytes.

**Fix:** From level 4 it may have 10,000. Each value is charged by that size.

**Test:** `tests/query/statements/names_and_order.test`.

**Cost:** None.
