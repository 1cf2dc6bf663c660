# `load` stores half of a last value

**Status:** Fixed

**Found by:** the known-bugs tester

**Fix:** The bytes cannot show that a last line of CSV without a line end is whole, and neither can the age of the file. So it always needs `--last-line`, unless the file is packed or in S3, where only a finished write can be read. What is no UTF-8 text is named first.

**Test:** `test_half_a_last_value_is_not_stored`

**Cost:** A command that reads finished files or pipes without a last line end must give `--last-line=whole`, which 0.7.0 takes too.
