# A folder's number with an exponent is stored times 1,000

**Status:** Open.

**Found by:** a tester of the fixes.

**How it showed:** With `--decimal-mark=comma --folders=columns`, the Parquet folders `v=1.085E7` and `v=1.085e-05` were stored
times 1,000, without an error. `v=-1.085` is refused.

**Cause:** `check_points` wants the text to end after three digits.

**Fix:** None has been tried. Load Parquet without that mark.

**Test:** `test_a_folder_with_an_exponent_keeps_its_point`, expected to fail.

**Cost:** None.
