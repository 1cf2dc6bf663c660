# A follower stored half of a value after a pause

**Status:** Fixed

**Found by:** the record tester

**How it showed:** 12 of 1252 was stored after three seconds.

**Cause:** A timer decided that a line was whole.

**Fix:** Only a line end or `--last-line=whole` does.

**Test:** `test_no_pause_makes_half_a_line_a_row`

**Cost:** Finished files without a last line end need that option.
