# A float that a query had printed did not find its row

**Status:** Fixed.

**Found by:** the clients tester.

**How it showed:** `where score = 0.1291863746695706` counted 0.

**Cause:** The constant was divided in long double, and so rounded twice.

**Fix:** `place_of` converts its digits with `from_chars`.

**Test:** `test_a_printed_float_finds_its_row`

**Cost:** None.
