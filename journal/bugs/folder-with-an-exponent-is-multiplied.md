# A folder's number with an exponent is stored times 1,000

**Status:** Fixed.

**Found by:** a tester of the fixes.

**How it showed:** With `--decimal-mark=comma --folders=columns`, the Parquet folders `v=1.085E7` and `v=1.085e-05` were stored
times 1,000, without an error. `v=-1.085` is refused.

**Cause:** `check_points` wants the text to end after three digits.

**Fix:** The parser of numbers is asked: a folder's text with a point is refused if it is a number under both marks. That now holds for text
files too, whose folders the same writers name.

**Test:** `test_a_folder_with_an_exponent_keeps_its_point`, `test_the_folder_of_a_text_file_keeps_its_point_too`.

**Cost:** A folder such as `v=1.085/` of CSV files that does mean 1085 must be renamed.
