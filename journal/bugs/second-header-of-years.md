# A second header was stored if the numeric columns had numbers as names

**Status:** Fixed.

**Found by:** the connectors tester, at eff5589.

**How it showed:** Two files under `region,2025,2026` were joined with `cat`. The row (`region`, 2025, 2026) was stored, and went into every sum.

**Cause:** Only files of text were searched for a second header, since a name was taken to be no number.

**Fix:** So is each file with a text column whose other names could be values. A row of numbers alone that equals the names is still a row.

**Test:** `test_a_second_header_with_years_is_refused` in `tests/test_years_and_folders.py`.

**Cost:** None.

**Since:** Tests named here were removed in f6cd6258, when [sources](../sources.md) replaced the mechanism, and `tests/loading/` tests them.
