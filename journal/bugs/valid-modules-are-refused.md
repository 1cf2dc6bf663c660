# Three kinds of valid module could not be deployed

**Status:** Fixed

**Found by:** the `guards` tester, at b4b186c

**How it showed:** 300 nested `if`s, a function with two `v128` results, and a declared element segment without a table were refused.

**Cause:** clang's limit on brackets; a header that used `v128` before it was defined; and wabt's search for the segment's table.

**Fix:** A higher limit, the definition before the header, and an empty table.

**Test:** `CompileTest.TakesUnusualModulesThatBreakNoRule`.

**Cost:** None.
