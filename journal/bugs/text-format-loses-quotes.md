# `--backslashes=escape` stripped quotes from values

**Status:** Fixed.

**Found by:** the connectors tester, at eff5589.

**How it showed:** In the text format of PostgreSQL and MySQL a quote is an ordinary character. Under the option for that format, `"Heroes"` was stored as `Heroes`, a deletion of the key `"red shoes"` took the row `red shoes`, and four lines of one column became one row.

**Cause:** The option left quotes to enclose fields, as in CSV.

**Fix:** Between tabs and under that option, a quoted field is refused until `quotes` says which it is. MySQL can write both.

**Test:** `tests/loading/test_quotes_in_the_text_format.py`.

**Cost:** A load of such a file that does enclose its values needs `--quotes=enclose` now.
