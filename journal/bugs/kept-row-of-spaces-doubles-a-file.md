# `space_rows=keep` stored a file of an earlier release again

**Status:** Fixed.

**Found by:** the loading fix tester.

**How it showed:** If the first line under the header had only spaces, every row was stored twice. No release had this bug.

**Cause:** The kept row changes every digest, and the search for [old readings](new-reading-doubles-an-old-load.md) did not try leaving it out.

**Fix:** It tries that too, and the refusal names `space_rows=skip`.

**Test:** `test_keeping_a_row_of_spaces_doubles_nothing`.

**Cost:** With that option, a checked body of a table without a key is read once more. It was not measured.

**Since:** Tests named here were removed in f6cd6258, when [sources](../sources.md) replaced the mechanism, and `tests/loading/` tests them.
