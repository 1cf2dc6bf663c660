# A followed float loses digits

**Status:** Fixed.

**Found by:** the export tester.

**How it showed:** The `real` 123456792 became 123456790 in an `int64`, and 1048576.25 became 1048576.20 in a decimal.

**Cause:** PostgreSQL sends only the digits that tell a float from the next.

**Fix:** The exact value is stored if it has no more decimals than the column. Otherwise the text counts, so 0.1 stays 0.10. A feed that
0.7.0 began reads its keys as before. [Small and short numbers](followed-float-gains-digits.md) go by their text too.

**Test:** `test_a_float_keeps_the_digits_that_its_text_lacks` in `tests/follow/test_followed_values.py`.
