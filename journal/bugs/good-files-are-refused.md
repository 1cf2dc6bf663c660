# Addresses over two lines and exact exponents were refused

**Status:** Fixed

**Found by:** the loading fix tester, in the fix of [stray quotes](stray-quotes-swallow-rows.md) and [second
headers](totals-and-second-headers-become-rows.md)

**How it showed:** `"12 High St⏎London, UK"` needed an option. JSON's `1.25E+3`, and the value `word` in a lone column `word`, had none.

**Cause:** Each check refused on too little evidence.

**Fix:** A line with a space after each delimiter is no row, unless the file's rows have them too. A number counts as a spreadsheet's only
outside JSON's own numbers, and with two digits of exponent. A lone column's name as a value cannot be told from a second header, so the
refusal now says to quote it, or to set `headers=keep`. A column with both `1.5` and `1.50` is still proposed as a string, which loses nothing.

**Test:** `tests/loading/test_clear_evidence.py`, `test_an_address_over_two_lines_is_one_value`,
`test_an_exponent_that_no_spreadsheet_wrote_is_exact` and `test_an_option_keeps_a_value_that_is_its_columns_name`

**Cost:** None.
